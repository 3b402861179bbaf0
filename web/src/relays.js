import { Deferred, sleep } from "./async.js";
import { Line } from "./line.js";
import { MeetingError, reasonOf, refusalOf, signalPath } from "./protocol.js";

/** @import { Message, Relay } from "./protocol.js" */
/** @import { Rescue } from "./rescue.js" */
/** @typedef {{line: Line, relay: Relay, hello: Message}} Door A relay that has said hello and would take a join. */

/** A relay within this round trip, in milliseconds, is near enough to look no further. */
const nearEnough = 40;
/** Another region must be nearer by this much, which is more than a busy page's noise. */
const nearerBy = 20;
/** A paused relay's kernel accepts connections, so a slow relay gets a rival after this long and two round trips. */
const stagger = 100;
/** A relay that has failed is tried last for this long. */
const shunFor = 10_000;
/** A relay that has been recommended has this long and four round trips to say hello. */
const preferredPatience = 300;
/** The longest round trip that is waited for. */
const longestRoundTrip = 1000;

/**
 * Turns a relay's address, such as https://east.example.com or https://example.com/meet, into that of its WebSocket.
 * @param {string} address
 */
export function signalURL(address) {
  if (!/^(http|ws)s?:\/\//.test(address)) throw new TypeError(`a relay's address starts with https:// or wss://, unlike "${address}"`);
  const url = new URL(address.replace(/^http/, "ws"));
  const folder = url.pathname.replace(/\/+$/, "");
  url.pathname = folder.endsWith(signalPath) ? folder : folder + signalPath;
  url.hash = "";
  return url.href;
}

/** Knows where a client may go, and finds a relay that will take it. */
export class Relays {
  #seeds;
  /** Best first. @type {Relay[]} */
  #known = [];
  /** The client's own: that of the relay which it chose first. */
  #region = "";
  #roundTrip = 0;
  /** When each URL last failed. @type {Map<string, number>} */
  #failedAt = new Map();

  /** @param {string[]} addresses */
  constructor(addresses) {
    if (addresses.length === 0) throw new TypeError("give the address of at least one relay");
    this.#seeds = addresses.map(signalURL);
  }

  /** Has a relay tried last for a while. @param {Door} door */
  shun({ line, relay }) {
    for (const url of [line.url, relay.url]) this.#failedAt.set(url, performance.now());
  }

  /** The URLs to try, best first. */
  order() {
    const since = performance.now() - shunFor;
    const penalty = (/** @type {string} */ url) => Math.max(since, this.#failedAt.get(url) ?? since);
    return [...new Set([...this.#known.map((relay) => relay.url), ...this.#seeds])].sort((a, b) => penalty(a) - penalty(b));
  }

  /**
   * Takes in a hello's relays. They are nearest first as seen from there, so only a hello from the
   * client's own region replaces the order. Each region is shuffled, to spread a dead relay's clients.
   * @param {Message} hello
   */
  learn({ relay, relays = [] }) {
    if (!relay) return;
    const listed = [relay, ...relays];
    const regions = listed.map(({ region }) => region);
    const ranked = listed
      .map((one) => ({ one, rank: regions.indexOf(one.region) + Math.random() }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ one }) => one);
    const all = !this.#region || relay.region === this.#region ? [...ranked, ...this.#known] : [...this.#known, ...ranked];
    this.#known = all.filter((one, index) => all.findIndex(({ url }) => url === one.url) === index);
  }

  /**
   * Tries every relay once. It accepts a stranded one only if no other will do, or if a rescue admits it.
   * @param {AbortSignal} signal
   * @param {Rescue} [rescue]
   * @param {boolean} [homeless] The client has lost its relay, and so accepts an overloaded one in the same way.
   * @returns {Promise<Door>}
   */
  async find(signal, rescue, homeless = false) {
    const spacing = stagger + 2 * this.#roundTrip;
    if (rescue) return this.#race(this.order(), spacing, (hello) => rescue.admit(hello), signal);
    if (this.#region) return this.#anyOf(this.order(), spacing, signal, homeless);
    // A seed that refuses has still named others.
    const first = await this.#anyOf(this.#seeds, 0, signal).catch((error) => {
      if (this.#known.length === 0) throw error;
      return this.#anyOf(this.order(), stagger, signal);
    });
    const door = await this.#nearest(first, signal);
    this.#region = door.relay.region;
    this.#roundTrip = Math.min(door.line.roundTrip, longestRoundTrip);
    this.learn(door.hello);
    const roomier = await this.preferred(door.hello.prefer, door.relay, signal);
    if (roomier) door.line.close();
    return roomier ?? door;
  }

  /**
   * Dials the relay of its own region that another recommends. The result is undefined unless that one is in good shape.
   * @param {string | undefined} name
   * @param {Relay} by
   * @param {AbortSignal} signal
   */
  async preferred(name, by, signal) {
    const relay = this.#known.find((one) => one.name === name && one.region === by.region);
    if (!relay) return undefined;
    const limit = AbortSignal.any([signal, AbortSignal.timeout(Math.ceil(preferredPatience + 4 * this.#roundTrip))]);
    return this.#race([relay.url], 0, admitSettled, limit).catch(() => undefined);
  }

  /**
   * If a relay is far away, tries one of each other region that it names.
   * @param {Door} first
   * @param {AbortSignal} signal
   */
  async #nearest(first, signal) {
    const distance = await measure(first.line);
    if (distance <= nearEnough) return first;
    const others = new Map(this.#known.map(({ region, url }) => [region, url]));
    others.delete(first.relay.region);
    // A nearer relay needs under four of the first one's round trips for TCP, TLS and the upgrade.
    const limit = AbortSignal.any([signal, AbortSignal.timeout(4 * Math.min(distance, longestRoundTrip))]);
    const rival = await this.#race([...others.values()], 0, admitWilling, limit).catch(() => undefined);
    if (!rival) return first;
    const [winner, loser] = (await measure(rival.line)) + nearerBy < distance ? [rival, first] : [first, rival];
    loser.line.close();
    return winner;
  }

  /**
   * @param {string[]} urls
   * @param {number} spacing
   * @param {AbortSignal} signal
   * @param {boolean} [homeless]
   */
  #anyOf(urls, spacing, signal, homeless = false) {
    const lastResorts = homeless ? ["stranded", "overloaded"] : ["stranded"];
    return this.#race(urls, spacing, admitWilling, signal).catch((error) => {
      if (!lastResorts.includes(reasonOf(error))) throw error;
      return this.#race(this.order(), stagger, async (hello) => (lastResorts.includes(hello.reason ?? "") ? undefined : admitWilling(hello)), signal);
    });
  }

  /**
   * Dials in order, each when the last has failed or had its time. The first welcome wins.
   * @param {string[]} urls
   * @param {number} spacing
   * @param {(hello: Message) => Promise<void>} admit Rejects a relay that will not do.
   * @param {AbortSignal} signal
   */
  async #race(urls, spacing, admit, signal) {
    signal.throwIfAborted();
    /** @type {Deferred<Door>} */
    const outcome = new Deferred();
    const waiting = [...urls];
    /** @type {Set<Line>} */
    const open = new Set();
    /** @type {unknown} */
    let failure = new MeetingError("unreachable");
    let timer = 0;

    const dialNext = async () => {
      clearTimeout(timer);
      const url = waiting.shift();
      if (!url) return open.size === 0 ? outcome.reject(failure) : undefined;
      timer = setTimeout(dialNext, spacing);
      /** @type {Line | undefined} */
      let line;
      try {
        open.add((line = new Line(url)));
        const hello = await line.hello.promise;
        this.learn(hello);
        if (!hello.relay) throw refusalOf(hello);
        await admit(hello);
        outcome.resolve({ line, relay: hello.relay, hello });
      } catch (error) {
        if (line && !open.delete(line)) return;
        line?.close();
        if (weight(error) >= weight(failure)) failure = error;
        void dialNext();
      }
    };

    const abort = () => outcome.reject(signal.reason);
    signal.addEventListener("abort", abort);
    void dialNext();
    try {
      const door = await outcome.promise;
      open.delete(door.line);
      return door;
    } finally {
      signal.removeEventListener("abort", abort);
      clearTimeout(timer);
      for (const line of open) line.close();
      open.clear();
    }
  }
}

/** @param {Message} hello */
async function admitWilling(hello) {
  if (hello.reason) throw refusalOf(hello);
}

/** @param {Message} hello */
async function admitSettled(hello) {
  if (hello.starting || hello.apart) throw new MeetingError("stranded");
  await admitWilling(hello);
}

/** The better of two round trips, since the page may be busy during one. @param {Line} line */
async function measure(line) {
  const ping = () => Promise.race([line.ping(), sleep(longestRoundTrip).then(() => Infinity)]);
  const first = await ping();
  return first <= nearEnough ? first : Math.min(first, await ping());
}

/** Ranks the failures of a round by how much they tell. @param {unknown} error */
function weight(error) {
  return { stranded: 3, overloaded: 2, unreachable: 0 }[reasonOf(error)] ?? 1;
}

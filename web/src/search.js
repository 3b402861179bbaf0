import { anyOf, Deferred, sleep } from "./async.js";
import { admitDisplaced, admitSettled, admitSpare, admitWilling, hasStalled } from "./greeting.js";
import { knock } from "./knock.js";
import { Line } from "./line.js";
import { longestRoundTrip } from "./paths.js";
import { MeetingError, reasonOf, refusalOf } from "./protocol.js";
import { isDisplaced } from "./state.js";

/** @import { Admit } from "./greeting.js" */
/** @import { Message, Relay } from "./protocol.js" */
/** @import { Door, Relays } from "./relays.js" */
/** @import { Rescue } from "./rescue.js" */
/** @import { State } from "./state.js" */

/** All times are in milliseconds. A first join looks no further after a dial this short, which is two or three round trips. */
const nearDial = 100;
/** Another region must answer this much sooner, which is more than a busy page's noise. */
const headStart = 50;
/** Enough to cross the world, since each hello names only the nearest regions. */
const mostHops = 3;
/** A fallback in another region has this long before nearer relays are dialled, which would beat it. */
const farPatience = 600;
/** A paused relay's kernel accepts connections, so a slow relay gets a rival after this long and two round trips. */
const stagger = 100;
/** With this many of a region's dials unanswered, beside the home that was lost, other regions come first. */
const silentRegion = 3;
/** A relay that has been recommended has this long and four round trips to say hello. */
const preferredPatience = 300;
/** A search that begins this soon after a round in which no relay answered is for the same outage. */
const sameOutage = 2000;

/** Finds a relay that will take the client. */
export class Search {
  /** This round has passed over a relay that would take the client once it is homeless. */
  metOverloaded = false;
  /** The relay that had the session last. It may be full, since a resume takes the place of the last connection. @type {string | undefined} */
  heldOn;
  #relays;
  /** When a round ended in which no relay answered. */
  #unreachedAt = -Infinity;

  /** @param {Relays} relays */
  constructor(relays) {
    this.#relays = relays;
  }

  /**
   * Tries every relay once. It accepts a stranded one only if no other will do, or if a rescue admits it.
   * @param {State} state
   * @param {AbortSignal} signal
   * @param {Rescue} [rescue] For a client that is stranded.
   * @returns {Promise<Door>}
   */
  async find(state, signal, rescue) {
    this.metOverloaded = false;
    const spacing = stagger + 2 * this.#relays.roundTrip;
    if (rescue) return this.#race(this.#relays.order(this.#relays.inside(rescue.region)), spacing, (hello) => rescue.admit(hello), signal);
    if (this.#relays.region) return state === "placing" ? this.#anyOf(spacing, signal, state) : this.#replace(spacing, signal, state);
    const door = await this.#place(await this.first(signal), signal);
    this.#relays.roundTrip = Math.min(door.line.dialTime / 2, longestRoundTrip);
    if (!door.hello.reason) return door;
    door.line.close();
    this.#relays.shun(door);
    return this.#anyOf(stagger + door.line.dialTime, signal, "placing", door.hello);
  }

  /** The first of the given addresses to say hello, whatever it says. @param {AbortSignal} signal */
  first(signal) {
    return this.#race([...this.#relays.seeds], stagger, async () => {}, signal);
  }

  /**
   * Dials the relay of its own region that another recommends. The result is undefined unless that one is in good shape.
   * @param {string | undefined} name
   * @param {Relay} by
   * @param {AbortSignal} signal
   */
  async preferred(name, by, signal) {
    return this.#dialOne(this.#relays.named(name, by)?.url, within(preferredPatience + 4 * this.#relays.roundTrip, signal));
  }

  /**
   * Dials one relay of the client's own region. The result is undefined unless that is in good shape, and no farther than the home.
   * @param {Door} home
   * @param {AbortSignal} signal
   */
  homeward({ line }, signal) {
    const own = this.#relays.urlsIn(this.#relays.region);
    return this.#dialOne(own[Math.floor(Math.random() * own.length)], within(line.dialTime + headStart, signal));
  }

  /**
   * Dials one relay. The result is undefined unless it is in good shape.
   * @param {string | undefined} url
   * @param {AbortSignal} signal
   * @param {Admit} [admit]
   */
  #dialOne(url, signal, admit = admitSettled) {
    return this.#race(url ? [url] : [], 0, admit, signal).catch(() => undefined);
  }

  /**
   * The same for a spare, which may be overloaded: it answers a ping only once it has room again.
   * @param {string | undefined} url
   * @param {AbortSignal} signal
   */
  async spareAt(url, signal) {
    const door = await this.#dialOne(url, signal, admitSpare);
    if (!door && !signal.aborted) this.#relays.demote(url);
    return door;
  }

  /**
   * Finds a relay for a client that has lost its own, or does not hear from it.
   * @param {number} spacing
   * @param {AbortSignal} signal
   * @param {State} state
   */
  async #replace(spacing, signal, state) {
    const knocks = performance.now() - this.#unreachedAt < sameOutage;
    this.#unreachedAt = -Infinity;
    if (!knocks) {
      return this.#anyOf(spacing, signal, state).catch((error) => {
        if (!signal.aborted && reasonOf(error) === "unreachable") this.#unreachedAt = performance.now();
        throw error;
      });
    }
    const isBest = (/** @type {Door} */ { relay, hello }) => relay.region === this.#relays.region && hello.reason !== "stranded" && !hasStalled(hello) && !this.#relays.blocks(relay.url);
    const own = this.#relays.urlsIn(this.#relays.region);
    const others = [...new Set([...this.#relays.order(), ...this.#relays.more])].filter((url) => !own.includes(url));
    const door = await knock(own, others, isBest, signal);
    this.#relays.learn(door.hello);
    return door;
  }

  /** @param {Set<Line>} dials */
  #unansweredNear(dials) {
    return [...dials].map(({ url }) => url).filter((url) => this.#relays.isOwn(url));
  }

  /**
   * Leads a first join to its relay. On its first hello from a region it dials again: the relay that the hello prefers,
   * and if it is far, one of each other region too. They race, so the nearest wins and nothing needs measuring.
   * @param {Door} door
   * @param {AbortSignal} signal
   */
  async #place(door, signal) {
    for (let hops = 1; door.relay.region !== this.#relays.region; hops++) {
      const { line, relay, hello } = door;
      this.#relays.region = relay.region;
      this.#relays.learn(hello);
      const named = this.#relays.named(hello.prefer, relay);
      const listed = this.#relays.known.filter(({ url, region }) => region !== relay.region && hello.relays?.some((one) => one.url === url));
      const rivals = line.dialTime > nearDial && hops < mostHops ? [...new Map(listed.map(({ region, url }) => [region, url])).values()] : [];
      if (!named && rivals.length === 0) break;
      /** A rival must not win only because the client's own region is out of order. @type {Admit} */
      const admit = async (other, dialTime) => {
        if (other.relay?.region === relay.region) return admitSettled(other);
        if (dialTime + headStart >= line.dialTime || other.starting || other.apart || other.reason === "stranded") throw new MeetingError("unreachable");
      };
      const limit = within(preferredPatience + 2 * line.dialTime, signal);
      const next = await this.#race([named?.url ?? line.url, ...rivals], 0, admit, limit, headStart).catch(() => door);
      if (next !== door) line.close();
      door = next;
    }
    return door;
  }

  /**
   * @param {number} spacing
   * @param {AbortSignal} signal
   * @param {State} state
   * @param {Message} [refusal] A hello that has been passed over already.
   */
  #anyOf(spacing, signal, state, refusal) {
    const urls = this.#relays.order();
    /** @param {Message} hello */
    const skipIfShut = ({ shut, relay }) => {
      const skipped = shut ? this.#relays.urlsIn(relay?.region) : [];
      urls.splice(0, urls.length, ...urls.filter((url) => !skipped.includes(url)));
    };
    const hasLastResort = state !== "draining"; // that home is the better place while it lasts
    const round = new AbortController();
    /** With a last resort at hand, a paused relay is not waited out. @param {Message} hello */
    const endRound = async (hello) => {
      do await sleep(farPatience);
      while (urls.length > 0);
      round.abort(refusalOf(hello));
    };
    /** @type {Admit} */
    const admit = async (hello) => {
      if (hello.reason === "stranded" && hasLastResort) void endRound(hello);
      if (hello.reason === "full" && this.heldOn && hello.relay?.name === this.heldOn) return;
      if (isDisplaced(state)) return admitDisplaced(hello);
      this.metOverloaded ||= state === "doubted" && hello.reason === "overloaded";
      skipIfShut(hello);
      return admitWilling(hello);
    };
    /** One that has just woken may well be the home that went silent, so it too is a last resort. @type {Admit} */
    const admitSteady = (hello, took) => admit(isDisplaced(state) && hasStalled(hello) ? { reason: "stranded", ...hello } : hello, took);
    if (refusal) skipIfShut(refusal);
    if (refusal && urls.length === 0) throw refusalOf(refusal);
    const far = urls[0] === this.#relays.fallback?.url && this.#relays.fallback?.region !== this.#relays.region;
    const willing = this.#race(urls, spacing, admitSteady, anyOf(signal, round.signal), far ? farPatience : spacing);
    return willing.finally(() => urls.splice(0)).catch((error) => {
      if (refusal && reasonOf(error) === "unreachable" && refusal.shut) throw refusalOf(refusal);
      if (reasonOf(error) !== "stranded" || !hasLastResort) throw error;
      return this.#race(this.#relays.order(), stagger, async (hello, took) => (hello.reason === "stranded" ? undefined : admit(hello, took)), signal);
    });
  }

  /**
   * Dials in order, each when the last has failed or had its time. The first welcome wins.
   * @param {string[]} urls Each is taken out as it is dialled. The caller may take out others meanwhile.
   * @param {number} spacing
   * @param {Admit} admit
   * @param {AbortSignal} signal
   * @param {number} lead The first one's time.
   */
  async #race(urls, spacing, admit, signal, lead = spacing) {
    signal.throwIfAborted();
    /** @type {Deferred<Door>} */
    const outcome = new Deferred();
    const [first] = urls;
    /** @type {Set<Line>} */
    const open = new Set();
    /** @type {unknown} */
    let failure = new MeetingError("unreachable");
    let timer = 0;
    /** Those that had to make way for a dial to the same address. Each has its whole time once the others have failed. @type {string[]} */
    const putOff = [];
    const turn = this.#relays.region ? preferredPatience + 4 * this.#relays.roundTrip : longestRoundTrip;

    const dialNext = async () => {
      clearTimeout(timer);
      if (this.#unansweredNear(open).length >= silentRegion) this.#relays.sort(urls, (url) => !this.#relays.isOwn(url));
      const [next] = urls;
      const holder = next && spacing > 0 && [...open].find((line) => line.holdsUp(next));
      if (holder) {
        if (this.#relays.rank(next) > this.#relays.rank(holder.url)) return; // that one has just failed
        const left = holder.heardAt + turn - performance.now();
        if (left > 0) return void (timer = setTimeout(dialNext, left));
        open.delete(holder);
        holder.close();
        putOff.push(holder.url);
      }
      const url = urls.shift() ?? (open.size === 0 ? putOff.shift() : undefined);
      if (!url) return open.size === 0 ? outcome.reject(failure) : undefined;
      timer = setTimeout(dialNext, url === first ? lead : spacing);
      /** @type {Line | undefined} */
      let line;
      try {
        open.add((line = new Line(url)));
        const hello = await line.hello.promise;
        if (this.#relays.waived.includes(hello.reason ?? "")) delete hello.reason;
        if (this.#relays.needsHTTPS() && !hello.has_https) Object.assign(hello, { reason: "needs_webrtc", detail: "the relay is of a release that sends no media over HTTPS" });
        if (admit !== admitSettled && admit !== admitSpare) this.#relays.learn(hello); // which would shuffle the order that chose it
        if (!hello.relay) throw refusalOf(hello);
        if (this.#relays.blocks(hello.relay.url) && open.size + urls.length > 1) await sleep(farPatience);
        await admit(hello, line.dialTime);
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
      if (door.relay.region !== this.#relays.region) this.#relays.noteFailed(this.#unansweredNear(open));
      return door;
    } finally {
      signal.removeEventListener("abort", abort);
      clearTimeout(timer);
      for (const line of open) line.close();
      open.clear();
    }
  }
}

/**
 * A signal that also aborts after a time.
 * @param {number} milliseconds
 * @param {AbortSignal} signal
 */
function within(milliseconds, signal) {
  const timeout = new AbortController();
  void sleep(milliseconds).then(() => timeout.abort());
  return anyOf(signal, timeout.signal);
}

/** Ranks the failures of a round by how much they tell. @param {unknown} error */
function weight(error) {
  return { stranded: 3, overloaded: 2, needs_webrtc: 0.5, unreachable: 0 }[reasonOf(error)] ?? 1;
}

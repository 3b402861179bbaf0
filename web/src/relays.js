import { longestRoundTrip } from "./paths.js";
import { signalPath } from "./protocol.js";

/** @import { Line } from "./line.js" */
/** @import { Message, Relay } from "./protocol.js" */
/** @typedef {{line: Line, relay: Relay, hello: Message, trial?: boolean}} Door A relay that has said hello and would take a join, maybe as a trial of WebRTC. */
/** @typedef {(url: string) => boolean} Favour Picks the relays that come first. */

/** A relay that has failed is tried last for this many milliseconds. */
const shunFor = 10_000;
/** The same for one whose media did not get through. Its hello does not tell of that, so others get farPatience to beat it. */
const blockFor = 60_000;
/** More than a page's clock ever reads. */
const favouredLead = 2 ** 42;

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

/** Knows where a client may go, and in what order. */
export class Relays {
  seeds;
  /** The reasons of a hello that do not apply to this client. @type {string[]} */
  waived;
  /** Whether a relay is of use only if it sends media over HTTPS. */
  needsHTTPS = () => false;
  /** Best first. @type {Relay[]} */
  known = [];
  /** Further relays, for when none of those answers. @type {string[]} */
  more = [];
  /** The client's own: that of the relay which it chose first. */
  region = "";
  roundTrip = 0;
  /** Where to go first when the home fails, if it has said. It is of another region if this one has no room. @type {Relay | undefined} */
  fallback;
  #lot = 0;
  /** When each URL last failed. @type {Map<string, number>} */
  #failedAt = new Map();
  /** Until when each URL is avoided whose media did not get through. @type {Map<string | undefined, number>} */
  #blocked = new Map();

  /**
   * @param {string[]} addresses
   * @param {boolean} [onlySends] Such a client is no attendee, so a relay that has no room for those takes it.
   */
  constructor(addresses, onlySends = false) {
    this.waived = onlySends ? ["full", "overloaded"] : [];
    if (addresses.length === 0) throw new TypeError("give the address of at least one relay");
    this.seeds = addresses.map(signalURL);
  }

  /** Has a relay tried last for a while. @param {Door} door */
  shun({ line, relay }) {
    this.noteFailed([line.url, relay.url]);
    if (Number.isFinite(line.roundTrip)) this.roundTrip = Math.min(line.roundTrip, longestRoundTrip);
  }

  /** @param {string[]} urls */
  noteFailed(urls) {
    for (const url of urls) this.#failedAt.set(url, performance.now());
  }

  /** Puts a relay behind its neighbours. @param {string | undefined} url */
  demote(url) {
    const index = this.known.findIndex((one) => one.url === url);
    const last = this.known.findLastIndex(({ region }) => region === this.known[index]?.region);
    if (index >= 0) this.known.splice(last, 0, ...this.known.splice(index, 1));
  }

  /** Takes a shunning back, where the fault was the route's. @param {Door} door */
  pardon({ line, relay }) {
    for (const url of [line.url, relay.url]) this.#failedAt.delete(url);
    this.fallback = relay;
  }

  /**
   * Keeps the client from a relay whose media does not get through. After a second one the cut may be the whole region's.
   * @param {Door} door
   */
  block(door) {
    const { url, region } = door.relay;
    if (this.suspects(door)) this.fallback = this.known.find((one) => one.region !== region && !this.blocks(one.url));
    this.#blocked.set(url, performance.now() + blockFor);
  }

  /** Whether another relay of its region is blocked. @param {Door} door */
  suspects({ relay }) {
    return this.urlsIn(relay.region).some((url) => url !== relay.url && this.blocks(url));
  }

  /** Whether a relay is not blocked, and nor is some other. @param {Door} door */
  hasRival({ relay }) {
    return !this.blocks(relay.url) && this.known.some(({ url }) => url !== relay.url && !this.blocks(url));
  }

  /** @param {string | undefined} url */
  blocks(url) {
    return performance.now() < (this.#blocked.get(url) ?? 0);
  }

  /** The URLs to try, by rank. Within a rank the fallback comes first, and then the list in its order. @param {Favour} [favours] */
  order(favours) {
    const urls = [this.fallback ?? [], this.known].flat().map(({ url }) => url);
    return this.sort([...new Set([...urls, ...this.seeds])], favours);
  }

  /**
   * @param {string[]} urls
   * @param {Favour} [favours]
   */
  sort(urls, favours) {
    return urls.sort((a, b) => this.rank(a, favours) - this.rank(b, favours));
  }

  /**
   * Relays are dialled by rank, lowest first. Among the favoured, and then among the rest, the latest to have failed is last.
   * @param {string} url
   * @param {Favour} [favours]
   */
  rank(url, favours) {
    const failedAt = this.#failedAt.get(url) ?? -Infinity;
    const penalty = (this.blocks(url) && this.#blocked.get(url)) || (performance.now() - failedAt < shunFor ? failedAt : 0);
    return favours?.(url) ? penalty - favouredLead : penalty;
  }

  /** The URL to try first if a home fails. @param {Door} home */
  after({ line, relay }) {
    const order = this.order(relay.region === this.region ? undefined : this.inside(relay.region));
    return order.find((url) => url !== line.url && url !== relay.url);
  }

  /** The URL to try if a home's whole region fails, unless `after` leads out of it already. @param {Door} home */
  abroad({ relay }) {
    if (relay.region !== this.region || this.urlsIn(this.region).length < 2) return undefined;
    return this.known.find(({ region, url }) => region !== this.region && url !== this.fallback?.url)?.url;
  }

  /** Whether a client is on another region's relay, and not because no media got through from its own. @param {Door} home */
  longsForHome({ relay }) {
    return relay.region !== this.region && !this.urlsIn(this.region).some((url) => this.blocks(url));
  }

  /**
   * Takes in a hello's relays. They are nearest first as seen from there, so only a hello from the
   * client's own region replaces the order. Each region is shuffled, to spread a dead relay's clients.
   * @param {Message} hello
   */
  learn({ relay, relays = [], more = [] }) {
    if (!relay) return;
    this.more = more;
    const listed = [relay, ...relays];
    const regions = listed.map(({ region }) => region);
    const ranked = listed
      .map((one) => ({ one, rank: regions.indexOf(one.region) + Math.random() }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ one }) => one);
    const all = !this.region || relay.region === this.region ? [...ranked, ...this.known] : [...this.known, ...ranked];
    this.known = all.filter((one, index) => all.findIndex(({ url }) => url === one.url) === index);
  }

  /**
   * Draws lots by a home's shares. Those of another region than the client's own do not count, since it would rather go back.
   * The lot is drawn at the hello, so that new shares move few fallbacks.
   * @param {Message} message
   * @param {Relay} home
   */
  drawFallback({ type, shares }, home) {
    if (type === "hello") this.#lot = Math.random() * 100;
    this.fallback = undefined;
    if (!shares || home.region !== this.region) return;
    let lot = this.#lot;
    const [drawn] = Object.entries(shares).find(([, share]) => (lot -= share) < 0) ?? [];
    this.fallback = drawn ? this.named(drawn, home) : this.known.find(({ region }) => region !== home.region);
  }

  /**
   * @param {string | undefined} region
   * @returns {Favour}
   */
  inside(region) {
    return (url) => this.urlsIn(region).includes(url);
  }

  /** @param {string} url */
  isOwn(url) {
    return this.urlsIn(this.region).includes(url);
  }

  /** @param {string | undefined} region */
  urlsIn(region) {
    return this.known.filter((one) => one.region === region).map(({ url }) => url);
  }

  /**
   * @param {string | undefined} name
   * @param {Relay} by
   */
  named(name, by) {
    return this.known.find((one) => one.name === name && one.region === by.region && !this.blocks(one.url));
  }
}

import { signalPath } from "./protocol.js";

/** A request is given up after this many milliseconds, since a browser has few connections to each host. */
const askTimeout = 3000;
/** A relay should have answered first if it was asked earlier by this much, and twice what its last answer took. */
const lead = 200;

/**
 * Finds the relays that hang behind an address which others share, and whose dials would hold theirs up.
 * A WebSocket cannot tell that from being held back, so it asks by HTTP. Where a page may not, it finds none.
 */
export class Hung {
  #urls;
  #onhung;
  /** When each was asked that has yet to answer. @type {Map<string, number>} */
  #askedAt = new Map();
  /** How long each took, if it answered when last asked. @type {Map<string, number>} */
  #took = new Map();
  /** @type {Set<string>} */
  #hung = new Set();

  /**
   * @param {string[]} urls
   * @param {(url: string) => void} onhung
   */
  constructor(urls, onhung) {
    this.#urls = urls;
    this.#onhung = onhung;
  }

  /** @param {string} url */
  has(url) {
    return this.#hung.has(url);
  }

  /**
   * Asks a relay, if it shares its address. A proxy answers at once for a dead one, and so overtakes one that is only far.
   * @param {string} url
   * @returns {Promise<boolean>} Whether it has answered after it was taken for hung.
   */
  async ask(url) {
    const neighbours = this.#urls.filter((other) => other !== url && new URL(other).host === new URL(url).host);
    if (neighbours.length === 0 || this.#askedAt.has(url)) return false;
    const [askedAt, timeout] = [performance.now(), new AbortController()];
    const timer = setTimeout(() => timeout.abort(), askTimeout);
    this.#askedAt.set(url, askedAt);
    const health = url.replace(/^ws/, "http").replace(signalPath, "/healthz");
    const answered = await fetch(health, { mode: "no-cors", cache: "no-store", signal: timeout.signal }).catch(() => undefined);
    clearTimeout(timer);
    this.#askedAt.delete(url);
    this.#took.set(url, answered ? performance.now() - askedAt : 0);
    const wasHung = !timeout.signal.aborted && this.#hung.delete(url);
    if (!answered) return false;
    for (const other of neighbours) {
      if ((this.#askedAt.get(other) ?? Infinity) + lead + 2 * (this.#took.get(other) ?? 0) > askedAt) continue;
      this.#hung.add(other);
      this.#onhung(other);
    }
    return wasHung;
  }
}

/** The silence after which a relay is pinged, in milliseconds. While video plays, none is. */
const pingAfter = 200;
/** It then has this long and two round trips. A lost TCP segment takes 200 ms to repair. */
const pongPatience = 250;
const longestRoundTrip = 1000;
const mostExtra = 3200;

/** How often to call `check`. */
export const checkEvery = 50;

/** Decides when a relay has gone silent. It is given the time. */
export class Liveness {
  /** @type {number | undefined} */
  #pingedAt;
  #overdue = false;
  #extra;

  /**
   * @param {number} [silences] How many relays in a row have gone silent. After a few, the cause is
   *   likely to be overload, here or there, which each move makes worse.
   */
  constructor(silences = 0) {
    this.#extra = silences < 2 ? 0 : Math.min(pingAfter * 2 ** (silences - 2), mostExtra);
  }

  /**
   * @param {number} now
   * @param {number} heardAt When the last message or frame came.
   * @param {number} roundTrip
   * @returns {"alive" | "ping" | "waiting" | "silent"}
   */
  check(now, heardAt, roundTrip) {
    if (this.#pingedAt !== undefined && heardAt < this.#pingedAt) {
      // Only the second late check counts: if the page itself stood still, the answer is next in its queue.
      const again = this.#overdue;
      this.#overdue = now - this.#pingedAt >= pongPatience + this.#extra + 2 * Math.min(roundTrip, longestRoundTrip);
      return again ? "silent" : "waiting";
    }
    this.#overdue = false;
    this.#pingedAt = now - heardAt >= pingAfter ? now : undefined;
    return this.#pingedAt === undefined ? "alive" : "ping";
  }
}

/** The silence after which a relay is pinged, in milliseconds. While video plays, none is. */
const pingAfter = 200;
/** A relay that is short of CPU may send nothing, and pings cost it more. */
const overloadedPingAfter = 1000;
/** It then has this long and two round trips. A lost TCP segment takes 200 ms to repair. */
const pongPatience = 250;
/** It counts as lost after this much more, which covers a queue that has grown since the round trip was measured. */
const lostAfter = 1500;
/** A call from abroad comes with every cut of a trunk, so it is followed only once a ping has had this long and a round trip. */
const regionPatience = 100;
const longestRoundTrip = 1000;
const mostExtra = 3200;

/** How often to call `check`. */
export const checkEvery = 50;

/**
 * Decides when a relay has gone silent. It is given the time.
 *
 * Silence only starts a search. If a full queue is the cause, any other relay's handshake crosses it
 * several times, and the home is heard again first. So nothing is said to be lost until later.
 */
export class Liveness {
  /** The relay says that it is short of CPU. */
  overloaded = false;
  /** How much longer than usual it waits. */
  extra;
  /** @type {number | undefined} */
  #pingedAt;
  /** How far beyond its patience the ping was at the last check. */
  #overdue = -Infinity;
  /** By the last check, a ping has had `regionPatience`. */
  quiet = false;

  /**
   * @param {number} [silences] How many relays in a row have gone silent. After a few, the cause is
   *   likely to be overload, here or there, which each move makes worse.
   */
  constructor(silences = 0) {
    this.extra = silences < 2 ? 0 : Math.min(pingAfter * 2 ** (silences - 2), mostExtra);
  }

  /**
   * @param {number} now
   * @param {number} heardAt When the last message, frame or packet came.
   * @param {number} roundTrip
   * @returns {"alive" | "ping" | "waiting" | "silent" | "lost"}
   */
  check(now, heardAt, roundTrip) {
    if (this.#pingedAt !== undefined && heardAt < this.#pingedAt) {
      // Only the second late check counts: if the page itself stood still, the answer is next in its queue.
      const overdue = this.#overdue;
      this.#overdue = now - this.#pingedAt - (pongPatience + this.extra + 2 * Math.min(roundTrip, longestRoundTrip));
      this.quiet = this.#overdue >= regionPatience - pongPatience - Math.min(roundTrip, longestRoundTrip);
      return overdue >= lostAfter ? "lost" : overdue >= 0 ? "silent" : "waiting";
    }
    [this.#overdue, this.quiet] = [-Infinity, false];
    this.#pingedAt = now - heardAt >= (this.overloaded ? overloadedPingAfter : pingAfter) ? now : undefined;
    return this.#pingedAt === undefined ? "alive" : "ping";
  }
}

/**
 * Takes media packets as signs of life. Behind a full queue they keep coming, while a loss holds up
 * both the frames and the WebSocket for seconds. A browser tells of them only as a running total.
 */
export class Arrivals {
  /** A time after which a packet is known to have come. */
  heardAt = 0;
  #total;
  #last = { total: Infinity, askedAt: 0 };
  #asking = false;

  /** @param {() => Promise<number>} total */
  constructor(total) {
    this.#total = total;
  }

  /** @param {number} now */
  async look(now) {
    if (this.#asking) return;
    this.#asking = true;
    const total = await this.#total();
    if (total > this.#last.total) this.heardAt = this.#last.askedAt;
    this.#last = { total, askedAt: now };
    this.#asking = false;
  }
}

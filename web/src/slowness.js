// A relay that runs only in fits answers just often enough not to count as silent. Its pongs are late, but so are
// those behind a full queue. Another relay, pinged at the same moments, tells the two apart.

import { sleep } from "./async.js";

/** @import { Line } from "./line.js" */

/** A pong is late when it takes this many milliseconds more than the quickest did. */
const lateBy = 80;
/** A relay is suspect when so many of its last pongs were late. */
const [latePongs, lastPongs] = [3, 5];
/** Once cleared, it is not suspect again for a time that doubles between these. */
const [leastRespite, mostRespite] = [5000, 320_000];
/** A rival wins a round by answering this much sooner, and needs all rounds but one. */
const [lead, rounds] = [40, 4];
const longestRound = 3000;

/** Decides when a relay is slow enough to be compared with another. It is given the time. */
export class Slowness {
  #quickest = Infinity;
  /** @type {boolean[]} */
  #late = [];
  #respite = leastRespite;
  #clearedUntil = 0;

  /**
   * @param {number} now
   * @param {number} roundTrip Of one ping.
   * @returns {boolean} Whether the relay is suspect.
   */
  note(now, roundTrip) {
    this.#quickest = Math.min(this.#quickest, roundTrip);
    this.#late = [...this.#late, roundTrip >= this.#quickest + lateBy].slice(-lastPongs);
    return now >= this.#clearedUntil && this.#late.filter(Boolean).length >= latePongs;
  }

  /** @param {number} now */
  clear(now) {
    this.#late = [];
    this.#clearedUntil = now + this.#respite;
    this.#respite = Math.min(2 * this.#respite, mostRespite);
  }
}

/**
 * Whether a rival answers clearly sooner than the home, time after time.
 * @param {Line} rival
 * @param {Line} home
 */
export async function outruns(rival, home) {
  for (let won = 0, lost = 0; lost < 2; await sleep(lead)) {
    const homeAnswered = home.ping().then((roundTrip) => roundTrip === Infinity);
    const rivalLed = rival.ping().then((roundTrip) => sleep(lead).then(() => roundTrip < Infinity));
    if (await Promise.race([homeAnswered, rivalLed, sleep(longestRound)])) won++;
    else lost++;
    if (won === rounds - 1) return true;
  }
  return false;
}

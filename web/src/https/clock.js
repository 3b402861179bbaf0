/** All times are in milliseconds. A stall of TCP, or of the page, is allowed for until it is this old. */
const memory = 8000;
/** Media that is later than its quickest by more than this is not waited for. */
const longestDelay = 450;

/** Says when one stream's media is played: as late as its slowest has lately come. */
export class PlayoutClock {
  /** What to add to a time of the stream's for the page's. */
  offset = 0;
  /** The same, for its quickest media. */
  quickest = 0;
  #ticksPerMs;
  #last = { timestamp: NaN, time: 0 };
  /** The offsets at which media has come, by the second. @type {{since: number, least: number, most: number}[]} */
  #seconds = [];

  /** @param {number} ticksPerMs */
  constructor(ticksPerMs) {
    this.#ticksPerMs = ticksPerMs;
  }

  /** The stream's time for a timestamp, which unlike that does not wrap. @param {number} timestamp */
  timeOf(timestamp) {
    return this.#last.time + ((timestamp - this.#last.timestamp) | 0) / this.#ticksPerMs;
  }

  /**
   * Notes that media has come, and returns its time.
   * @param {number} timestamp
   * @param {number} now
   */
  arrive(timestamp, now) {
    const time = this.timeOf(timestamp);
    this.#last = { timestamp, time };
    let [second] = this.#seconds;
    if (!second || now - second.since >= 1000) {
      second = { since: now, least: Infinity, most: -Infinity };
      this.#seconds = [second, ...this.#seconds.filter(({ since }) => now - since < memory)];
    }
    second.least = Math.min(second.least, now - time);
    second.most = Math.max(second.most, now - time);
    this.quickest = Math.min(...this.#seconds.map(({ least }) => least));
    this.offset = Math.min(Math.max(...this.#seconds.map(({ most }) => most)), this.quickest + longestDelay);
    return time;
  }
}

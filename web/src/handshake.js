import { leastRound, longestRoundTrip, mediaRounds } from "./paths.js";

/** @import { Line } from "./line.js" */

/** So many rounds do in a region where another relay's media has just been cut. */
const suspectRounds = 3;

/** Notices a relay that answers pings and none of a new connection's ICE checks. It counts rounds, as Paths does. */
export class Handshake {
  #line;
  #stats;
  #left;
  #lookedAt = 0;
  #looking = false;
  #checks = 0;

  /**
   * @param {Line} line
   * @param {() => Promise<RTCStatsReport | undefined>} stats
   * @param {boolean} suspect
   * @param {number} extra Milliseconds more to wait, while one home after another fails.
   */
  constructor(line, stats, suspect, extra) {
    this.#line = line;
    this.#stats = stats;
    this.#left = (suspect ? suspectRounds : mediaRounds) + extra / leastRound;
  }

  /** A relay stops media as soon as it is asked to end the session, and no other could give its reply. */
  get cut() {
    return this.#left <= 0 && !this.#line.parting;
  }

  /** Ends a round, if one is due. @param {number} now */
  async look(now) {
    const { heardAt, roundTrip } = this.#line;
    if (this.#looking || heardAt <= this.#lookedAt || now - this.#lookedAt < leastRound + Math.min(roundTrip, longestRoundTrip)) return;
    [this.#looking, this.#lookedAt] = [true, now];
    const report = await this.#stats().catch(() => undefined); // it may have closed
    this.#looking = false;
    const pairs = [...(report?.values() ?? [])].filter(({ type }) => type === "candidate-pair");
    const checks = pairs.reduce((sum, { requestsSent = 0 }) => sum + requestsSent, 0);
    if (pairs.some(({ responsesReceived }) => responsesReceived > 0)) this.#left = Infinity;
    if (checks > this.#checks) this.#left--;
    this.#checks = checks;
  }
}

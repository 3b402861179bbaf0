// Short of CPU, Chromium would shrink every layer of a camera and then drop the top one, which leaves 320 pixels for the stage.
// So it is told to keep their sizes. It then lowers the frame rate, and that is the sign to give the top layer up instead.

/** The top layer is shrunk at first, and stopped if the frame rate falls below leastRate. */
const steps = [{}, { scaleResolutionDownBy: 4 / 3 }, { active: false }];
const leastRate = 15;
/** The readings with no shortage before a step back. Each step back doubles that. */
const leastPatience = 30;
const mostPatience = 480;

/** Works out how much of a camera's third layer the CPU allows. */
export class Effort {
  #step = 0;
  #calm = 0;
  #patience = leastPatience;

  /** What to change in that layer. @returns {RTCRtpEncodingParameters | undefined} */
  get limit() {
    return steps[this.#step];
  }

  /**
   * Takes the sender's statistics, about once a second, and reports whether the limit has changed.
   * @param {any[]} stats
   */
  update(stats) {
    const before = this.#step;
    const medium = stats.find(({ type, rid }) => type === "outbound-rtp" && rid === "m");
    if (medium?.qualityLimitationReason === "cpu") {
      this.#calm = 0;
      this.#step = Math.max(before, medium.framesPerSecond < leastRate ? 2 : 1);
    } else if (before > 0 && ++this.#calm >= this.#patience) {
      this.#calm = 0;
      this.#patience = Math.min(2 * this.#patience, mostPatience);
      this.#step--;
    }
    return this.#step !== before;
  }
}

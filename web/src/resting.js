/**
 * Tells when a shared screen's last frame must be repeated. A canvas at rest makes no frame, and an encoder drops
 * those that come before its layer may be sent, or too soon after a large one.
 */
export class RestingScreen {
  /** The frames that the track had made at the last look, and that each layer had sent. */
  #made = 0;
  /** @type {Map<string, number>} */
  #sent = new Map();
  /** Some layer may lack the last frame. */
  #behind = false;
  #repeated = false;

  /**
   * Takes the sender's statistics at intervals, and says whether to repeat the frame now.
   * @param {{id: string, type: string, active?: boolean, frames?: number, framesSent?: number}[]} stats
   */
  wantsRepeat(stats) {
    const layers = stats.filter(({ type, active }) => type === "outbound-rtp" && active);
    const total = stats.find(({ type }) => type === "media-source")?.frames ?? 0;
    const made = total < this.#made ? total : total - this.#made; // another track counts afresh
    const leastSent = Math.min(...layers.map(({ id, framesSent = 0 }) => framesSent - (this.#sent.get(id) ?? 0)));
    this.#behind = this.#repeated ? leastSent < Math.max(1, made) : this.#behind || leastSent < made;
    this.#repeated = (this.#behind && made === 0) || layers.some(({ framesSent }) => !framesSent);
    this.#made = total;
    this.#sent = new Map(layers.map(({ id, framesSent = 0 }) => [id, framesSent]));
    return this.#repeated;
  }
}

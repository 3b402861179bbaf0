/**
 * Tells when a shared screen's last frame must be repeated. A canvas at rest makes no frame. A browser drops those
 * that come before their layer may be sent, or too soon after another, and its statistics do not count them all.
 * So a screen that comes to rest is repeated, until a repeat has been its only frame and every layer has sent that.
 */
export class RestingScreen {
  /** The frames that the track had made at the last look, and that each layer had sent. */
  #made = 0;
  /** @type {Map<string, number>} */
  #sent = new Map();
  /** Some layer may lack the last frame. */
  #behind = false;
  #repeated = false;
  /** How many keyframes the relay had asked for. Only a new frame can be one. */
  #asked = 0;

  /** The sender needs a frame: it has been given a track, or asked for a keyframe. */
  noteNeed() {
    this.#behind = true;
    this.#repeated = false;
  }

  /**
   * Takes the sender's statistics at intervals, and says whether to repeat the frame now.
   * @param {{id: string, type: string, active?: boolean, frames?: number, framesSent?: number, pliCount?: number}[]} stats
   * @param {number} sunk How many frames the track has made since a repeat at the last look, that one included.
   */
  wantsRepeat(stats, sunk) {
    const layers = stats.filter(({ type, active }) => type === "outbound-rtp" && active);
    const total = stats.find(({ type }) => type === "media-source")?.frames ?? 0;
    const made = total < this.#made ? total : total - this.#made; // another track may count afresh
    const leastSent = Math.min(...layers.map(({ id, framesSent = 0 }) => framesSent - (this.#sent.get(id) ?? 0)));
    const asked = layers.reduce((sum, { pliCount = 0 }) => sum + pliCount, 0);
    this.#behind = asked > this.#asked || (this.#repeated ? leastSent < 1 || Math.max(made, sunk) > 1 : this.#behind || made > 0);
    this.#repeated = (this.#behind && made === 0) || layers.some(({ framesSent }) => !framesSent);
    this.#made = total;
    this.#asked = asked;
    this.#sent = new Map(layers.map(({ id, framesSent = 0 }) => [id, framesSent]));
    return this.#repeated;
  }
}

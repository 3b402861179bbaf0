/** @import { Message } from "./protocol.js" */

/** Outlasts a relay's memory of a source that it has lost touch with, in milliseconds. */
const goneSpan = 30_000;
/** The most that a join may name. */
const mostGone = 64;

/** The sources that relays have lately said are gone. A join names them, so that a relay that missed their end does not list them. */
export class GoneList {
  /** When each was said to be, and in which incarnation, oldest first. @type {Map<number, {at: number, incarnation?: number}>} */
  #since = new Map();

  /**
   * @param {Message} message
   * @param {number} now
   */
  note({ sources = [], gone = [], gone_in = {} }, now) {
    for (const id of [...sources.map((source) => source.id), ...gone]) this.#since.delete(id);
    for (const id of gone) this.#since.set(id, { at: now, incarnation: gone_in[id] });
    this.#since = new Map([...this.#since].slice(-mostGone));
  }

  /** @param {number} now */
  ids(now) {
    return [...this.#since].filter(([, { at }]) => now - at <= goneSpan).map(([id]) => id);
  }

  /** The join's fields. @param {number} now */
  forJoin(now) {
    const gone = this.ids(now);
    return { gone, gone_in: Object.fromEntries(gone.map((id) => [id, this.#since.get(id)?.incarnation])) };
  }
}

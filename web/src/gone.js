/** @import { Message } from "./protocol.js" */

/** Outlasts a relay's memory of a source that it has lost touch with, in milliseconds. */
const goneSpan = 30_000;
/** The most that a join may name. */
const mostGone = 64;

/** The sources that relays have lately said are gone. A join names them, so that a relay that missed their end does not list them. */
export class GoneList {
  /** When each was said to be, oldest first. @type {Map<number, number>} */
  #since = new Map();

  /**
   * @param {Message} message
   * @param {number} now
   */
  note({ sources = [], gone = [] }, now) {
    for (const id of [...sources.map((source) => source.id), ...gone]) this.#since.delete(id);
    for (const id of gone) this.#since.set(id, now);
    this.#since = new Map([...this.#since].slice(-mostGone));
  }

  /** @param {number} now */
  ids(now) {
    return [...this.#since].filter(([, at]) => now - at <= goneSpan).map(([id]) => id);
  }
}

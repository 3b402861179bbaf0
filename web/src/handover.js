import { sleep } from "./async.js";

/** @import { Home } from "./home.js" */
/** @import { Mark } from "./protocol.js" */

/** How long a draining relay has to give its marks, in milliseconds. It covers a lost TCP segment on a long way. */
const marksPatience = 800;
/** A sick one may take seconds, and plays badly meanwhile. */
const sickPatience = 150;
/** The longest that it is then listened to: a wait for a keyframe, and that keyframe's round trip. */
const overlapSpan = 1600;

/** Lets a draining relay play each picture up to its next keyframe, at which the next relay starts it. */
export class Handover {
  /** Once the marks have been asked for, they are for that one next relay. */
  asked = false;
  /** The sources that the former relay plays on, once it has said. @type {number[] | undefined} */
  #awaited;
  /** Those that the next relay has shown. @type {Set<number>} */
  #taken = new Set();

  /** @param {Home} former */
  constructor(former) {
    this.former = former;
    former.door.line.onmessage = () => {};
  }

  /** Passes the former relay's marks, or none if it gives none, to a home whose media is up. @param {Home} next */
  async finish(next) {
    this.asked = true;
    this.silence();
    const reply = await Promise.race([this.former.door.line.request({ type: "hand_over" }).catch(() => undefined), sleep(this.former.sick ? sickPatience : marksPatience)]);
    /** @type {Mark[]} */
    const marks = reply?.marks ?? [];
    this.#awaited = marks.filter(({ playing }) => playing).map(({ source }) => source);
    this.#closeIfRelieved();
    void sleep(overlapSpan).then(() => this.former.close());
    next.door.line.request({ type: "take_over", marks }).catch(() => {}); // a refusal changes nothing: the relay starts without marks
  }

  /** Stops sending to the former relay. */
  silence() {
    this.former.transport.send(new Map()).catch(() => {}); // it may have closed
  }

  /**
   * Whether to draw a frame. Each source is the former relay's until the next has shown it.
   * @param {Home} from
   * @param {number} source
   */
  admits(from, source) {
    if (from === this.former) return !this.#taken.has(source);
    this.#taken.add(source);
    this.#closeIfRelieved();
    return true;
  }

  #closeIfRelieved() {
    if (this.#awaited?.every((source) => this.#taken.has(source))) this.former.close();
  }
}

import { sleep } from "./async.js";
import { MeetingError } from "./protocol.js";

/** @import { Place, Request } from "./activity.js" */
/** @import { Message } from "./protocol.js" */

/**
 * @typedef {object} Last What an author's next post follows.
 * @property {Place} [after] The last that some relay has, or may have.
 * @property {Partial<Place>} [acked] The last that was acknowledged, or an empty one. If it is left out, that is `after`.
 */
/** @typedef {{read: () => Last, write: (last: Last) => void}} Cursor Where an author's pages share that. */

/** Bounds the posts that are repeated after their refusal. */
const maxUnsaved = 16;
/** The wait, in milliseconds, before a post or vote that no relay has judged is sent again. */
const repostWait = 1000;

/**
 * An author's named posts. Relays keep their order by `after`, and only a reply gives the id to put there.
 * So they go one at a time, and none passes a post that some relay may have taken. Only captions pass the others, which may wait out a partition.
 */
export class Posts {
  /** @type {Last} */
  #last = {};
  /** Shown, and not yet safe. They go again before the next, which would wait for them if they were lost. @type {Request[]} */
  #unsaved = [];
  #queues = { captions: new Queue(), others: new Queue(), tries: new Queue() };
  #request;
  #cursor;

  /**
   * @param {(request: Request, onsend?: () => void) => Promise<Message>} request
   * @param {Cursor} [cursor]
   */
  constructor(request, cursor) {
    this.#cursor = cursor;
    this.#request = request;
  }

  /**
   * Resolves with the acknowledgement.
   * @param {Request} post
   * @param {boolean} isCaption
   */
  send(post, isCaption) {
    const tries = new Tries(post);
    return this.#queues[isCaption ? "captions" : "others"].add(() => tries.untilJudged(() => this.#queues.tries.add(() => this.#try(post, tries))));
  }

  #latest() {
    const shared = this.#cursor?.read();
    return shared?.after && shared.after.at >= (this.#last.after?.at ?? 0) ? shared : this.#last;
  }

  /**
   * @param {Request} post
   * @param {Tries} tries
   */
  async #try(post, tries) {
    if (tries.sends === 0) Object.assign(post, { after: undefined, acked: undefined }, this.#latest());
    for (const earlier of this.#unsaved) void this.#repeat(earlier, post);
    try {
      const ack = await this.#request(post, tries.onsend);
      const passed = tries.waited && (ack.item?.at ?? 0) < (this.#last.after?.at ?? 0); // by a caption
      if (ack.item && !passed) this.#follow({ after: placeOf(ack.item) });
      this.#unsaved = [];
      return ack;
    } catch (error) {
      if (!(error instanceof MeetingError) || tries.goOnAfter(error)) throw error;
      const { after = {}, acked = after } = this.#latest();
      if (error.item && (error.applied || tries.sends > 1)) this.#follow({ after: placeOf(error.item), acked });
      if (error.applied) this.#unsaved = [...this.#unsaved, { ...post, version: error.item?.at }].slice(0, maxUnsaved); // by that date an erasure covers its repeats
      throw error;
    }
  }

  /**
   * One that a relay has not taken is given up, since a later copy would be dated after those that follow it.
   * @param {Request} post
   * @param {Request} next
   */
  async #repeat(post, next) {
    try {
      const { item } = await this.#request(post);
      const { after, acked } = this.#latest();
      if (item && acked && item.at > (acked.at ?? 0)) {
        this.#follow({ after, acked: placeOf(item) });
        for (const later of [...this.#unsaved, next]) later.acked = placeOf(item); // they may yet go to another relay
      }
    } catch (error) {
      if (error instanceof MeetingError && (error.applied || error.later || isLost(error))) return;
    }
    this.#unsaved = this.#unsaved.filter((other) => other !== post);
  }

  /** @param {Last} last */
  #follow(last) {
    this.#last = last;
    this.#cursor?.write(last);
  }
}

/** Runs tasks one at a time. */
class Queue {
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();

  /** @template T @param {() => Promise<T>} task */
  add(task) {
    const outcome = this.#last.then(task);
    this.#last = outcome.catch(() => {});
    return outcome;
  }
}

/** Sends one post or vote until a relay has judged it. */
export class Tries {
  /** How many relays may have taken it. */
  sends = 0;
  /** Whether it has had to: for a repeat, for a relay or for its turn. */
  waited = false;
  onsend = () => {
    this.sends++;
    this.waited ||= performance.now() - this.#madeAt >= repostWait;
  };
  #madeAt = performance.now();
  #isPost;

  /** @param {Request} request */
  constructor({ type }) {
    this.#isPost = type === "post";
  }

  /** @param {() => Promise<Message>} send */
  async untilJudged(send) {
    for (; ; await sleep(repostWait)) {
      try {
        return await send();
      } catch (error) {
        if (!(error instanceof MeetingError)) throw error;
        if (!this.goOnAfter(error)) throw this.#verdict(error);
        if (!isLost(error)) this.sends--;
        this.waited = true;
      }
    }
  }

  /** @param {MeetingError} error */
  #verdict(error) {
    if (this.#isPost || this.sends <= 1 || error.reason !== "forbidden") return error;
    return new MeetingError(error.reason, `${error.detail}, but a relay that was lost may have taken this vote in time, so it may still count`);
  }

  /** All that have waited come at once, so a limit on their rate is no verdict. @param {MeetingError} error */
  goOnAfter(error) {
    const repeated = this.sends > 1;
    if (error.applied) return false;
    return error.later || isLost(error) || (error.reason === "rate_limited" && (this.waited || repeated)) || (error.reason === "no_quorum" && repeated && this.#isPost);
  }
}

/** @param {Place} item */
const placeOf = ({ id, at }) => ({ id, at });

/**
 * A cursor in the browser's storage, which outlasts a reload and is shared by tabs. Where that is blocked, each page keeps its own order.
 * @param {() => {meeting: string, participant: string} | undefined} author
 * @returns {Cursor}
 */
export function storedCursor(author) {
  const key = () => `trunkline:last-post:${JSON.stringify([author()?.meeting, author()?.participant])}`;
  return {
    read() {
      try {
        const [, id, at, ackedID, ackedAt] = /^([0-9a-f]{16}) (\d{1,15})(?: ([0-9a-f]{16})? (\d{1,15}))?$/.exec(localStorage.getItem(key()) ?? "") ?? [];
        return id ? { after: { id, at: Number(at) }, acked: ackedAt ? { id: ackedID, at: Number(ackedAt) } : undefined } : {};
      } catch {
        return {};
      }
    },
    write({ after, acked }) {
      try {
        localStorage.setItem(key(), [after, acked].flatMap((place) => (place ? [place.id, place.at ?? 0] : [])).join(" "));
      } catch {
        // Storage is blocked or full.
      }
    },
  };
}

/** @param {MeetingError} error */
const isLost = ({ reason }) => reason === "unconfirmed" || reason === "disconnected";

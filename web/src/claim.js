/** @import { Home } from "./home.js" */

/** This client's hold on the floor, which it restates after a move. It is given the time. */
export class FloorClaim {
  /**
   * It has a version if it came unasked, since the notice that it counts from may have been late.
   * @type {{source: number | undefined, since: number, from: Home | undefined, version?: number} | undefined}
   */
  #held;
  /** The home that names this client as the speaker. @type {Home | undefined} */
  #knownTo;
  /** The home that says that the floor is pinned. @type {Home | undefined} */
  #pinnedOn;

  /**
   * Takes in whom a home names as the speaker. Until media is up, another speaker or none may be due to this client's own move,
   * unless it was this home that gave it the floor. So may none at a home that it is leaving, which has yet to get its first picture.
   * @param {Home | undefined} home
   * @param {number | undefined} ownSource The speaker, if it is a source of this client.
   * @param {number} now
   * @param {{source?: number, pinned?: boolean, claim?: number}} [notice]
   */
  note(home, ownSource, now, { source, pinned, claim } = {}) {
    this.#pinnedOn = pinned ? home : undefined;
    this.#knownTo = ownSource ? home : undefined;
    const version = !this.#held || this.#held.version ? claim : undefined;
    if (ownSource) this.#held = { since: now, from: home, ...this.#held, source: ownSource, version };
    else if ((source || !home?.leaving) && (home?.connected || home === this.#held?.from)) this.#held = undefined;
  }

  /**
   * A home has acknowledged a claim. It may only have noted it, until the first picture. A pin overrules it with no notice.
   * @param {number} sentAt When the claim went to that home.
   * @param {Home} [home]
   */
  renew(sentAt, home) {
    if (home && home === this.#pinnedOn) return;
    this.#held = { from: home, ...this.#held, source: undefined, since: sentAt, version: undefined };
  }

  /**
   * Ends a claim for a source that may not be sent, since no `floor` need follow. One that names no source is for the camera.
   * @param {{role?: string, muted?: string[]}} standing
   * @param {ReadonlyMap<string, number | undefined>} sourceIds This client's, by kind.
   */
  noteStanding({ role, muted = [] }, sourceIds) {
    const source = this.#held?.source;
    if (role === "audience" || muted.some((kind) => (source ? sourceIds.get(kind) === source : kind === "camera"))) this.#held = undefined;
  }

  /**
   * The request that a new home needs, if any. It has the claim's age, so that a later one stands.
   * @param {Home} home
   * @param {number} now
   */
  restatement(home, now) {
    if (!this.#held || this.#knownTo === home) return undefined;
    const { source, since, version } = this.#held;
    return { type: "take_floor", source, ago_ms: Math.max(1, Math.ceil(now - since)), ...(version ? { claim: version } : {}) };
  }
}

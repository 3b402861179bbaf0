// A vote is kept until a relay has judged it, so that it outlasts a reload.

import { element } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";

/** @import { Item, Meeting } from "../src/index.js" */
/** @import { Problem } from "./composer.js" */
/** @typedef {{kind: Item["kind"], id: string, choice: number, version: number}} Ballot By its version, a repeat undoes no later vote. */

export const waitingNote = () => element("p", { className: "waiting faint", role: "status", hidden: true }, t("Your vote is waiting to be sent."));

export class Votes {
  #meeting;
  #kind;
  #problem;

  /**
   * @param {Meeting} meeting
   * @param {Item["kind"]} kind
   * @param {Problem} problem
   */
  constructor(meeting, kind, problem) {
    this.#meeting = meeting;
    this.#kind = kind;
    this.#problem = problem;
    for (const ballot of memory.voting) if (ballot.kind === kind) void this.#send(ballot);
  }

  /** The one on its way, or else the one that counts. @param {string} id */
  choice(id) {
    const { activity } = this.#meeting;
    return activity.waitingChoice(id) ?? activity.choice(id);
  }

  /**
   * @param {string} id
   * @param {number} choice
   */
  cast(id, choice) {
    const ballot = { kind: this.#kind, id, choice, version: this.#meeting.activity.nextVersion() };
    remember({ voting: [...memory.voting.filter((other) => other.id !== id), ballot] });
    void this.#send(ballot);
  }

  /** @param {Ballot} ballot */
  async #send(ballot) {
    const unlessReplaced = (/** @type {unknown} */ error) => (memory.voting.includes(ballot) ? Promise.reject(error) : undefined);
    await this.#problem.attempt(this.#meeting.activity.vote(ballot.id, ballot.choice, ballot.version).catch(unlessReplaced));
    if (this.#meeting.state !== "ended") remember({ voting: memory.voting.filter((other) => other !== ballot) }); // a reload ends it too
  }
}

// A host's line under a recording: who may watch it, and the buttons that change that.

import { confirmThen } from "./clicks.js";
import { element, setText } from "./dom.js";

/** @import { Archive, Summary } from "./archive.js" */

export const audiences = {
  hosts: "Only hosts can watch this.",
  attendees: "Attendees can watch this until the meeting ends, and for an hour at most once it has stopped.",
  everybody: "Published to everybody who is invited.",
};

export const publishing = {
  question: "Publish this recording?",
  consequence: "Everybody who has a link to this meeting, or can sign in to it, can then watch. So can those who are invited later.",
  yes: "Publish it",
};

export class Publishing {
  #state = element("p", { className: "faint", role: "status" });
  #problem = element("p", { className: "problem", role: "alert" });
  #publish = element("button", { type: "button" }, "Publish");
  #hide = element("button", { type: "button" }, "Hide");
  node = element("div", { className: "publishing" }, this.#state, this.#publish, this.#hide, this.#problem);
  #recording;

  /**
   * @param {Archive} archive
   * @param {Summary} recording
   * @param {() => Promise<unknown>} relist
   */
  constructor(archive, recording, relist) {
    this.#recording = recording;
    const decide = async (/** @type {boolean} */ published) => {
      setText(this.#problem, "");
      const reply = await archive.publish(this.#recording, published).catch((error) => new Error(`That may not have worked (${error.message.trim()}).`));
      await relist().catch(() => {}); // the line stays as it was
      if (reply instanceof Error) setText(this.#problem, this.#recording.audience === (published ? "everybody" : "hosts") ? "" : reply.message); // an earlier try may have
      else if (reply.unreached.length > 0) setText(this.#problem, `Some servers are out of reach (${reply.unreached.join(", ")}), and play no recording until they are back.`);
    };
    this.#publish.onclick = () => confirmThen(publishing, () => void decide(true));
    this.#hide.onclick = () => void decide(false);
  }

  /** @param {Summary} recording */
  draw(recording) {
    const { audience } = (this.#recording = recording);
    this.node.hidden = !audience;
    setText(this.#state, audience ? audiences[audience] : "");
    this.#publish.hidden = audience === "everybody";
    this.#hide.hidden = audience === "hosts";
  }
}

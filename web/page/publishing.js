// A host's line under a recording: who may watch it, and the buttons that change that.

import { confirmThen } from "./clicks.js";
import { element, setText } from "./dom.js";

/** @import { Archive, Summary } from "./archive.js" */

const audiences = {
  hosts: "Only hosts can watch this.",
  attendees: "Attendees can watch this until the meeting ends, and for an hour at most once it has stopped.",
  everybody: "Published to everybody who is invited.",
};

const publishing = {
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

  /**
   * @param {Archive} archive
   * @param {string} id
   * @param {() => Promise<unknown>} relist
   */
  constructor(archive, id, relist) {
    const decide = async (/** @type {boolean} */ published) => {
      setText(this.#problem, "");
      try {
        const { unreached } = await archive.publish(id, published);
        if (unreached.length > 0) setText(this.#problem, `Some servers are out of reach (${unreached.join(", ")}), and go on as before until they are back.`);
      } catch (error) {
        setText(this.#problem, `That may not have worked (${error instanceof Error ? error.message.trim() : error}).`);
      }
      await relist().catch(() => {}); // the line stays as it was
    };
    this.#publish.onclick = () => confirmThen(publishing, () => void decide(true));
    this.#hide.onclick = () => void decide(false);
  }

  /** @param {Summary} recording */
  draw({ audience }) {
    this.node.hidden = !audience;
    setText(this.#state, audience ? audiences[audience] : "");
    this.#publish.hidden = audience === "everybody";
    this.#hide.hidden = audience === "hosts";
  }
}

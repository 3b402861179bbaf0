// What somebody has written is in its box, or shown apart from the rest, until a relay has it. All of it outlasts a reload.

import { randomKey } from "../src/activity.js";
import { checkbox, element } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";

/** @import { Draft } from "../src/activity.js" */
/** @import { Meeting } from "../src/index.js" */
/** @typedef {{key: string, draft: Draft}} Letter Relays take a key and a text only once. */
/** @typedef {{text: string, backstage?: boolean, sending: Letter[], refused?: Letter[]}} Writing `backstage` says that some of the text was written for the stage. */

/** @param {string} state @param {Draft} draft */
function lineOf(state, { text, options = [], anonymous, backstage }) {
  const tags = [anonymous && t("Anonymous"), backstage && "Crew only"].flatMap((tag) => (tag ? [" ", element("span", { className: "tag" }, tag)] : []));
  return element("p", {}, state, element("span", { className: "said", dir: "auto" }, [text, ...options].join("\n")), ...tags);
}

/** Shows what no relay has confirmed, once the person is out of the meeting. @param {Element} after */
export function giveBack(after) {
  const drafts = Object.values(memory.writing).flatMap(({ sending, refused = [] }) => [...refused, ...sending].map(({ draft }) => draft));
  document.getElementById("unsent")?.remove();
  if (drafts.length > 0) after.after(element("div", { id: "unsent" }, element("h2", {}, t("Not sent in time")), ...drafts.map((draft) => lineOf("", draft))));
}

export class Outbox {
  node = element("div", { className: "outbox faint", role: "status" });
  /** What was begun for the stage stays so, until its writer chooses otherwise. The chat always offers that choice to the crew. */
  aside = checkbox("Send to the crew only");
  #meeting;
  #kind;

  /**
   * @param {Meeting} meeting
   * @param {Draft["kind"]} kind
   */
  constructor(meeting, kind) {
    this.#meeting = meeting;
    this.#kind = kind;
    this.aside.box.oninput = () => {
      if (kind === "chat") remember({ aside: this.aside.box.checked });
      this.keep({ backstage: false });
    };
    meeting.on("change", () => this.#drawAside());
    this.#drawAside();
    document.getElementById("unsent")?.remove();
  }

  /** @returns {Writing} */
  get kept() {
    return memory.writing[this.#kind] ?? { text: "", sending: [] };
  }

  /** @param {Partial<Writing>} change */
  keep(change) {
    if (this.#meeting.state === "ended") return; // as when the page is reloaded
    remember({ writing: { ...memory.writing, [this.#kind]: { ...this.kept, ...change } } });
    this.#drawAside();
  }

  #drawAside() {
    const chat = this.#kind === "chat";
    const { box, label } = this.aside;
    box.checked = (chat && memory.aside) || Boolean(this.kept.backstage);
    label.hidden = this.#rehearses || !(box.checked || (chat && (this.#meeting.role === "host" || this.#meeting.role === "speaker")));
  }

  get #rehearses() {
    return this.#meeting.backstage && !this.#meeting.held;
  }

  /** @param {string} text */
  write(text, backstage = this.kept.backstage) {
    this.keep({ text, backstage: text.trim() !== "" && (backstage || this.#rehearses) });
  }

  /** Takes a text out of the box. @param {Omit<Draft, "kind">} written @returns {Letter} */
  seal(written) {
    const backstage = this.aside.box.checked || (this.#kind === "caption" ? this.#meeting.backstage : this.#rehearses);
    this.keep({ text: "", backstage: false });
    return { key: randomKey(), draft: { ...written, kind: this.#kind, backstage } };
  }

  /** Shows a letter as waiting, until a relay has judged it. @param {Letter} letter */
  async send(letter) {
    const line = this.node.appendChild(lineOf(t("Waiting to be sent: "), letter.draft));
    line.className = "waiting";
    if (!this.kept.sending.includes(letter)) this.keep({ sending: [...this.kept.sending, letter] });
    try {
      return await this.#meeting.activity.post(letter.draft, letter.key);
    } finally {
      line.remove();
      this.keep({ sending: this.kept.sending.filter((other) => other !== letter) });
    }
  }

  /**
   * Shows a letter that is not on its way, until its writer takes it up again or discards it.
   * @param {Letter} letter
   * @param {(draft: Draft) => void} edit
   */
  setAside(letter, edit) {
    const line = this.node.appendChild(lineOf(t("Not sent: "), letter.draft));
    const button = (/** @type {string} */ words, then = () => {}) => {
      const onclick = () => {
        line.remove();
        this.keep({ refused: this.kept.refused?.filter((other) => other !== letter) });
        then();
      };
      return element("button", { type: "button", onclick }, words);
    };
    line.append(" ", button(t("Edit"), () => edit(letter.draft)), " ", button(t("Discard")));
    const { refused = [] } = this.kept;
    if (!refused.includes(letter)) this.keep({ refused: [...refused, letter] });
  }
}

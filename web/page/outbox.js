// What somebody has written is in its box, or shown as on its way, until a relay has it. Both outlast a reload.

import { randomKey } from "../src/activity.js";
import { MeetingError } from "../src/index.js";
import { checkbox, element } from "./dom.js";
import { memory, remember } from "./memory.js";

/** @import { Draft } from "../src/activity.js" */
/** @import { Meeting } from "../src/index.js" */
/** @typedef {{key: string, draft: Draft}} Letter Relays take a key and a text only once. */
/** @typedef {{text: string, key?: string, backstage?: boolean, sending: Letter[]}} Writing `key` is that of a text which has come back, though a relay may have it. `backstage` says that some of it was written for the stage. */

/** These failures say nothing of an earlier page's try. */
const undecided = ["disconnected", "unconfirmed", "no_quorum", "rate_limited"];

export class Outbox {
  node = element("div", { className: "outbox faint" });
  /** What was begun for the stage stays so, until its writer chooses otherwise. The chat always offers that choice to the stage. */
  aside = checkbox("Send to the stage only");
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
    label.hidden = this.#rehearses || !(box.checked || (chat && this.#meeting.role !== "audience"));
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
    const letter = { key: this.kept.key ?? randomKey(), draft: { ...written, kind: this.#kind, backstage } };
    this.keep({ text: "", key: undefined, backstage: false, sending: [...this.kept.sending, letter] });
    return letter;
  }

  /** @param {Letter} letter */
  async send(letter) {
    const line = this.node.appendChild(element("p", {}, "Sending: ", element("span", { dir: "auto" }, letter.draft.text)));
    try {
      return await this.#meeting.activity.post(letter.draft, letter.key);
    } catch (error) {
      if (error instanceof MeetingError && !error.applied && undecided.includes(error.reason)) this.keep({ key: letter.key });
      throw error;
    } finally {
      line.remove();
      this.keep({ sending: this.kept.sending.filter((other) => other !== letter) });
    }
  }
}

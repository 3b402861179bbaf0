import { byline, Composer, deleteButton, Problem, Rows, textOf } from "./composer.js";
import { checkbox, element, setChildren, setText } from "./dom.js";
import { t } from "./language.js";
import { panel } from "./panel.js";

/** @import { Item, Meeting } from "../src/index.js" */
/** @import { RuleEditor } from "./composer.js" */

/** How many lines are on the page at first, and how many more each press brings. */
const page = 100;
/** A screen reader reads a new line only after this pause, in milliseconds. A busy chat would drown the meeting. */
const quietSpan = 3000;
const slowChoices = [0, 5, 30, 120];

export class Chat {
  #meeting;
  #editor;
  #tab = panel.add({ id: "chat", label: t("Chat"), icon: "chat", order: 20 });
  #problem = new Problem();
  #rows = new Rows((item) => this.#row(item));
  #list = element("ul");
  #earlier = element("button", { type: "button", className: "more", onclick: () => void this.#showEarlier() }, t("Earlier messages"));
  #scroller = element("div", { className: "scroller", role: "region", ariaLabel: t("Messages"), tabIndex: 0 }, this.#earlier, this.#list);
  #note = element("p", { className: "faint", role: "status" });
  #stageOnly = checkbox("Only the stage may write");
  #slow = element("select");
  #settings = element("details", {}, element("summary", {}, "Chat settings"), this.#stageOnly.label, element("label", {}, "Each person may write", this.#slow));
  #composer;
  #unread = 0;
  #lastAt = 0;
  /** The date of the first line on the page, while the person has scrolled away from the last. */
  #from = 0;

  /**
   * @param {Meeting} meeting
   * @param {RuleEditor} editor
   */
  constructor(meeting, editor) {
    this.#meeting = meeting;
    this.#editor = editor;
    this.#composer = new Composer(meeting, { kind: "chat", label: t("Write a message"), button: t("Send") }, this.#problem, {
      details: () => {
        this.#toEnd();
        return {};
      },
    });
    this.#stageOnly.box.onchange = () => this.#problem.attempt(editor.change({ stage_chat: this.#stageOnly.box.checked })).then(() => this.draw());
    this.#slow.onchange = () => this.#problem.attempt(editor.change({ slow_seconds: Number(this.#slow.value) })).then(() => this.draw());
    this.#tab.body.append(this.#settings, this.#scroller, this.#note, this.#problem.node, this.#composer.form, this.#composer.outbox.aside.label);
    this.#tab.onchange = () => {
      this.draw();
      this.#toEnd();
    };
  }

  /** @param {Item} item */
  note({ kind }) {
    if (kind !== "chat") return;
    this.#unread++;
    this.#list.ariaLive = performance.now() - this.#lastAt > quietSpan ? "polite" : "off";
    this.#lastAt = performance.now();
  }

  draw() {
    if (this.#tab.shown) this.#unread = 0;
    else this.#list.ariaLive = "off";
    this.#tab.setBadge(this.#unread);
    if (!this.#tab.shown) return;
    const { scrollTop, scrollHeight, clientHeight } = this.#scroller;
    const atEnd = scrollHeight - scrollTop - clientHeight < 40;
    const lines = this.#meeting.activity.items("chat");
    if (atEnd) this.#from = lines.at(-page)?.at ?? 0;
    this.#drawRules(lines.length);
    this.#drawLines(lines);
    if (atEnd) this.#toEnd();
  }

  /** @param {Item[]} lines */
  #drawLines(lines) {
    const shown = lines.filter(({ at }) => at >= this.#from);
    setChildren(this.#list, this.#rows.nodesOf(shown));
    this.#earlier.hidden = shown.length === lines.length && !this.#meeting.activity.hasEarlier;
  }

  /** @param {number} lines */
  #drawRules(lines) {
    const { role, backstage } = this.#meeting;
    const { stage_chat: stageOnly = false, slow_seconds: slow = 0 } = this.#editor.rules;
    const watches = role !== "host" && role !== "speaker";
    const barred = role === "audience" && stageOnly;
    this.#settings.hidden = role !== "host";
    this.#stageOnly.box.checked = stageOnly;
    for (const seconds of [...slowChoices, slow]) {
      if (![...this.#slow.options].some(({ value }) => value === String(seconds))) this.#slow.add(new Option(seconds ? `Every ${seconds} seconds` : "At any time", String(seconds)));
    }
    if (watches && this.#slow.value !== String(slow)) setText(this.#problem.node, ""); // it may be of the last rule
    if (this.#slow.value !== String(slow)) this.#slow.value = String(slow);
    this.#composer.form.hidden = barred;
    const notes = [
      barred && t("A host has limited the chat to the stage."),
      watches && slow > 0 && t("You can write every {seconds} seconds.", { seconds: slow }),
      !watches && backstage && "The audience never sees what you write backstage, even on stage as guests.",
      lines === 0 && t("Nobody has written yet."),
    ];
    setText(this.#note, notes.find(Boolean) || "");
  }

  #toEnd() {
    this.#scroller.scrollTop = this.#scroller.scrollHeight;
  }

  async #showEarlier() {
    const { activity } = this.#meeting;
    const hidden = () => activity.items("chat").filter(({ at }) => at < this.#from);
    this.#list.ariaLive = "off";
    this.#from ||= activity.items("chat")[0]?.at ?? 0;
    if (hidden().length === 0) await this.#problem.attempt(activity.loadEarlier());
    const below = this.#scroller.scrollHeight - this.#scroller.scrollTop;
    this.#from = hidden().at(-page)?.at ?? 0;
    this.#drawLines(activity.items("chat"));
    this.#scroller.focus();
    this.#scroller.scrollTop = this.#scroller.scrollHeight - below;
  }

  /** @param {Item} item */
  #row(item) {
    const remove = deleteButton(this.#meeting, item, this.#problem);
    const node = element("li", {}, element("div", {}, byline(item), textOf(item)), remove);
    return { node, update: () => void (remove.hidden = this.#meeting.role !== "host") };
  }
}

import { deleteButton, fits, Problem, Rows, textOf } from "./composer.js";
import { element, setChildren, setText } from "./dom.js";
import { panel } from "./panel.js";

/** @import { Item, Meeting } from "../src/index.js" */

/** The relays' limits. */
const mostOptions = 10;
const mostOptionBytes = 100;

/** @type {(question: string, options: string[]) => string} */
function flawIn(question, options) {
  if (!question) return "Write a question.";
  if (!fits(question)) return "The question is too long.";
  if (options.length < 2 || options.length > mostOptions) return `Give 2 to ${mostOptions} options, one on each line.`;
  const long = options.findIndex((option) => !fits(option, mostOptionBytes));
  return long < 0 ? "" : `Option ${long + 1} is too long.`;
}

export class Polls {
  #meeting;
  #tab = panel.add({ id: "polls", label: "Polls", icon: "poll", order: 22 });
  #problem = new Problem();
  #rows = new Rows((item) => this.#row(item));
  #list = element("ul");
  #maker;
  #note = element("p", { className: "faint" }, "Only the stage sees a poll that is opened backstage. Once live, you can open it for everybody.");

  /** @param {Meeting} meeting */
  constructor(meeting) {
    this.#meeting = meeting;
    const question = element("input", { name: "question", required: true, dir: "auto", autocomplete: "off" });
    const options = element("textarea", { name: "options", required: true, dir: "auto", rows: 4 });
    const open = element("button", { className: "primary" }, "Open the poll");
    const form = element("form", {}, element("label", {}, "Question", question), element("label", {}, "Options, one on each line", options), this.#note, open);
    this.#maker = element("details", {}, element("summary", {}, "New poll"), form);
    form.onsubmit = async (event) => {
      event.preventDefault();
      const choices = options.value.split("\n").map((line) => line.trim()).filter(Boolean);
      const flaw = flawIn(question.value.trim(), choices);
      if (flaw) return setText(this.#problem.node, flaw);
      open.disabled = true;
      const opened = await this.#problem.attempt(meeting.activity.post({ kind: "poll", text: question.value, options: choices }));
      open.disabled = false;
      this.#maker.open = !opened;
      if (opened) form.reset();
      (opened ? this.#tab.handle : options).focus();
    };
    this.#tab.body.append(element("div", { className: "scroller" }, this.#maker, this.#list), this.#problem.node);
    this.#tab.onchange = () => this.draw();
  }

  draw() {
    const { activity, role } = this.#meeting;
    const polls = activity.items("poll").reverse();
    this.#tab.setAvailable(role === "host" || polls.length > 0);
    this.#tab.setBadge(role === "host" ? 0 : polls.filter(({ id, state }) => !state && !activity.choice(id)).length);
    this.#maker.hidden = role !== "host";
    this.#note.hidden = !this.#meeting.backstage;
    if (this.#tab.shown) setChildren(this.#list, this.#rows.nodesOf(polls));
  }

  /** @param {Item} poll */
  #row(poll) {
    const { activity } = this.#meeting;
    const { id, text, options = [] } = poll;
    const choices = options.map((words, index) => {
      const share = element("span");
      const button = element("button", { type: "button", className: "option" }, element("bdi", {}, words), " ", share);
      button.onclick = () => button.ariaDisabled !== "true" && this.#problem.attempt(activity.vote(id, index + 1));
      return { button, share };
    });
    const [summary, step] = [element("p", { className: "byline" }), element("button", { type: "button" })];
    const publish = element("button", { type: "button" }, "Open for everybody");
    publish.onclick = async () => {
      publish.disabled = true;
      await this.#problem.attempt(activity.post({ kind: "poll", text, options }));
      publish.disabled = false;
    };
    const isCopy = (/** @type {Item} */ other) => !other.backstage && other.at > poll.at && other.text === text;
    const hosting = element("div", { className: "hosting" }, publish, step, deleteButton(this.#meeting, poll, this.#problem));
    const update = (/** @type {Item} */ { votes = [], state, backstage }) => {
      const total = votes.reduce((sum, count) => sum + count, 0);
      choices.forEach(({ button, share }, index) => {
        const percent = `${Math.round((100 * (votes[index] ?? 0)) / (total || 1))}%`;
        setText(share, percent);
        button.style.setProperty("--share", percent);
        button.ariaPressed = String(activity.choice(id) === index + 1);
        button.ariaDisabled = String(state === "closed");
      });
      setText(summary, [`${total.toLocaleString("en")} ${total === 1 ? "vote" : "votes"}`, state === "closed" && "closed", backstage && "stage only"].filter(Boolean).join(", "));
      setText(step, state === "closed" ? "Open again" : "Close the poll");
      step.onclick = () => this.#problem.attempt(activity.setState(id, state === "closed" ? "open" : "closed"));
      publish.hidden = !backstage || this.#meeting.backstage || activity.items("poll").some(isCopy);
      hosting.hidden = this.#meeting.role !== "host";
    };
    const group = element("div", { role: "group", ariaLabel: text }, textOf(poll), ...choices.map(({ button }) => button), summary, hosting);
    return { node: element("li", {}, group), update };
  }
}

import { Aim, listChanged } from "./aim.js";
import { deleteButton, Problem, Rows, textOf } from "./composer.js";
import { element, setChildren, setText } from "./dom.js";
import { t } from "./language.js";
import { panel } from "./panel.js";
import { PollMaker } from "./pollmaker.js";
import { Votes, waitingNote } from "./votes.js";

/** @import { Item, Meeting } from "../src/index.js" */

export class Polls {
  #meeting;
  #tab = panel.add({ id: "polls", label: t("Polls"), icon: "poll", order: 22 });
  #problem = new Problem();
  #rows = new Rows((item) => this.#row(item));
  #list = element("ul");
  #maker;
  #aim;
  #votes;

  /**
   * @param {Meeting} meeting
   * @param {AbortSignal} signal
   */
  constructor(meeting, signal) {
    this.#meeting = meeting;
    this.#votes = new Votes(meeting, "poll", this.#problem);
    this.#aim = new Aim(this.#list, { refused: () => setText(this.#problem.node, listChanged), idle: () => {} }, signal);
    this.#maker = new PollMaker(meeting, this.#problem, () => this.#tab.handle.focus());
    this.#tab.body.append(element("div", { className: "scroller" }, this.#maker.node, this.#list), this.#problem.node);
    this.#tab.onchange = () => this.draw();
  }

  draw() {
    const { activity, role } = this.#meeting;
    const polls = activity.items("poll").reverse();
    this.#tab.setAvailable(role === "host" || polls.length > 0);
    this.#tab.setBadge(role === "host" ? 0 : polls.filter(({ id, state }) => !state && !this.#votes.choice(id)).length);
    this.#maker.draw();
    if (this.#tab.shown) this.#aim.redraw(() => setChildren(this.#list, this.#rows.nodesOf(polls)));
  }

  /** @param {Item} poll */
  #row(poll) {
    const { activity } = this.#meeting;
    const { id, text, options = [] } = poll;
    const choices = options.map((words, index) => {
      const share = element("span");
      const button = element("button", { type: "button", className: "option" }, element("bdi", {}, words), " ", share);
      button.dataset.means = words;
      button.onclick = () => button.ariaDisabled !== "true" && this.#votes.cast(id, index + 1);
      return { button, share };
    });
    const [waiting, summary, step] = [waitingNote(), element("p", { className: "byline" }), element("button", { type: "button" })];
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
        button.ariaPressed = String(this.#votes.choice(id) === index + 1);
        button.ariaDisabled = String(state === "closed");
      });
      setText(summary, [total === 1 ? t("1 vote") : t("{count} votes", { count: total }), state === "closed" && t("closed"), backstage && "stage only"].filter(Boolean).join(", "));
      waiting.hidden = activity.waitingChoice(id) === undefined;
      setText(step, state === "closed" ? "Open again" : "Close the poll");
      step.onclick = () => this.#problem.attempt(activity.setState(id, state === "closed" ? "open" : "closed"));
      publish.hidden = !backstage || this.#meeting.backstage || activity.items("poll").some(isCopy);
      hosting.hidden = this.#meeting.role !== "host";
    };
    const group = element("div", { role: "group", ariaLabel: text }, textOf(poll), ...choices.map(({ button }) => button), waiting, summary, hosting);
    return { node: element("li", {}, group), update };
  }
}

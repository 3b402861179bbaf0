import { Aim, listChanged } from "./aim.js";
import { byline, Composer, deleteButton, Problem, Rows, textOf } from "./composer.js";
import { checkbox, element, icon, setChildren, setText } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";
import { panel } from "./panel.js";
import { Votes, waitingNote } from "./votes.js";

/** @import { Item, Meeting } from "../src/index.js" */
/** @import { RuleEditor } from "./composer.js" */

/** How many questions are on the page at first, and how many more each press brings. */
const page = 50;

/** For each state: its place in the list, its tag, and what a host's button says and does. @type {Record<string, [number, string, string, "open" | "answered"]>} */
const states = {
  pending: [0, t("Waiting for approval"), "Approve", "open"],
  open: [1, "", "Mark as answered", "answered"],
  answered: [2, t("Answered"), "Open again", "open"],
};

/** @param {Item} item */
const stateOf = ({ state = "open" }) => /** @type {(typeof states)[string]} */ (states[state] ?? states.open);
/** @param {Item} item */
const upvotes = ({ votes }) => votes?.[0] ?? 0;

export class Questions {
  #meeting;
  #editor;
  #tab = panel.add({ id: "questions", label: t("Q&A"), button: t("Questions"), icon: "question", order: 21 });
  #problem = new Problem();
  #rows = new Rows((item) => this.#row(item));
  #list = element("ul");
  #more = element("button", { type: "button", className: "more" }, t("More questions"));
  #order = element("select", { ariaLabel: t("Order") }, new Option(t("Most votes first"), "top"), new Option(t("Newest first"), "new"));
  #note = element("p", { className: "faint", role: "status" });
  #anonymous = checkbox(t("Ask anonymously"));
  #approval = checkbox("Approve questions before they show");
  #namedOnly = checkbox("Refuse anonymous questions");
  #settings = element("details", {}, element("summary", {}, "Q&A settings"), this.#approval.label, this.#namedOnly.label);
  #aim;
  #votes;
  #most = page;
  /** The place of each on the page, by its id. @type {Map<string, number>} */
  #places = new Map();
  /** The id of the person's last question, if that has to be approved. */
  #awaited = "";

  /**
   * @param {Meeting} meeting
   * @param {RuleEditor} editor
   * @param {AbortSignal} signal
   */
  constructor(meeting, editor, signal) {
    this.#meeting = meeting;
    this.#editor = editor;
    this.#votes = new Votes(meeting, "question", this.#problem);
    this.#aim = new Aim(this.#list, { refused: () => setText(this.#problem.node, listChanged), idle: () => this.draw() }, signal);
    const composer = new Composer(meeting, { kind: "question", label: t("Ask a question"), button: t("Ask") }, this.#problem, {
      details: () => ({ anonymous: this.#anonymous.box.checked }),
      restore: ({ anonymous = false }) => {
        remember({ anonymous: (this.#anonymous.box.checked = anonymous) });
        this.draw();
      },
      sent: ({ id, pending }) => {
        this.#awaited = pending ? id : "";
        this.draw();
      },
    });
    this.#anonymous.box.checked = memory.anonymous;
    this.#anonymous.box.oninput = () => remember({ anonymous: this.#anonymous.box.checked });
    this.#approval.box.onchange = () => this.#problem.attempt(editor.change({ approval: this.#approval.box.checked })).then(() => this.draw());
    this.#namedOnly.box.onchange = () => this.#problem.attempt(editor.change({ named_only: this.#namedOnly.box.checked })).then(() => this.draw());
    this.#order.onchange = this.#anonymous.box.onchange = () => this.draw();
    this.#more.onclick = () => {
      this.#most += page;
      this.draw();
    };
    const scroller = element("div", { className: "scroller", role: "region", ariaLabel: t("Questions"), tabIndex: 0 }, this.#settings, this.#order, this.#list, this.#more);
    this.#tab.body.append(scroller, this.#note, this.#problem.node, composer.form, composer.outbox.aside.label, this.#anonymous.label);
    this.#tab.onchange = () => this.draw();
  }

  draw() {
    const all = this.#meeting.activity.items("question");
    this.#tab.setBadge(all.filter(({ state }) => state === "pending").length);
    if (!this.#tab.shown) return;
    const { approval = false, named_only: namedOnly = false } = this.#editor.rules;
    this.#settings.hidden = this.#meeting.role !== "host";
    this.#approval.box.checked = approval;
    this.#namedOnly.box.checked = namedOnly;
    this.#anonymous.label.hidden = namedOnly && !this.#anonymous.box.checked; // nobody is named who has not chosen so
    this.#order.hidden = all.length < 2;
    this.#more.hidden = all.length <= this.#most;
    const waits = this.#awaited && !this.#meeting.activity.isDeleted(this.#awaited) && !all.some(({ id }) => id === this.#awaited);
    setText(this.#note, waits ? t("Your question has gone to the hosts, who approve each one.") : all.length === 0 ? t("Nobody has asked yet.") : "");
    this.#aim.redraw(() => setChildren(this.#list, this.#rows.nodesOf(this.#arrange(all))));
  }

  /** Rows keep their places while a pointer or the keyboard is among them. @param {Item[]} all */
  #arrange(all) {
    const byVotes = this.#order.value === "top";
    const still = this.#aim.working || this.#list.querySelector(":focus-visible");
    const placeOf = (/** @type {Item} */ { id }) => (still ? (this.#places.get(id) ?? all.length) : 0);
    const shown = all.sort((a, b) => placeOf(a) - placeOf(b) || stateOf(a)[0] - stateOf(b)[0] || (byVotes ? upvotes(b) - upvotes(a) : 0) || b.at - a.at).slice(0, this.#most);
    this.#places = new Map(shown.map(({ id }, place) => [id, place]));
    return shown;
  }

  /** @param {Item} first */
  #row(first) {
    const { activity } = this.#meeting;
    const { id } = first;
    const [count, tag, text] = [element("span"), element("span", { className: "tag" }), Object.assign(textOf(first), { id: `question-${id}` })];
    const upvote = element("button", { type: "button", className: "upvote" }, icon("up"), count);
    upvote.dataset.means = "upvote";
    upvote.onclick = () => this.#votes.cast(id, this.#votes.choice(id) ? 0 : 1);
    const step = element("button", { type: "button" });
    for (const button of [upvote, step]) button.setAttribute("aria-describedby", text.id);
    const hosting = element("div", { className: "hosting" }, step, deleteButton(this.#meeting, first, this.#problem));
    const [head, waiting] = [byline(first), waitingNote()];
    head.append(tag);
    const update = (/** @type {Item} */ item) => {
      const [, words, action, next] = stateOf(item);
      setText(count, String(upvotes(item)));
      setText(tag, words);
      setText(step, action);
      step.onclick = () => this.#problem.attempt(activity.setState(id, next));
      upvote.ariaLabel = t("Upvote, {count} so far", { count: upvotes(item) });
      upvote.ariaPressed = String(upvote.classList.toggle("on", this.#votes.choice(id) > 0));
      waiting.hidden = activity.waitingChoice(id) === undefined;
      hosting.hidden = this.#meeting.role !== "host";
    };
    return { node: element("li", {}, element("div", {}, head, text, waiting, hosting), upvote), update };
  }
}

// What the chat, the questions, the polls and a captioner's desk have in common.

import { MeetingError } from "../src/index.js";
import { confirmThen } from "./clicks.js";
import { dress, element, setText } from "./dom.js";
import { language, locale, t } from "./language.js";
import { composes } from "./layouts.js";
import { Outbox } from "./outbox.js";
import { failureWords } from "./words.js";

/** @import { Draft } from "../src/activity.js" */
/** @import { Item, Meeting, Rules } from "../src/index.js" */

/** Whether a text is within one of the relays' limits, by default an item's. @param {string} text */
export const fits = (text, mostBytes = 900) => new Blob([text]).size <= mostBytes;

/** A relay's own words say which limit or rule is in the way, in English. @param {unknown} error */
function refusalWords(error) {
  if (!(error instanceof MeetingError) || !["forbidden", "rate_limited", "full", "bad_request", "superseded"].includes(error.reason)) return failureWords(error);
  if (language !== "en") return error.reason === "rate_limited" ? t("That was too soon. Wait a moment ({why}).", { why: error.detail }) : failureWords(error);
  return `${error.detail.charAt(0).toUpperCase()}${error.detail.slice(1)}.`;
}

/** A line that says why the last action has failed. */
export class Problem {
  node = element("p", { className: "problem", role: "alert" });

  /** Resolves with whether the action has taken effect. @param {Promise<unknown>} action */
  async attempt(action) {
    setText(this.node, "");
    try {
      await action;
      return true;
    } catch (error) {
      setText(this.node, refusalWords(error));
      return error instanceof MeetingError && error.applied;
    }
  }
}

/** A box to write in. It is free for the next text at once, and gives back one that is refused, never joined to another. */
export class Composer {
  /**
   * @param {Meeting} meeting
   * @param {{kind: Draft["kind"], label: string, button: string}} what
   * @param {Problem} problem
   * @param {{details: () => Partial<Draft>, restore?: (draft: Draft) => void, sent?: (item: {id: string, pending: boolean, text: string}) => void}} owner
   *   `details` are what the form says besides the text, and `restore` sets them as a draft had them.
   */
  constructor(meeting, { kind, label, button }, problem, { details, restore, sent }) {
    const outbox = (this.outbox = new Outbox(meeting, kind));
    const box = element("textarea", { value: outbox.kept.text, ariaLabel: label, placeholder: label, rows: 1, dir: "auto", enterKeyHint: "send" });
    const submit = element("button", { className: "round on" });
    dress(submit, "send", button, "on");
    this.form = element("form", { className: "composer" }, outbox.node, box, submit);
    box.oninput = () => outbox.write(box.value);
    const putInBox = (/** @type {Draft} */ { text, backstage }) => outbox.write((box.value = text), backstage);
    const edit = (/** @type {Draft} */ draft) => {
      if (box.value.trim()) outbox.setAside(outbox.seal({ ...details(), text: box.value }), edit);
      restore?.(draft);
      putInBox(draft);
      box.focus();
    };
    const send = async (/** @type {import("./outbox.js").Letter} */ letter) => {
      const { text, anonymous } = letter.draft;
      if (await problem.attempt(outbox.send(letter).then((item) => sent?.({ ...item, text })))) return;
      const fitsForm = box.value.trim() === "" && Boolean(anonymous) === Boolean(details().anonymous);
      if (fitsForm) putInBox(letter.draft);
      else outbox.setAside(letter, edit);
    };
    for (const letter of outbox.kept.refused ?? []) outbox.setAside(letter, edit);
    outbox.kept.sending.forEach(send);
    box.onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || composes(event)) return;
      event.preventDefault();
      this.form.requestSubmit();
    };
    this.form.onsubmit = (event) => {
      event.preventDefault();
      const text = box.value.trim();
      if (!fits(text)) return setText(problem.node, t("That is too long. Shorten it, or send it in parts."));
      box.value = "";
      if (text) void send(outbox.seal({ ...details(), text }));
    };
  }
}

/** Keeps one node for each item that is shown, so that the focus and a selection outlast news. */
export class Rows {
  /** @type {Map<string, {node: HTMLElement, update: (item: Item) => void}>} */
  #rows = new Map();
  #make;

  /** @param {(item: Item) => {node: HTMLElement, update: (item: Item) => void}} make */
  constructor(make) {
    this.#make = make;
  }

  /** @param {Item[]} items */
  nodesOf(items) {
    const before = this.#rows;
    this.#rows = new Map();
    return items.map((item) => {
      const row = before.get(item.id) ?? this.#make(item);
      this.#rows.set(item.id, row);
      row.update(item);
      return row.node;
    });
  }
}

const clock = new Intl.DateTimeFormat(locale, { timeStyle: "short" });

/** Who has posted an item, and when. @param {Item} item */
export function byline({ anonymous, name, participant, at, backstage }) {
  const who = element("bdi", { title: participant ?? "" }, anonymous ? t("Anonymous") : name || participant || t("Organiser"));
  return element("p", { className: "byline" }, who, " ", element("time", {}, clock.format(at)), " ", backstage ? element("span", { className: "tag" }, "Crew only") : "");
}

/** @param {Item} item */
export const textOf = ({ text }) => element("p", { className: "said", dir: "auto" }, text);

/**
 * A host's button. It asks first, and quotes the item, since lists move.
 * @param {Meeting} meeting
 * @param {Item} item
 * @param {Problem} problem
 */
export function deleteButton(meeting, { id, kind, text }, problem) {
  const noun = kind === "chat" ? "message" : kind;
  const words = { question: `Delete this ${noun} for everybody?`, consequence: `“${text}”`, yes: "Delete" };
  const button = element("button", { className: "small delete", type: "button" });
  button.onclick = () => confirmThen(words, () => void problem.attempt(meeting.activity.setState(id, "deleted")));
  dress(button, "bin", `Delete this ${noun}`);
  return button;
}

/** A host's controls for the rules. Those that are on their way stand in for the meeting's, so that a second change keeps the first. */
export class RuleEditor {
  #activity;
  /** @type {Rules | undefined} */
  #wished;

  /** @param {Meeting} meeting */
  constructor({ activity }) {
    this.#activity = activity;
  }

  get rules() {
    return this.#wished ?? this.#activity.rules;
  }

  /** @param {Rules} change */
  async change(change) {
    const was = this.rules;
    const wished = (this.#wished = { ...was, ...change });
    const forget = () => this.#wished === wished && (this.#wished = undefined);
    try {
      await this.#activity.setRules(wished, was);
      setTimeout(forget, 1000); // the news follows the ack
    } catch (error) {
      forget();
      throw error;
    }
  }
}

// What the organiser's page is made of: sections whose buttons say what has come of them.

import { APIError } from "./api.js";
import { element, setText } from "./dom.js";

/** @type {(words: string, onclick: () => unknown, className?: string) => HTMLButtonElement} */
export const button = (words, onclick, className = "") => element("button", { type: "button", className, onclick }, words);

export const row = (/** @type {(Node | string)[]} */ ...children) => element("div", { className: "row" }, ...children);

export const hint = (/** @type {string} */ words) => element("p", { className: "faint" }, words);

/** @type {(title: string, ...children: Node[]) => HTMLElement} */
export const section = (title, ...children) => element("section", { ariaLabel: title }, element("h3", {}, title), ...children);

/** @param {unknown} error */
export function problemWords(error) {
  const words = error instanceof Error ? error.message : String(error);
  if (error instanceof APIError && error.status === 401) return "You are no longer signed in. Reload this page.";
  return `${words.charAt(0).toUpperCase()}${words.slice(1)}${words.endsWith(".") ? "" : "."}`;
}

/** A line that follows one task at a time. */
export class Outcome {
  node = element("p", { className: "outcome", role: "status" });
  #busy = false;

  /**
   * @param {string} meanwhile
   * @param {() => Promise<string | void>} task Gives what to say afterwards.
   */
  async run(meanwhile, task) {
    if (this.#busy) return;
    this.#busy = true;
    this.say(meanwhile);
    await task().then((words) => this.say(words ?? ""), (error) => this.say(problemWords(error), true));
    this.#busy = false;
  }

  /** @param {string} words */
  say(words, problem = false) {
    setText(this.node, words);
    this.node.classList.toggle("problem", problem);
  }
}

/** @param {Blob} blob @param {string} name */
export function save(blob, name) {
  const href = URL.createObjectURL(blob);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** A link that can be read, and copied with one press. @param {string} label */
export function linkField(label) {
  const field = element("input", { readOnly: true, onfocus: () => field.select() });
  const outcome = new Outcome();
  const copy = button("Copy", () => outcome.run("", () => navigator.clipboard.writeText(field.value).then(() => "Copied.")));
  Object.assign(copy, { ariaLabel: `Copy the ${label.toLowerCase()}`, hidden: !navigator.clipboard });
  return { field, node: row(element("label", {}, label, field), copy, outcome.node) };
}

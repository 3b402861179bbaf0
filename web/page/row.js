import { dress, element, setText } from "./dom.js";
import { actions, cautionOf } from "./rows.js";

/** @import { Person } from "../src/index.js" */
/** @import { Icon } from "./dom.js" */
/** @import { Action } from "./rows.js" */

/** @type {Record<Action, Icon>} */
const icons = { hand: "hand", floor: "star", screen: "screen", camera: "camera", microphone: "microphone", crew: "key", stage: "people", remove: "remove" };

/** One person in the hosts' list. It has one height whatever it shows. Its buttons stay the same elements, so that they keep the focus. */
export class Row {
  #name = element("bdi");
  #aside = element("span", { className: "faint" });
  #state = element("p", { className: "faint" });
  #unconfirmed = element("p", { className: "unconfirmed" });
  #words = element("div", {}, element("div", {}, this.#name, " ", this.#aside), this.#state, this.#unconfirmed);
  #buttons = new Map(actions.map((action) => [action, element("button", { type: "button" })]));
  root = element("li", {}, this.#words, ...this.#buttons.values());

  /**
   * @param {Person} person
   * @param {{name: string, aside: string, state: string, spotlit: boolean}} shown `aside` tells the person from others of their name.
   * @param {Partial<Record<Action, string | false>>} labels
   * @param {(action: Action, name: string) => void} act
   */
  draw(person, { name, aside, state, spotlit }, labels, act) {
    const { role, removed, muted = [] } = person;
    const caution = cautionOf(person);
    const whom = `${name} ${aside}`.trim();
    setText(this.#name, name);
    setText(this.#aside, aside);
    setText(this.#state, state);
    this.#words.title = `${whom}\n${state}`;
    setText(this.#unconfirmed, caution?.words ?? "");
    Object.assign(this.#unconfirmed, { hidden: !caution, title: caution?.why ?? "" });
    for (const [action, button] of this.#buttons) {
      const label = labels[action] || "";
      const ariaLabel = `${label}: ${aside === "(you)" ? name : whom}`;
      const worded = removed || (action === "stage" && role === "audience");
      const banned = muted.some((kind) => kind === action);
      Object.assign(button, { hidden: !label, onclick: () => act(action, ariaLabel), ariaLabel, className: worded ? "" : `small ${action}` });
      if (worded) {
        delete button.dataset.icon;
        setText(button, label);
      } else {
        const crossed = banned && (action === "camera" || action === "microphone");
        dress(button, crossed ? `${action}-off` : icons[action], ariaLabel, banned ? "off" : action === "floor" && spotlit ? "on" : "");
      }
      button.title = label;
    }
  }
}

// The side panel. It has a tab, and the footer a button, for each part of the page that adds one.

import { byId, dress, element, setChildren } from "./dom.js";
import { t } from "./language.js";
import { composes } from "./layouts.js";

/** @import { Icon } from "./dom.js" */

/**
 * @typedef {object} TabOptions
 * @property {string} id Of the tab's body. Its button in the footer is `open-` and that.
 * @property {string} label
 * @property {Icon} icon
 * @property {number} order Lowest first.
 * @property {string} [button] The name of its button in the footer, if that is not the label.
 */

export class Tab {
  /** Called when the tab is shown or hidden. */
  onchange = () => {};
  #panel;

  /**
   * @param {Panel} panel
   * @param {TabOptions} options
   */
  constructor(panel, { id, label, icon, order, button = label }) {
    this.#panel = panel;
    this.order = order;
    this.body = element("section", { id, role: "tabpanel", ariaLabel: label, hidden: true });
    this.handle = element("button", { type: "button", role: "tab", onclick: () => panel.show(this) }, label);
    this.handle.setAttribute("aria-controls", id);
    this.button = element("button", { id: `open-${id}`, className: "round", type: "button", onclick: () => (this.shown ? panel.close() : this.#enter()) });
    dress(this.button, icon, button);
  }

  get shown() {
    return !this.body.hidden;
  }

  /** Shows the tab, and moves the focus to it. */
  open() {
    this.#panel.show(this);
    this.handle.focus();
  }

  /** On a touch screen the box's keyboard would cover what there is to read. */
  #enter() {
    this.open();
    if (!matchMedia("(pointer: coarse)").matches && this.#panel.box?.closest(".composer")) this.#panel.box.focus();
  }

  /** @param {boolean} available */
  setAvailable(available) {
    this.handle.hidden = this.button.hidden = !available;
    if (!available && this.shown) this.#panel.close();
  }

  /** Shows a number on the tab and its button, or with zero none. @param {number} count */
  setBadge(count) {
    for (const node of [this.handle, this.button]) {
      if (count > 0) node.dataset.badge = count > 99 ? "99+" : String(count);
      else delete node.dataset.badge;
      node.ariaDescription = node.dataset.badge ?? null;
    }
  }
}

class Panel {
  /** Called when the panel has opened or closed, so that the pictures have another size. */
  onresize = () => {};
  /** @type {Tab[]} */
  #tabs = [];

  /** Where typing goes, in the tab that is shown. @returns {HTMLTextAreaElement | HTMLInputElement | null | undefined} */
  get box() {
    return this.#tabs.find((tab) => tab.shown)?.body.querySelector(".composer:not([hidden]) textarea, #find");
  }

  /** The tab lasts until the meeting is over. @param {TabOptions} options */
  add(options) {
    const tab = new Tab(this, options);
    this.#tabs = [...this.#tabs, tab].sort((a, b) => a.order - b.order);
    this.#arrange();
    dress(byId("close-panel"), "close", t("Close the panel"));
    byId("close-panel").onclick = () => this.close();
    byId("panel").onkeydown = (event) => void (event.key === "Escape" && !composes(event) && this.close());
    byId("tabs").onkeydown = (event) => this.#step(event);
    return tab;
  }

  /** @param {Tab | undefined} chosen */
  show(chosen) {
    const changed = this.#tabs.filter((tab) => tab.shown !== (tab === chosen));
    byId("panel").hidden = !chosen;
    for (const tab of changed) tab.body.hidden = tab !== chosen;
    this.#arrange();
    for (const tab of changed) tab.onchange();
    this.onresize();
  }

  /** @param {string} id */
  open(id) {
    this.#tabs.find(({ body }) => body.id === id)?.open();
  }

  close() {
    const from = byId("panel").contains(document.activeElement) ? this.#tabs.find((tab) => tab.shown) : undefined;
    this.show(undefined);
    if (from) (from.button.offsetParent ? from.button : byId("pictures")).focus();
  }

  /** Drops every tab. */
  clear() {
    byId("panel").hidden = true;
    for (const { body } of this.#tabs) body.hidden = true;
    this.#tabs = [];
    this.#arrange();
  }

  #arrange() {
    setChildren(byId("tabs"), this.#tabs.map(({ handle }) => handle));
    setChildren(byId("tab-bodies"), this.#tabs.map(({ body }) => body));
    setChildren(byId("tab-buttons"), this.#tabs.map(({ button }) => button));
    for (const { handle, button, shown } of this.#tabs) {
      handle.ariaSelected = button.ariaExpanded = String(shown);
      handle.tabIndex = shown ? 0 : -1;
      button.classList.toggle("on", shown);
    }
  }

  /** Arrow keys go from tab to tab. @param {KeyboardEvent} event */
  #step(event) {
    const tabs = this.#tabs.filter(({ handle }) => !handle.hidden);
    const at = tabs.findIndex((tab) => tab.shown);
    const next = { ArrowLeft: at - 1, ArrowRight: (at + 1) % tabs.length, Home: 0, End: -1 }[event.key];
    if (next === undefined) return;
    event.preventDefault();
    event.stopPropagation();
    tabs.at(next)?.open();
  }
}

export const panel = new Panel();

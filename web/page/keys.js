// The keyboard, outside a text field. Only a chord turns a device on or moves a hand. A letter is a shortcut only if it stands alone.
// Any other text goes into a box, and undoes what its first letters did.

import { byId, element } from "./dom.js";
import { t } from "./language.js";
import { keyOf } from "./layouts.js";
import { memory } from "./memory.js";
import { panel } from "./panel.js";
import { kindWords } from "./words.js";

/** @import { Kind } from "../src/index.js" */
/** @import { Devices } from "./devices.js" */

/** Each presses a button that a second press undoes, and exists only while the person has that button. */
const shortcuts = [
  { key: "p", button: "open-people", words: "Host controls" },
  { key: "s", button: "open-scene", words: "Scene" },
  { key: "c", button: "captions", words: t("Captions") },
  { key: "g", button: "layout", words: t("Gallery or speaker") },
  { key: "f", button: "full-screen", words: t("Full screen") },
  { key: "arrowleft", cap: "←", button: "previous", words: t("Previous page") },
  { key: "arrowright", cap: "→", button: "next", words: t("Next page") },
];

/** `chord` switches one either way, and `key` only off. @type {{button: Kind, chord: string, key?: string, words: string}[]} */
const switches = [
  { button: "microphone", chord: "m", key: "m", words: t("Microphone") },
  { button: "camera", chord: "o", key: "v", words: t("Camera") },
  { button: "screen", chord: "e", words: t("Screen sharing") },
];

const hand = { button: "hand", chord: "h" };

const isOffered = (/** @type {{button: string}} */ { button }) => document.getElementById(button)?.hidden === false;
const onApple = /Mac|iPhone|iPad/.test(navigator.userAgent);
const chordWords = (/** @type {string} */ chord) => `${onApple ? "⌘" : "Ctrl"}+Shift+${chord.toUpperCase()}`;

/** In milliseconds: how long a letter must stand alone, and the longest pause within a line. */
const aloneFor = 400;
const linePause = 2000;

export class Keys {
  #devices;
  #tell;
  /** What has been typed lately, and is in no box. */
  #letters = "";
  /** The buttons that those have pressed. @type {HTMLElement[]} */
  #pressed = [];
  #typedAt = -Infinity;
  /** The timer of a letter that may yet begin a text, or zero. */
  #waiting = 0;
  /** The line is text, and no box has the focus. */
  #isText = false;
  /** The line was begun with no box in sight, so it may be meant for another window. */
  #blind = false;

  /**
   * @param {Devices} devices
   * @param {(words: string) => void} tell
   * @param {AbortSignal} signal
   */
  constructor(devices, tell, signal) {
    this.#devices = devices;
    this.#tell = tell;
    addEventListener("keydown", (event) => this.#holdBlindLine(event), { signal, capture: true });
    addEventListener("keydown", (event) => this.#press(event), { signal });
    signal.addEventListener("abort", () => clearTimeout(this.#waiting));
  }

  /** @param {KeyboardEvent} event */
  #holdBlindLine(event) {
    if (event.timeStamp - this.#typedAt > linePause) [this.#letters, this.#pressed, this.#isText, this.#blind] = ["", [], false, false];
    if (!this.#blind) return;
    this.#typedAt = event.timeStamp;
    if (event.key !== "Enter") return;
    event.preventDefault();
    event.stopPropagation();
    this.#blind = false;
    this.#tell(t("What you typed is in the chat’s box. Press Enter again to send it."));
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    const { target, ctrlKey, metaKey, altKey, shiftKey } = event;
    if (!event.key || document.querySelector("dialog[open]")) return; // a browser's autofill sends no key
    const key = keyOf(event);
    if ((ctrlKey || metaKey || altKey) && !event.getModifierState("AltGraph")) {
      if (shiftKey && !altKey) this.#switch(event, key);
    } else if (target instanceof Element && target.matches(":read-write, select")) {
      [this.#letters, this.#pressed] = ["", []];
    } else if (/^\S$/u.test(event.key) || (event.key === " " && (this.#waiting || this.#isText))) {
      this.#type(event, key);
    } else if (key === "dead" || key === "process") {
      this.#write(event, ""); // the box composes it
    } else if (memory.shortcuts && !event.repeat && !(target instanceof HTMLInputElement)) {
      this.#buttonFor(key)?.click();
    }
  }

  /** @param {KeyboardEvent} event @param {string} key */
  #switch(event, key) {
    const device = switches.filter(isOffered).find(({ chord }) => chord === key);
    if (!(device || (key === hand.chord && isOffered(hand))) || !memory.shortcuts) return;
    event.preventDefault();
    if (event.repeat) return;
    if (device) void this.#devices.toggle(device.button);
    else byId(hand.button).click();
  }

  /** @param {KeyboardEvent} event @param {string} key */
  #type(event, key) {
    const act = memory.shortcuts && !this.#isText ? this.#actionOf(key) : undefined;
    if (act && event.repeat) return;
    const follows = this.#waiting !== 0;
    clearTimeout(this.#waiting);
    this.#waiting = 0;
    if (!act || follows) return this.#write(event, event.key);
    [this.#letters, this.#typedAt] = [this.#letters + event.key, event.timeStamp];
    this.#waiting = setTimeout(() => {
      this.#waiting = 0;
      act();
    }, aloneFor);
  }

  /** What a letter does if it stands alone. Beside an open box, that is only to turn a device off. @param {string} key */
  #actionOf(key) {
    const device = switches.filter(isOffered).find((one) => one.key === key);
    if (device && this.#devices.wanted(device.button)) return () => void this.#devices.set(device.button, false);
    if (panel.box) return undefined;
    if (device) return () => this.#tell(t("To turn on your {device}, press {keys}.", { device: kindWords(device.button), keys: chordWords(device.chord) }));
    if (key === hand.chord && isOffered(hand)) return () => this.#tell(t("To raise or lower your hand, press {keys}.", { keys: chordWords(hand.chord) }));
    const button = this.#buttonFor(key);
    if (!button) return undefined;
    return () => {
      this.#pressed.unshift(button);
      button.click();
    };
  }

  /** @param {string} key */
  #buttonFor(key) {
    const shortcut = shortcuts.filter(isOffered).find((one) => one.key === key);
    return shortcut && byId(shortcut.button);
  }

  /**
   * Moves the letters to the open tab's box, or else the chat's. The browser adds the last, unless the box is out of sight.
   * @param {KeyboardEvent} event
   * @param {string} last
   */
  #write(event, last) {
    for (const button of this.#pressed.splice(0)) button.click();
    const unseen = !panel.box?.offsetParent;
    if (!panel.box && memory.shortcuts) panel.open("chat");
    const { box } = panel;
    box?.focus();
    this.#isText = document.activeElement !== box;
    this.#typedAt = event.timeStamp;
    if (this.#isText) event.preventDefault();
    if (!box) return;
    this.#blind ||= unseen;
    box.setRangeText(this.#letters + (this.#isText ? last : ""), box.value.length, box.value.length, "end");
    box.dispatchEvent(new Event("input", { bubbles: true }));
    this.#letters = "";
  }
}

/** Brings the list in Settings up to date. */
export function listKeys() {
  const list = byId("keys");
  const rows = [
    ...switches.filter(isOffered).flatMap(({ chord, key, words }) => [[chordWords(chord), t("{device} on or off", { device: words })], ...(key ? [[key.toUpperCase(), t("{device} off", { device: words })]] : [])]),
    ...[hand].filter(isOffered).map(({ chord }) => [chordWords(chord), t("Hand up or down")]),
    ...shortcuts.filter(isOffered).map(({ key, cap = key.toUpperCase(), words }) => [cap, words]),
  ].flatMap(([cap = "", words = ""]) => [element("dt", {}, element("kbd", {}, cap)), element("dd", {}, words)]);
  if (list.textContent !== rows.map((row) => row.textContent).join("")) list.replaceChildren(...rows);
}

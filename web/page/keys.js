// Keyboard shortcuts. Each presses a button, and exists only while the person has that button.

import { byId, element } from "./dom.js";
import { memory } from "./memory.js";
import { panel } from "./panel.js";

const shortcuts = [
  { key: "m", button: "microphone", words: "Microphone" },
  { key: "v", button: "camera", words: "Camera" },
  { key: "s", button: "screen", words: "Share your screen" },
  { key: "h", button: "hand", words: "Raise your hand" },
  { key: "p", button: "open-people", words: "Host controls" },
  { key: "c", button: "captions", words: "Captions" },
  { key: "g", button: "layout", words: "Gallery or speaker" },
  { key: "f", button: "full-screen", words: "Full screen" },
  { key: "arrowleft", cap: "←", button: "previous", words: "Previous page" },
  { key: "arrowright", cap: "→", button: "next", words: "Next page" },
];

const usable = () => shortcuts.filter(({ button }) => document.getElementById(button)?.hidden === false);

/** A letter that follows another within so many milliseconds is part of a text. */
const typingSpan = 1000;
let typedAt = -Infinity;

/** Text is never taken for shortcuts, wherever the focus is. @param {KeyboardEvent} event */
export function pressKey(event) {
  const slides = event.target instanceof HTMLInputElement && event.key.startsWith("Arrow");
  const types = event.target instanceof Element && event.target.matches(":read-write, select");
  const busy = slides || types || event.ctrlKey || event.metaKey || event.altKey || event.repeat || document.querySelector("dialog[open]");
  if (busy) return;
  const shortcut = usable().find(({ key }) => key === event.key.toLowerCase());
  const letter = /^\S$/u.test(event.key);
  if (letter && panel.hasKeyboard) panel.box?.focus();
  else if (letter && (!shortcut || event.timeStamp - typedAt < typingSpan)) typedAt = event.timeStamp;
  else if (shortcut && memory.shortcuts) byId(shortcut.button).click();
}

/** Brings the list in Settings up to date. */
export function listKeys() {
  const list = byId("keys");
  const rows = usable().flatMap(({ key, cap = key.toUpperCase(), words }) => [element("dt", {}, element("kbd", {}, cap)), element("dd", {}, words)]);
  if (list.textContent !== rows.map((row) => row.textContent).join("")) list.replaceChildren(...rows);
}

// Text only ever enters the page as text nodes and attribute values.

const slash = "M3 3l18 18";
const microphone = "M12 3a3 3 0 0 0-3 3v5a3 3 0 0 0 6 0V6a3 3 0 0 0-3-3zM5.5 11a6.5 6.5 0 0 0 13 0M12 17.5V21";
const camera = "M5 6h8a2 2 0 0 1 2 2v8a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2V8a2 2 0 0 1 2-2zM15 10.5l6-3v9l-6-3";

/** Strokes on a square of 24. */
const icons = {
  microphone,
  "microphone-off": microphone + slash,
  camera,
  "camera-off": camera + slash,
  screen: "M4 4h16a1 1 0 0 1 1 1v11a1 1 0 0 1-1 1H4a1 1 0 0 1-1-1V5a1 1 0 0 1 1-1zM8 21h8M12 14V8M9 10.5l3-3 3 3",
  hand: "M8 13V6a1.5 1.5 0 0 1 3 0v5M11 11V4a1.5 1.5 0 0 1 3 0v7M14 11V5.5a1.5 1.5 0 0 1 3 0V12M17 12V9a1.5 1.5 0 0 1 3 0v6a6.5 6.5 0 0 1-12 3.5L4.5 13c-.8-1.5 1-2.8 2.2-1.5L8 13",
  people: "M9 4.5a3.5 3.5 0 1 0 .01 0M2.5 20c0-7 13-7 13 0M16 5c3.5 1 3.5 5.5 0 6.5M18 15c2.5.8 3.5 2.5 3.5 5",
  gallery: "M4 4h7v7H4zM14 4h7v7h-7zM4 14h7v7H4zM14 14h7v7h-7z",
  speaker: "M3 5h12v14H3zM18 5h3v3h-3zM18 10.5h3v3h-3zM18 16h3v3h-3z",
  scene: "M4 5h16a1 1 0 0 1 1 1v12a1 1 0 0 1-1 1H4a1 1 0 0 1-1-1V6a1 1 0 0 1 1-1zM15 5v14M15 12h6",
  settings: "M4 7h8M17 7h3M4 17h3M12 17h8M14.5 4.5a2.5 2.5 0 1 0 .01 0M9.5 14.5a2.5 2.5 0 1 0 .01 0",
  leave: "M2.5 13c5.5-5 13.5-5 19 0l-2 3-4-1.5v-2.7c-2.3-.7-4.7-.7-7 0v2.7l-4 1.5z",
  expand: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
  shrink: "M9 4v5H4M20 9h-5V4M15 20v-5h5M4 15h5v5",
  volume: "M4 9.5h3.5L12 5.5v13l-4.5-4H4zM15.5 9c1.5 1.7 1.5 4.3 0 6M18 6.5c3 3 3 8 0 11",
  pin: "M8 3h8M9.5 3v6L6 14h12l-3.5-5V3M12 14v7",
  eye: "M2 12c5-9 15-9 20 0-5 9-15 9-20 0zM12 9a3 3 0 1 0 .01 0",
  star: "M12 3l2.7 5.8 6.3.8-4.6 4.4 1.2 6.3-5.6-3.1-5.6 3.1 1.2-6.3L3 9.6l6.3-.8z",
  key: "M8 11a4.5 4.5 0 1 0 .01 0M11.2 12.3L20 3.5M16.5 7l3 3",
  remove: "M12 3a9 9 0 1 0 .01 0M8 12h8",
  chat: "M5 4h14a2 2 0 0 1 2 2v9a2 2 0 0 1-2 2h-8l-5 4v-4H5a2 2 0 0 1-2-2V6a2 2 0 0 1 2-2z",
  question: "M12 3a9 9 0 1 0 .01 0M9.2 9.5c0-3.7 5.8-3.5 5.8 0 0 2-3 2-3 4.3M12 17v.1",
  poll: "M5 20v-8M12 20V4M19 20V9",
  captions: "M4 5h16a1 1 0 0 1 1 1v12a1 1 0 0 1-1 1H4a1 1 0 0 1-1-1V6a1 1 0 0 1 1-1zM10.5 10a2.5 2.5 0 1 0 0 4M17.5 10a2.5 2.5 0 1 0 0 4",
  globe: "M12 3a9 9 0 1 0 .01 0M3 12h18M12 3c-5 5-5 13 0 18M12 3c5 5 5 13 0 18",
  pen: "M4 20l1-4L16 5l3 3L8 19zM14 7l3 3",
  smile: "M12 3a9 9 0 1 0 .01 0M8 14c2 3 6 3 8 0M9 9.5v.5M15 9.5v.5",
  send: "M4 4l17 8-17 8 3-8zM7 12h6",
  up: "M6 14l6-6 6 6",
  bin: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  close: "M6 6l12 12M18 6L6 18",
  play: "M8 5l11 7-11 7z",
  pause: "M7 5h3v14H7zM14 5h3v14h-3z",
  rewind: "M11 7l-7 5 7 5zM19 7l-7 5 7 5z",
  forward: "M13 7l7 5-7 5zM5 7l7 5-7 5z",
  chapters: "M4 6h1M9 6h11M4 12h1M9 12h11M4 18h1M9 18h11",
  previous: "M15 5l-7 7 7 7",
  next: "M9 5l7 7-7 7",
};

/** @typedef {keyof typeof icons} Icon */

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [type]
 * @returns {T}
 */
export function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof (type ?? HTMLElement))) throw new Error(`the page has no such element: ${id}`);
  return /** @type {T} */ (found);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} [properties]
 * @param {...(Node | string)} children
 */
export function element(tag, properties, ...children) {
  const made = document.createElement(tag);
  Object.assign(made, properties).append(...children);
  return made;
}

/** @param {string} words */
export function checkbox(words) {
  const box = element("input", { type: "checkbox" });
  return { box, label: element("label", { className: "check" }, box, words) };
}

/** @param {Icon} name */
export function icon(name) {
  const namespace = "http://www.w3.org/2000/svg";
  const svg = document.createElementNS(namespace, "svg");
  svg.setAttribute("viewBox", "0 0 24 24");
  svg.setAttribute("class", "icon");
  svg.ariaHidden = "true";
  svg.appendChild(document.createElementNS(namespace, "path")).setAttribute("d", icons[name]);
  return svg;
}

/**
 * Gives a button its picture, and a name that says what pressing it does.
 * @param {HTMLElement} button
 * @param {Icon} name
 * @param {string} label
 * @param {"on" | "off" | ""} [look]
 */
export function dress(button, name, label, look = "") {
  if (button.dataset.icon !== name) button.replaceChildren(icon(name));
  button.dataset.icon = name;
  button.title = button.ariaLabel = label;
  for (const style of ["on", "off"]) button.classList.toggle(style, look === style);
}

/**
 * Leaves unchanged text alone, so that a screen reader does not repeat it.
 * @param {HTMLElement} node
 * @param {string} text
 */
export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/**
 * Moves as few children as it can, since a moved one loses the focus.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function setChildren(parent, children) {
  for (const child of [...parent.children]) if (!children.some((kept) => kept === child)) child.remove();
  children.forEach((child, index) => parent.children[index] === child || parent.insertBefore(child, parent.children[index] ?? null));
}

/** @param {"lobby" | "check" | "returning" | "room" | "farewell"} id */
export function showScreen(id) {
  for (const screen of ["loading", "lobby", "check", "returning", "room", "farewell"]) byId(screen).hidden = screen !== id;
}

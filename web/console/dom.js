// Text only ever enters the page as text nodes and attribute values.

import { isAimedAt } from "./aim.js";

/** @typedef {(tag: string, attributes?: Record<string, string | number | boolean>, ...children: (Node | string)[]) => Element} Builder */

/** @type {(namespace: string) => Builder} */
const builder = (namespace) => (tag, attributes = {}, ...children) => {
  const made = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.append(...children);
  return made;
};

export const html = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no such element: ${id}`);
  return found;
}

/** @param {string} id Of an input or a select. */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * Gives an element new children by changing the ones that it has, so that redrawing every second
 * disturbs no click, focus or tooltip. One with a `data-key` stays the same thing for as long as it is shown.
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function show(id, ...children) {
  patch(byId(id), html("div", {}, ...children));
}

/** @type {(parent: Element) => Map<string | number, ChildNode>} By key, or else by place. */
const childrenOf = (parent) => new Map([...parent.childNodes].map((node, index) => [(node instanceof Element && node.getAttribute("data-key")) || index, node]));

/** @type {(kept: Element, fresh: Element) => void} A list that is aimed at keeps its order, and the places of what has gone. */
function patch(kept, fresh) {
  const had = childrenOf(kept), wanted = childrenOf(fresh);
  const keys = isAimedAt(kept) ? [...new Set([...had.keys(), ...wanted.keys()])].slice(0, Math.max(had.size, 2 * wanted.size)) : [...wanted.keys()];
  const nodes = keys.flatMap((key) => renew(had.get(key), wanted.get(key)) ?? []);
  for (const node of had.values()) if (!nodes.includes(node)) node.remove();
  nodes.forEach((node, index) => {
    // A node that is moved loses the focus, so those before it make way.
    while (node.contains(document.activeElement) && kept.childNodes[index] !== node) kept.append(kept.childNodes[index] ?? "");
    if (kept.childNodes[index] !== node) kept.insertBefore(node, kept.childNodes[index] ?? null);
  });
}

/** @type {(old: ChildNode | undefined, node: ChildNode | undefined) => ChildNode | undefined} */
function renew(old, node) {
  if (old instanceof Element && !node) old.toggleAttribute(old instanceof HTMLOptionElement ? "disabled" : "data-gone", true);
  if (!(old instanceof Element && node instanceof Element && old.tagName === node.tagName)) return !node || old?.isEqualNode(node) ? old : node;
  for (const { name } of [...old.attributes]) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  patch(old, node);
  return old;
}

/**
 * Sets a select's options, and keeps its value if that is still among them.
 * @param {string} id
 * @param {[value: string, label: string][]} options
 */
export function showOptions(id, options, value = field(id).value) {
  show(id, ...options.map(([own, label]) => html("option", { value: own, "data-key": own }, label)));
  if (field(id).value !== value && options.some(([own]) => own === value)) field(id).value = value;
}

/** @param {...(string | [text: string, style: string])} cells */
export const row = (...cells) => html("tr", {}, ...cells.map((cell) => (typeof cell === "string" ? html("td", {}, cell) : html("td", { class: cell[1] }, cell[0]))));

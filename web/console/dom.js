// Text only ever enters the page as text nodes and attribute values.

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
 * disturbs no click, focus or tooltip.
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function show(id, ...children) {
  patch(byId(id), html("div", {}, ...children));
}

/** @type {(kept: Element, fresh: Element) => void} */
function patch(kept, fresh) {
  const wanted = [...fresh.childNodes];
  for (const surplus of [...kept.childNodes].slice(wanted.length)) surplus.remove();
  wanted.forEach((node, index) => {
    const old = kept.childNodes[index];
    if (!old) {
      kept.append(node);
    } else if (old instanceof Element && node instanceof Element && old.tagName === node.tagName) {
      for (const { name } of [...old.attributes]) if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      patch(old, node);
    } else if (!old.isEqualNode(node)) {
      old.replaceWith(node);
    }
  });
}

/**
 * Sets a select's options, and keeps its value if that is still among them.
 * @param {string} id
 * @param {[value: string, label: string][]} options
 */
export function showOptions(id, options, value = field(id).value) {
  show(id, ...options.map(([own, label]) => html("option", { value: own }, label)));
  if (field(id).value !== value && options.some(([own]) => own === value)) field(id).value = value;
}

/** @param {...(string | [text: string, style: string])} cells */
export const row = (...cells) => html("tr", {}, ...cells.map((cell) => (typeof cell === "string" ? html("td", {}, cell) : html("td", { class: cell[1] }, cell[0]))));

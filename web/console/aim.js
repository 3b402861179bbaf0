// Keeps what the pointer is on in its place, while the page around it is redrawn.

/** After so long, a pointer that rests on a list no longer aims at it. */
const aimMs = 10_000;
let pointedAt = -Infinity;
addEventListener("pointermove", () => (pointedAt = performance.now()));
addEventListener("input", () => (pointedAt = -Infinity));

const isAiming = () => performance.now() - pointedAt < aimMs;

/** `:is` lets a browser not know `:open`. @param {Element} list */
export const isAimedAt = (list) => list.matches(":is(select:open)") || (list.matches(":has(> [data-key]):hover") && isAiming());

/** An animation sets a style that no redraw takes away. @type {Map<Element, Animation>} */
const held = new Map();

/** Fixes the height of all that is above the item that is aimed at, and frees the rest. Call it before a redraw. */
export function holdAim() {
  const item = isAiming() ? [...document.querySelectorAll("[data-key]:hover")].at(-1) : undefined;
  const above = new Set();
  for (let node = item; node && node !== document.body; node = node.parentElement ?? undefined) {
    for (let other = node.previousElementSibling; other; other = other.previousElementSibling) {
      if (other.getBoundingClientRect().bottom <= node.getBoundingClientRect().top) above.add(other);
    }
  }
  for (const [node, animation] of held) {
    if (above.has(node)) continue;
    animation.cancel();
    held.delete(node);
  }
  for (const node of above) {
    if (!held.has(node)) held.set(node, node.animate({ height: `${node.getBoundingClientRect().height}px`, overflowY: "auto" }, { fill: "forwards" }));
  }
}

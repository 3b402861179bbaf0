// Others change a list while somebody aims at it. A click must do what they saw, or else nothing.

import { isSecond, rest } from "./clicks.js";
import { t } from "./language.js";

/** How long a person may take to notice a change, and how long after its last move a pointer is at work, in milliseconds. */
const noticeSpan = 1000;
const workSpan = 3000;

export const listChanged = t("The list changed as you clicked, so that click did nothing. Look again.");

/** @typedef {{button: HTMLElement, label: string, box: DOMRect}} Place */

/** A button whose words hold a count says what it does in `data-means`. @param {HTMLElement} part @returns {Place[]} */
const placesIn = (part) =>
  [...part.querySelectorAll("button:not([hidden], .vacant *)")].flatMap((button) =>
    button instanceof HTMLElement ? { button, label: button.dataset.means ?? button.ariaLabel ?? button.textContent ?? "", box: button.getBoundingClientRect() } : []);

/** Refuses a click on a spot of the page where another button, or another meaning, was a moment ago. */
export class Aim {
  #part;
  /** @type {Set<Place>} */
  #former = new Set();
  #workTimer = 0;
  /** Whether a pointer is at work there, so that rows should keep their places. */
  working = false;

  /**
   * @param {HTMLElement} part
   * @param {{refused: () => void, idle: () => void}} owner
   * @param {AbortSignal} signal
   */
  constructor(part, { refused, idle }, signal) {
    this.#part = part;
    const work = () => {
      this.working = true;
      clearTimeout(this.#workTimer);
      this.#workTimer = setTimeout(() => {
        this.working = false;
        if (!signal.aborted) idle();
      }, workSpan);
    };
    const filter = (/** @type {MouseEvent} */ event) => {
      if (!this.#misses(event)) return;
      event.preventDefault();
      event.stopPropagation();
      if (!isSecond(event)) refused();
    };
    for (const type of ["pointermove", "pointerdown"]) part.addEventListener(type, work, { signal });
    part.addEventListener("click", filter, { capture: true, signal });
    part.addEventListener("refused", refused, { signal });
  }

  /** Makes a change to the part, and notes what that has moved or renamed. @param {() => void} change */
  redraw(change) {
    const before = this.#part.hidden ? [] : placesIn(this.#part);
    change();
    const after = new Map(placesIn(this.#part).map((place) => [place.button, place]));
    for (const place of before) {
      const now = after.get(place.button);
      if (now && now.label !== place.label) rest(place.button, noticeSpan); // for keys too, which have no spot
      if (JSON.stringify(now) !== JSON.stringify(place)) this.#remember(place);
    }
  }

  /** Notes the buttons of a dialog that is about to uncover this part. @param {HTMLElement} cover */
  uncover(cover) {
    for (const place of placesIn(cover)) this.#remember(place);
  }

  /** @param {Place} place */
  #remember(place) {
    if (place.box.bottom < 0 || place.box.top > innerHeight) return;
    this.#former.add(place);
    setTimeout(() => this.#former.delete(place), noticeSpan);
  }

  /** @param {MouseEvent} event */
  #misses({ detail, target, clientX: x, clientY: y }) {
    const byPointer = detail > 0;
    return byPointer && [...this.#former].some(({ button, box }) => button !== target && x >= box.left && x <= box.right && y >= box.top && y <= box.bottom);
  }
}

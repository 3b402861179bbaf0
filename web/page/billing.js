// An event's title, logo and time, wherever the page shows them.

import { byId, element, setText } from "./dom.js";
import { locale, t } from "./language.js";

/** @import { EventDetails } from "../src/index.js" */

const hour = 3600;

/** In the reader's own time zone. @param {string | undefined} starts */
export const startWords = (starts) =>
  starts ? new Date(starts).toLocaleString(locale, { weekday: "long", day: "numeric", month: "long", hour: "numeric", minute: "2-digit", timeZoneName: "short" }) : "";

/**
 * Counts down through the last hour.
 * @param {string | undefined} starts
 * @param {number} now
 */
export function waitWords(starts, now) {
  const seconds = Math.ceil((Date.parse(starts ?? "") - now) / 1000);
  if (!(seconds >= -hour)) return t("Not live just now");
  if (seconds <= 0) return t("Starting soon");
  return seconds >= hour ? t("Not started yet") : t("Starting in {time}", { time: `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}` });
}

/**
 * A picture is shown only once it has loaded.
 * @param {string} id
 * @param {string} [url]
 */
export function showPicture(id, url = "") {
  if ((byId(id).getAttribute("src") ?? "") === url) return;
  /** @type {HTMLElement} */
  const picture = url ? element("img", { src: url, alt: "", onload: () => picture.removeAttribute("hidden") }) : element("span");
  byId(id).replaceWith(Object.assign(picture, { id, hidden: true }));
}

/**
 * @param {string} title
 * @param {EventDetails} event
 * @param {string} past What to say in place of the start, if the event has been live.
 */
export function drawHoldingSlide(title, { starts, message = "", logo, slide }, past) {
  showPicture("holding-logo", logo);
  showPicture("holding-slide", slide);
  setText(byId("holding-title"), title);
  setText(byId("holding-start"), past ? "" : startWords(starts));
  setText(byId("holding-message"), message);
  setText(byId("holding-wait"), past || waitWords(starts, Date.now()));
}

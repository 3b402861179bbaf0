// Saves a meeting's report. A plain link could not carry the token.

import { getReport } from "./api.js";
import { byId, field, html, show } from "./dom.js";

const keepMs = 60_000, doubleClickMs = 500;
let suggested = "";
let restsUntil = 0;

/** Fills in the meeting on view, unless the operator has typed another. It stays when that ends. @param {string} meeting */
export function suggestReport(meeting) {
  if (!meeting || meeting === suggested) return;
  if (field("reported").value === suggested) field("reported").value = meeting;
  suggested = meeting;
}

/** @type {(meeting: string, extension: string) => Promise<string>} */
async function save(meeting, extension) {
  /** @type {{lacks: string[]}} */
  const { lacks } = await (await getReport(meeting, "")).json();
  const href = URL.createObjectURL(await (await getReport(meeting, extension)).blob()), download = meeting + extension;
  /** @type {HTMLElement} */ (html("a", { href, download })).click();
  setTimeout(() => URL.revokeObjectURL(href), keepMs);
  return [`Saved ${download}.`, ...lacks].join(" ");
}

byId("report").onsubmit = async (event) => {
  event.preventDefault();
  if (event.timeStamp < restsUntil) return;
  restsUntil = Infinity;
  show("report-outcome", "Making the report…");
  const { value } = field("reported");
  const saved = save(value === suggested ? value : value.trim(), event.submitter?.dataset.extension ?? ".html");
  show("report-outcome", await saved.catch((/** @type {Error} */ error) => `No report: ${error.message}.`));
  restsUntil = event.timeStamp + doubleClickMs;
};

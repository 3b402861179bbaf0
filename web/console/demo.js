// What only `trunkline demo` has: faults on request, and the lab's audit. No relay serves these paths.

/** @import { Status } from "./api.js" */
import { byId, field, html, row, show, showOptions } from "./dom.js";
import { count, duration } from "./format.js";

/**
 * @typedef {{checked: number, violations: number}} Tally
 * @typedef {{seconds: number, events: {at_s: number, what: string}[] | null, promises: Record<string, Tally> | null}} Run
 */

const eventsShown = 3, refusalMs = 6000;
/** The same fault is not asked for again within the span of a double click or tap. */
const repeatMs = 500;
let last = { what: "", at: 0 };

const promises = {
  one_copy: "A packet crosses a trunk once",
  no_loops: "No packet loops",
  ordered_once: "Packets arrive once, in order",
  acks_survive: "Sessions survive a crash",
  resume_3s: "Video resumes within 3 s",
  keyframe_rate: "One keyframe request a second",
  base_last: "The base layer is shed last",
  explicit_refusal: "Every request is answered",
};

/** @type {(click: MouseEvent, fault: string, target: string) => Promise<void>} */
async function request({ detail, timeStamp }, fault, target) {
  const what = `${fault} ${target}`;
  if (detail > 1 || (what === last.what && timeStamp - last.at < repeatMs)) return;
  last = { what, at: timeStamp };
  const response = await fetch(`../demo/${fault}`, { method: "POST", body: new URLSearchParams({ target }) }).catch(() => undefined);
  show("fault-refusal", response?.ok ? "" : ((await response?.text()) ?? "The demo has stopped."));
  setTimeout(() => last.at === timeStamp && show("fault-refusal"), refusalMs);
}

export function startDemo() {
  for (const part of document.querySelectorAll(".demo")) part.removeAttribute("hidden");
  byId("kill").onclick = (click) => request(click, "kill", field("victim").value);
  byId("squeeze").onclick = (click) => request(click, "squeeze", field("squeezed").value);
}

/** @type {(words: string, tally?: Tally) => Element} */
function promiseRow(words, { checked, violations } = { checked: 0, violations: 0 }) {
  if (!checked && !violations) return row(words, "", ["not yet tried", "faint"]);
  return row(words, [count(checked), "faint"], violations ? [`broken ${count(violations)}×`, "bad"] : ["held", "good"]);
}

/** @param {Status} status */
export async function drawDemo(status) {
  showOptions("victim", status.relays.map(({ name }) => [name, name]));
  showOptions("squeezed", status.trunks.map(({ between }, index) => [String(index), between.join(" – ")]));
  /** @type {Run} */
  const run = await (await fetch("../demo/run.json")).json();
  show("promises", ...Object.entries(promises).map(([name, words]) => promiseRow(words, run.promises?.[name])));
  show("events", ...(run.events ?? []).slice(-eventsShown).reverse().map((event) => html("li", {},
    html("span", {}, event.what), html("span", { class: "faint" }, `${duration(Math.max(0, run.seconds - event.at_s))} ago`))));
}

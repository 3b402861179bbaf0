// One meeting: its sources, and why one attendee has the picture that they have.

/** @import { Connection, Slot, Source, Visit } from "./api.js" */
import { html, show } from "./dom.js";
import { percent, rate, seconds, sourceName, why, whyDetour } from "./format.js";

/** In seconds. A client that sends or gets a picture is heard more often. */
const longSilence = 3;

/** @param {string} text */
const note = (text) => html("p", { class: "faint" }, text);

/** @type {(sources: Source[], chosen: number) => void} Zero follows the floor. */
export function drawSources(sources, chosen) {
  if (!sources.length) return show("sources", note("Nobody is sending."));
  show("sources",
    html("button", { "data-key": 0, "data-source": 0, "aria-pressed": chosen === 0 }, "Whoever speaks"),
    ...sources.map((source) => html("button", {
      "data-key": source.id, "data-source": source.id, "aria-pressed": chosen === source.id, class: source.has_floor ? "speaking" : "",
      title: `${source.participant} on ${source.home}${source.has_floor ? ", speaking" : ""}`,
    }, sourceName(source) + (source.lost ? " (lost)" : ""))));
}

/** What has gone wrong so far, the latest first. @param {Visit[]} visits */
function drawHistory(visits) {
  const past = visits.flatMap(({ relays, troubles }) => [
    ...relays.filter(({ end }) => end === "unreported").map(({ relay, to }) => ({ at: to, text: `Lost ${relay || "their relay"}, and its record of earlier troubles.` })),
    ...troubles.map(({ kind, picture, reason, from, count, seconds: time }) => ({
      at: from,
      text: `${picture === "stage" ? "The stage" : "A tile"} ${kind === "freeze" ? "froze" : "was lowered"}${count > 1 ? ` ${count} times,` : ""} for ${seconds(time)}. ${why(reason)}.`,
    })),
  ]).sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  show("history", ...past.map(({ at, text }) => html("li", {}, html("time", { class: "faint", datetime: at }, new Date(at).toLocaleTimeString()), ` ${text}`)));
}

/** @param {Slot} slot */
function explain({ reason, asked, playing, path }) {
  if (!reason) return playing === asked ? "" : html("p", { class: "faint" }, `Waiting for a keyframe of ${asked}`);
  const shedder = reason === "trunk_congested" && path.find((hop) => hop.withheld.length);
  const cause = shedder ? `The trunk from ${shedder.from} to ${shedder.to} has no room` : why(reason);
  return html("p", { class: "warning" }, reason === "no_slot" ? cause : `Asked for ${asked}. ${cause}.`);
}

/** @type {(slot: Slot, relay: string, source: Source | undefined, office: string | undefined) => Element} */
function drawSlot(slot, relay, source, office) {
  const route = slot.path.map((hop) => `${hop.from} ${hop.trunk ? "⇒" : "→"} `).join("") + relay;
  return html("div", { class: "slot", "data-key": `${slot.source} ${slot.stage}` },
    html("button", { class: "link", "data-source": slot.source }, (source ? sourceName(source) : `Source ${slot.source}`) + (slot.stage ? ", on stage" : "")),
    html("span", { class: `layer ${(!slot.frozen && slot.playing) || "none"}` }, slot.playing ? (slot.frozen ? "frozen" : slot.playing) : "nothing"),
    html("p", { class: "faint" }, office ? `Through the office relay of ${office}` : slot.path.length || source?.home === relay ? route : "No path"),
    slot.path.some((hop) => hop.avoids) ? html("p", { class: "faint" }, whyDetour(slot.path.slice(-1))) : "",
    explain(slot));
}

/** The chosen person, as they were last connected. */
let last = { participant: "", name: "", at: "" };

/** @type {(participant: string, connections: Connection[], visits: Visit[], sources: Source[]) => void} */
export function drawAttendee(participant, connections, visits, sources) {
  if (participant && participant === last.participant && !connections.length) return show("attendee", note(`${last.name} is not connected, and was last seen here at ${last.at}.`));
  last = { participant: connections.length ? participant : "", name: connections[0]?.name || participant, at: new Date().toLocaleTimeString() };
  const officeOn = (/** @type {string} */ relay) => visits.map(({ relays }) => relays.at(-1)).find((stay) => stay?.relay === relay)?.office;
  drawHistory(visits);
  if (!participant) return show("attendee", note("Choose one to see what they get, by which path, and why."));
  if (!connections.length) return show("attendee", note(`${participant} is not connected.`));
  show("attendee", ...connections.map(({ name, role, relay, connected, silent_s: silent = 0, rate_bps: used, capacity_bps: limit, loss, slots, upload }) => html("div", { class: "connection" },
    html("p", {}, html("b", {}, name || participant), `, ${role}, on ${relay}`),
    silent >= longSilence && (upload || slots.some(({ playing }) => playing))
      ? html("p", { class: "bad" }, `Nothing has come from them for ${silent} s. They may get none of what is sent.`)
      : note(connected ? `Last mile: ${rate(used)}${limit ? ` of ${rate(limit)}` : ""}, ${percent(loss)} loss` : "Media is still connecting."),
    upload?.stalled ? html("p", { class: "warning" }, "Upload: nothing is arriving from their camera") : upload ? note(`Upload: ${percent(upload.loss)} loss`) : "",
    ...slots.map((slot) => drawSlot(slot, relay, sources.find((source) => source.id === slot.source), officeOn(relay))))));
}

// The totals, and the tables of trunks, offices, shared lines and relays.

/** @import { Line, Office, Relay, Status, Trunk } from "./api.js" */
import { byId, html, row, show } from "./dom.js";
import { byLayer, count, duration, percent, rate, streams, sum } from "./format.js";

/** @type {(text: string, style: "good" | "warning" | "bad" | "faint") => void} */
export function showVerdict(text, style) {
  byId("verdict").className = style;
  show("verdict", text);
}

/** @type {(relays: Relay[], of: "attendees" | "frozen") => number} */
const total = (relays, of) => sum(relays.map(({ health }) => health?.[of] ?? 0));

/** @param {Status} status */
function judge({ unreached, relays, trunks, lines = [], offices = [], failing_senders: senders = [], answered_by: asked }) {
  const mostNamed = 4;
  const unready = relays.filter((relay) => relay.health?.ready === false).map((relay) => relay.name);
  /** @param {string[]} names */
  const some = (names) => (names.length > mostNamed ? `${names.length} relays` : names.join(", "));
  const failing = senders.map(({ meeting, participant, name }) => (name || participant) + (meeting ? ` in ${meeting}` : "")), frozen = total(relays, "frozen");
  const faulty = relays.flatMap(({ name, health }) => (health?.fault ? [`${name} (${health.fault.kind})`] : []));
  if (unreached.length) showVerdict(`${asked} cannot reach ${some(unreached)}`, "bad");
  else if (trunks.some((trunk) => trunk.ways.length < 2)) showVerdict("A trunk has no gateway", "bad");
  else if (faulty.length) showVerdict(`Faulty: ${some(faulty)}`, "warning");
  else if (unready.length) showVerdict(`Not ready: ${some(unready)}`, "warning");
  else if (new Set(relays.map((relay) => relay.health?.layout)).size > 1) showVerdict("The relays' cluster files differ", "warning");
  else if (trunks.some((trunk) => trunk.ways.some((way) => streams(way.shed)))) showVerdict("A trunk is shedding layers", "warning");
  else if (trunks.some((trunk) => trunk.ways.some(({ avoided }) => avoided && avoided !== "cost"))) showVerdict("Trees go round a trunk", "warning");
  else if (failing.length) showVerdict(`The upload of ${failing.slice(0, mostNamed).join(", ")} is failing`, "warning");
  else if (lines.some((line) => line.lowered)) showVerdict("A shared line is too thin for its viewers", "warning");
  else if (offices.some((office) => office.shed)) showVerdict("An office's line is shedding layers", "warning");
  else if (frozen && 100 * frozen >= total(relays, "attendees")) showVerdict(`Pictures are frozen for ${count(frozen)} of ${count(total(relays, "attendees"))}`, "warning");
  else if (offices.some((office) => office.relays.length === 0)) showVerdict("An office has no relay running", "warning");
  else showVerdict(`All is well${frozen ? ` but for the frozen pictures of ${count(frozen)}` : ""}, says ${asked}`, "good");
}

/** @param {Trunk} trunk */
function trunkRows({ between, ways }) {
  return [between, between.toReversed()].map(([from, to]) => {
    const way = ways.find((candidate) => candidate.from === from), name = `${from} → ${to}`;
    if (!way) return row(name, ["none", "text bad"], ...Array(6).fill(""));
    return row(name, [way.gateway, "text"], rate(way.rate_bps), way.capacity_bps ? rate(way.capacity_bps) : "–", percent(way.loss),
      `${way.rtt_ms.toFixed(0)} ms`, count(streams(way.carried)), [byLayer(way.shed), streams(way.shed) ? "warning" : ""]);
  });
}

/** @param {Office} office */
function officeRow(office) {
  const relays = office.relays.map(({ name, load, parent, websocket, draining }) =>
    `${name} (${[`${percent(load)} CPU`, parent && `fed by ${parent}`, websocket && "over TCP", draining && "draining"].filter(Boolean).join(", ")})`);
  return row(office.name, relays.length ? [relays.join("; "), "text"] : ["none running", "text bad"], [office.meetings.join(", "), "text"], count(office.viewers),
    rate(office.rate_bps), office.capacity_bps ? rate(office.capacity_bps) : "", rate(office.saved_bps), [count(office.shed), office.shed ? "warning" : ""]);
}

/** @param {Line} line */
function lineRow(line) {
  return row(line.address, [line.meetings.join(", "), "text"], count(line.viewers), rate(line.rate_bps), rate(line.capacity_bps), rate(line.wanted_bps),
    count(line.lowered), [count(line.stopped), line.stopped ? "warning" : ""]);
}

/** @param {Relay} relay */
function relayRow({ name, region, health, member, stage = "active", voter }) {
  const origin = member ? "joined" : "listed";
  const standing = (stage === "active" ? origin : stage) + (voter ? ", voter" : "");
  if (!health) return row(name, [region, "text"], [standing, "text"], ["unreached", "text bad"], ...Array(5).fill(""));
  const state = health.trouble ?? (health.fault ? `${health.fault.kind}: ${health.fault.evidence}` : "ready");
  return row(name, [region, "text"], [standing, "text"], [state, `text ${state === "ready" ? "good" : "warning"}`],
    count(health.attendees), count(health.sending ?? health.senders), percent(health.load), duration(health.uptime_s), health.version);
}

/** Links to the consoles of a few other relays that were ready, each in another region if it can be. @param {Status | undefined} status */
export function offerOthers(status) {
  const mostOffered = 3;
  const others = (status?.relays ?? []).filter(({ name, url, health }) => name !== status?.answered_by && health?.ready && /^https?:/.test(url));
  const offered = new Set([...new Map(others.map((relay) => [relay.region, relay])).values(), ...others]);
  show("others", ...[...offered].slice(0, mostOffered).map(({ name, url }) => html("a", { href: `${url}/console/` }, `Open ${name}`)));
}

/** @param {Status} status */
export function drawCluster(status) {
  const ways = status.trunks.flatMap((trunk) => trunk.ways);
  judge(status);
  show("totals", ...Object.entries({
    "Attendees": count(total(status.relays, "attendees")),
    "Meetings": count(status.meetings.length),
    "Relays ready": `${status.relays.filter((relay) => relay.health?.ready).length} of ${status.relays.length}`,
    "On trunks": rate(sum(ways.map((way) => way.rate_bps))),
    "Streams shed": count(sum(ways.map((way) => streams(way.shed)))),
  }).map(([name, value]) => html("div", { class: "card" }, html("dt", {}, name), html("dd", {}, value))));
  show("trunks", ...status.trunks.flatMap(trunkRows));
  show("office-rows", ...(status.offices ?? []).map(officeRow));
  byId("offices").hidden = !status.offices;
  show("lines", ...(status.lines ?? []).map(lineRow));
  byId("shared-lines").hidden = !status.lines;
  show("relays", ...status.relays.map(relayRow));
}

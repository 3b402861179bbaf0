// Asks the API every second or few while the tab is visible, and draws what it says.

/** @import { Connection, Meeting, Status } from "./api.js" */
import { noteFigures } from "./age.js";
import { holdAim } from "./aim.js";
import { getMeeting, getParticipant, getRanking, getStatus, hasToken, keepToken, refreshSeconds, takeToken, Unauthorized, withToken } from "./api.js";
import { drawCluster, offerOthers, showVerdict } from "./cluster.js";
import { drawDemo, startDemo } from "./demo.js";
import { byId, field, show, showOptions } from "./dom.js";
import { drawElsewhere, seekElsewhere } from "./elsewhere.js";
import { count, sourceName } from "./format.js";
import { drawMap } from "./map.js";
import { drawAttendee, drawSources } from "./meeting.js";
import { suggestReport } from "./report.js";
import { drawRanking } from "./trouble.js";

const typingMs = 150, mostSearchBytes = 128;
const meetingKey = "trunkline-console-meeting";
const fewListed = 6, mostListed = 1000;
let listed = fewListed;
/** @type {Status | undefined} */
let lastStatus;

/** @type {{demo: boolean}} */
const { demo } = await (await fetch("site.json")).json();

/** What the operator is looking at. A source of zero is whoever has the floor. */
const chosen = { meeting: sessionStorage.getItem(meetingKey) ?? "", source: 0, participant: "" };
/** Whether the operator has chosen any of that. It then holds, since a meeting is unlisted while its clients change relay. */
let byOperator = false;
let timer = 0;
/** Counts refreshes, so that a slow one does not draw over a later one. */
let round = 0;
/** The last that was drawn. Any later one that fails says so, even if a click has begun another. */
let drawnRound = 0;

/** @type {(status: Status, meeting: Meeting, connections: Connection[]) => void} */
function drawTree(status, { sources, hops }, connections) {
  const source = sources.find(({ id }) => id === chosen.source) ?? sources.find((candidate) => candidate.has_floor) ?? sources[0];
  const slots = connections.flatMap((connection) => connection.slots).filter((slot) => slot.source === source?.id);
  show("map-title", source ? `How ${sourceName(source)} flows from ${source.home}` : "Regions and trunks");
  drawMap(status, {
    home: source?.home, hops: hops.filter((hop) => hop.source === source?.id),
    path: slots.length ? slots.flatMap((slot) => slot.path) : undefined,
  });
}

/** No name is longer than the API lets a search be. */
function searchText() {
  const text = field("search").value.trim();
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(mostSearchBytes)).read);
}

/** @param {() => boolean} current */
async function update(current) {
  const status = await getStatus();
  if (!status) throw new Error("this server has no API");
  const isChosen = (/** @type {{name: string}} */ { name }) => name === chosen.meeting;
  const holds = byOperator || status.meetings.some(isChosen) || (chosen.meeting && status.unreached.length > 0);
  if (!holds) chosen.meeting = status.meetings.toSorted((a, b) => b.clients - a.clients)[0]?.name ?? "";
  const meetings = !chosen.meeting || status.meetings.some(isChosen) ? status.meetings : [...status.meetings, { name: chosen.meeting, clients: 0 }];
  const find = searchText();
  const [meeting = { sources: [], hops: [] }, ranking, person, elsewhere] = await Promise.all([
    chosen.meeting ? getMeeting(chosen.meeting) : undefined,
    chosen.meeting ? getRanking(chosen.meeting, find, listed) : undefined,
    chosen.participant ? getParticipant(chosen.meeting, chosen.participant) : undefined,
    seekElsewhere(find, chosen.meeting),
  ]);
  if (!current()) return;
  const connections = person?.connections ?? [];
  lastStatus = status;
  holdAim();
  showSignedIn(true);
  drawCluster(status);
  drawTree(status, meeting, connections);
  const failing = new Set(status.failing_senders?.map((sender) => sender.meeting));
  showOptions("meeting", meetings.map(({ name, clients }) => [name, `${name} (${count(clients)}${failing.has(name) ? ", an upload fails" : ""})`]), chosen.meeting);
  suggestReport(chosen.meeting);
  drawSources(meeting.sources, chosen.source);
  show("places-title", chosen.meeting ? `Trouble in ${chosen.meeting}` : "Trouble");
  drawRanking(ranking, chosen.participant, listed < mostListed);
  drawElsewhere(elsewhere, ranking);
  drawAttendee(chosen.participant, connections, person?.visits ?? [], meeting.sources);
  if (demo) await drawDemo(status);
}

/** @param {boolean} signedIn */
function showSignedIn(signedIn) {
  drawnRound = round;
  noteFigures(signedIn);
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = !signedIn || demo;
  byId("cluster").hidden = !signedIn;
  byId("cluster").classList.remove("stale");
  show("others");
}

/** @param {string} why */
function signOut(why) {
  round++;
  clearTimeout(timer);
  keepToken("");
  showSignedIn(false);
  for (const { id } of byId("cluster").querySelectorAll("[id]:is(h2, p, dl, ul, svg, tbody, select, div)")) show(id);
  field("search").value = "";
  showVerdict("Signed out", "faint");
  show("refusal", why);
}

function refresh(afterMs = 0) {
  const own = ++round, current = () => own === round;
  clearTimeout(timer);
  timer = setTimeout(async () => {
    try {
      if (!document.hidden) await update(current);
    } catch (error) {
      if (own < drawnRound) return;
      if (error instanceof Unauthorized) return signOut(`Refused: ${error.message}.`);
      byId("cluster").classList.add("stale");
      showVerdict(demo ? "Waiting for the demo's relays" : "This relay does not answer. Any other has the same console.", "bad");
      if (!demo) offerOthers(lastStatus);
    }
    if (current()) refresh(1000 * refreshSeconds());
  }, afterMs);
}

/** @param {string} meeting */
function choose(meeting) {
  Object.assign(chosen, { meeting, source: 0, participant: "" });
  sessionStorage.setItem(meetingKey, meeting);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  keepToken(field("token").value.trim());
  field("token").value = "";
  refresh();
};
byId("others").onclick = (event) => {
  if (!(event.target instanceof HTMLAnchorElement)) return;
  event.preventDefault();
  location.assign(withToken(event.target.href)); // a copy of the link has none
};
byId("sign-out").onclick = () => signOut("");
byId("search").oninput = () => {
  listed = fewListed;
  refresh(typingMs);
};
byId("more").onclick = () => {
  listed = Math.min(mostListed, 4 * listed);
  refresh();
};
byId("meeting").onchange = () => {
  choose(field("meeting").value);
  byOperator = true;
  refresh();
};
byId("cluster").onclick = ({ target }) => {
  const { meeting, source, participant, find } = target instanceof HTMLElement ? target.dataset : /** @type {DOMStringMap} */ ({});
  if (meeting) choose(meeting);
  if (source) chosen.source = Number(source);
  if (participant) chosen.participant = participant === chosen.participant ? "" : participant;
  if (find) {
    field("search").value = find;
    byId("search").scrollIntoView({ block: "nearest" });
  }
  if (!source && !participant && !find) return;
  byOperator = true;
  refresh();
};

document.addEventListener("visibilitychange", () => (demo || hasToken()) && refresh());

takeToken();
if (demo) startDemo();
if (demo || hasToken()) refresh();
else signOut("");

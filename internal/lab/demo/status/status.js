// Draws the run's status, and fetches it again every half second. All text goes in as text.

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

const byId = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en");

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS(byId("map").namespaceURI, tag), attributes, children);
const row = (kind, ...cells) => html("tr", { class: kind }, ...cells.map((cell) => html("td", {}, cell)));

function drawRegion(name, { x, y }, relays, speakerHome) {
  const step = 76, width = relays.length * step + 12;
  const shapes = relays.flatMap((relay, i) => {
    const cx = x + (i - (relays.length - 1) / 2) * step;
    return [
      svg("circle", { class: `relay ${relay.state}`, cx, cy: y + 2, r: 20 }),
      svg("text", { class: "count", x: cx, y: y + 2 }, relay.state === "running" ? relay.attendees : "×"),
      svg("text", { class: "label", x: cx, y: y + 42 }, relay.name),
      relay.name === speakerHome ? svg("circle", { class: "speaker", cx, cy: y + 2, r: 25 }) : "",
    ];
  });
  return svg("g", {},
    svg("rect", { class: "region", x: x - width / 2, y: y - 58, width, height: 116, rx: 12 }),
    svg("text", { x, y: y - 40 }, name), ...shapes);
}

function drawTrunk(there, back, places) {
  const from = places.get(there.from), to = places.get(there.to);
  const mbps = there.last_second_mbps + back.last_second_mbps;
  return svg("g", {},
    svg("line", { class: "trunk", x1: from.x, y1: from.y, x2: to.x, y2: to.y, "stroke-width": 1 + 2 * Math.sqrt(mbps) }),
    svg("text", { class: "rate", x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 }, `${mbps.toFixed(1)} Mbps`));
}

function drawMap(relays, ways, speakerHome) {
  const regions = [...Map.groupBy(relays, (relay) => relay.region)];
  const places = new Map(regions.map(([name], i) => {
    const angle = (2 * Math.PI * i) / regions.length;
    return [name, { x: 360 + 280 * Math.sin(angle), y: 265 - 195 * Math.cos(angle) }];
  }));
  byId("map").replaceChildren(
    ...ways.flatMap((way, i) => (i % 2 ? [] : [drawTrunk(way, ways[i + 1], places)])),
    ...regions.map(([name, members]) => drawRegion(name, places.get(name), members, speakerHome)));
}

function promiseRow(words, { checked = 0, violations = 0 } = {}) {
  if (violations > 0) return row("broken", words, count(checked), `broken ${count(violations)}×`);
  return checked > 0 ? row("held", words, count(checked), "held") : row("waiting", words, "0", "not yet tried");
}

function draw(status) {
  const relays = status.relays ?? [], ways = status.trunks ?? [], events = status.events ?? [];
  byId("phase").textContent = `${status.phase}, ${Math.floor(status.seconds)} s`;
  byId("totals").replaceChildren(...Object.entries({
    "Attendees": count(status.attendees),
    "Relays up": `${relays.filter((relay) => relay.state === "running").length} of ${relays.length}`,
    "Delivered": `${status.delivered_mbps.toFixed(0)} Mbps`,
    "On trunks": `${ways.reduce((sum, way) => sum + way.last_second_mbps, 0).toFixed(1)} Mbps`,
    "Relay CPU": `${status.relay_cpu_cores.toFixed(2)} cores`,
  }).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
  drawMap(relays, ways, status.speaker_home);
  byId("promises").replaceChildren(...Object.entries(promises).map(([name, words]) => promiseRow(words, status.promises?.[name])));
  byId("trunks").replaceChildren(...ways.map((way) => row("", `${way.from} → ${way.to}`, way.sender || "–",
    way.last_second_mbps.toFixed(1), count(way.packets), count(way.lost), count(way.copies))));
  const recent = events.slice(-7).reverse().map((event) => row("", event.what, `${event.at_s.toFixed(1)} s`));
  byId("events").replaceChildren(...(recent.length ? recent : [row("waiting", "None yet")]));
}

async function refresh() {
  const status = await fetch("now.json").then((response) => response.json()).catch(() => null);
  if (status) draw(status);
  else byId("phase").textContent = "the demo has stopped";
  setTimeout(refresh, 500);
}

refresh();

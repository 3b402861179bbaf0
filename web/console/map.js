// The map: regions on an ellipse, each a ring of its relays, so that no arrow passes through a relay
// of its own region.

/** @import { Hop, Relay, Status, Trunk } from "./api.js" */
import { byId, show, svg } from "./dom.js";
import { count, percent, rate, streams, sum, whyDetour } from "./format.js";

/**
 * @typedef {{x: number, y: number}} Point
 * @typedef {Point & {radius: number, relays: Relay[]}} Region
 * @typedef {object} Tree
 * @property {string} [home]
 * @property {Hop[]} hops
 * @property {Hop[]} [path] Stands out from the other hops.
 */

const relayRadius = 19;
const relayGap = 84;
const regionMargin = 52;
/** Leaves room for a trunk's tag between two regions. */
const regionGap = 110;
const widening = 1.6;
/** A phone has no width to spare. */
const narrow = matchMedia("(max-width: 700px)");
const fontSize = 13;
/** The width at which the map is drawn at its natural size. */
const usualWidth = 860;
const usualTag = { width: 128, height: 38 };

/** @type {(corners: number, side: number) => number} */
const ringRadius = (corners, side) => (corners < 2 ? 0 : side / 2 / Math.sin(Math.PI / corners));

/** @type {(centre: Point, radius: number, index: number, corners: number, stretch?: number) => Point} */
function onRing(centre, radius, index, corners, stretch = 1) {
  const angle = (2 * Math.PI * (index - (corners % 2 ? 0 : 0.5))) / corners;
  return { x: centre.x + stretch * radius * Math.sin(angle), y: centre.y - radius * Math.cos(angle) };
}

/** @type {(from: Point, to: Point, distance: number) => Point} */
function towards(from, to, distance) {
  const share = distance / Math.hypot(to.x - from.x, to.y - from.y);
  return { x: from.x + share * (to.x - from.x), y: from.y + share * (to.y - from.y) };
}

/** @param {Relay[]} all */
function arrange(all) {
  const names = [...new Set(all.map((relay) => relay.region))];
  const members = names.map((name) => all.filter((relay) => relay.region === name));
  const widest = ringRadius(Math.max(...members.map((relays) => relays.length)), relayGap) + regionMargin;
  /** @type {Map<string, Region>} */
  const regions = new Map();
  /** @type {Map<string, Point>} */
  const places = new Map();
  members.forEach((relays, index) => {
    const centre = onRing({ x: 0, y: 0 }, ringRadius(names.length, 2 * widest + regionGap), index, names.length, narrow.matches ? 1 : widening);
    const ring = ringRadius(relays.length, relayGap);
    regions.set(names[index] ?? "", { ...centre, radius: ring + regionMargin, relays });
    relays.forEach((relay, place) => places.set(relay.name, onRing(centre, ring, place, relays.length)));
  });
  return { regions, places };
}

/** @param {Region[]} regions */
function frame(regions) {
  const title = 36, natural = narrow.matches ? usualWidth / 2 : usualWidth;
  /** @type {(axis: "x" | "y", side: number) => number} */
  const edge = (axis, side) => side * Math.max(...regions.map((region) => side * region[axis] + region.radius + title));
  const width = Math.max(edge("x", 1) - edge("x", -1), natural);
  const box = [(edge("x", -1) + edge("x", 1) - width) / 2, edge("y", -1), width, edge("y", 1) - edge("y", -1)].join(" ");
  // A large map is shrunk to fit, so its text grows as far as there is room.
  return { box, zoom: Math.min(1.5, Math.sqrt(width / natural)) };
}

/** @type {(trunk: Trunk, from: Point, to: Point, zoom: number) => {line: Element, label: Element}} */
function drawTrunk({ ways }, from, to, zoom) {
  const tag = { width: zoom * usualTag.width, height: zoom * usualTag.height };
  const load = sum(ways.map((way) => way.rate_bps)), shed = sum(ways.map((way) => streams(way.shed)));
  let style = "", detail = `${percent(Math.max(0, ...ways.map((way) => way.loss)))} loss`;
  if (ways.length < 2) [style, detail] = ["bad", "no gateway"];
  else if (shed > 0) [style, detail] = ["warning", `${shed} shed, ${detail}`];
  else if (ways.some(({ avoided }) => avoided && avoided !== "cost")) [style, detail] = ["warning", `avoided, ${detail}`];
  // Trunks through the middle of the map would all have their tags there.
  const share = Math.hypot(from.x + to.x, from.y + to.y) < 1 && Math.abs(from.y - to.y) > 1 ? 0.36 : 0.5;
  const at = { x: from.x + share * (to.x - from.x), y: from.y + share * (to.y - from.y) };
  return {
    line: svg("line", { class: `trunk ${style}`, x1: from.x, y1: from.y, x2: to.x, y2: to.y, "stroke-width": 3 + 3 * Math.log2(1 + load / 1e6) }),
    label: svg("g", { class: `tag ${style}` },
      svg("rect", { x: at.x - tag.width / 2, y: at.y - tag.height / 2, ...tag, rx: 8 }),
      svg("text", { x: at.x, y: at.y - 8 * zoom }, rate(load)),
      svg("text", { x: at.x, y: at.y + 8 * zoom }, detail)),
  };
}

/** @type {(relay: Relay, at: Point, centre: Point, isHome: boolean, zoom: number) => Element} */
function drawRelay({ name, region, health }, { x, y }, centre, isHome, zoom) {
  const longest = Math.floor(13 / zoom);
  const label = zoom > 1.2 || name.length > longest ? name.replace(`${region}-`, "#") : name;
  return svg("g", { class: `relay ${health ? (health.ready ? "good" : "warning") : "bad"}` },
    svg("title", {}, `${name}: ${health ? (health.trouble ?? "ready") : "unreached"}`),
    svg("circle", { cx: x, cy: y, r: relayRadius }),
    svg("text", { class: "count", x, y, "font-size": health && health.attendees > 99 ? fontSize : zoom * fontSize }, health ? count(health.attendees) : "×"),
    svg("text", { class: "name", x, y: y + (y < centre.y - 1 ? -1 : 1) * (relayRadius + 14) }, label.length > longest ? `…${label.slice(1 - longest)}` : label),
    isHome ? svg("circle", { class: "home", cx: x, cy: y, r: relayRadius + 5 }) : "");
}

/**
 * Returns the control point of the flattest curve that touches no other relay, and so cannot seem to pass through one.
 * @type {(from: Point, to: Point, relays: Point[]) => Point}
 */
function bend(from, to, relays) {
  const samples = 48, clearance = relayRadius + 6, step = 16, tries = 24;
  const others = relays.filter((relay) => relay !== from && relay !== to), length = Math.hypot(to.x - from.x, to.y - from.y);
  const controls = Array.from({ length: tries }, (_, index) => {
    const sideways = ((index % 2 ? 1 : -1) * step * Math.ceil(index / 2)) / length;
    return { x: (from.x + to.x) / 2 + sideways * (to.y - from.y), y: (from.y + to.y) / 2 - sideways * (to.x - from.x) };
  });
  /** @type {(control: Point, t: number, axis: "x" | "y") => number} */
  const along = (control, t, axis) => (1 - t) ** 2 * from[axis] + 2 * t * (1 - t) * control[axis] + t ** 2 * to[axis];
  /** @param {Point} control */
  const isClear = (control) => Array.from({ length: samples }, (_, index) => index / samples).every((t) => {
    const x = along(control, t, "x"), y = along(control, t, "y");
    return others.every((relay) => Math.hypot(relay.x - x, relay.y - y) > clearance);
  });
  return controls.find(isClear) ?? towards(from, to, length / 2);
}

/** @type {(hop: Hop, from: Point, control: Point, to: Point, aside: boolean) => Element} */
function drawHop(hop, from, control, to, aside) {
  const start = towards(from, control, relayRadius + 2), tip = towards(to, control, relayRadius + 2), end = towards(tip, control, 10);
  const degrees = (Math.atan2(to.y - control.y, to.x - control.x) * 180) / Math.PI;
  return svg("g", { class: `hop ${hop.layers.at(-1) ?? "none"} ${hop.withheld.length ? "shed" : ""} ${aside ? "aside" : ""}` },
    svg("title", {}, `${hop.from} → ${hop.to}: ${hop.layers.join(", ") || "nothing"}${hop.withheld.length ? `; shed: ${hop.withheld.join(", ")}` : ""}`),
    svg("path", { class: "shaft", d: `M${start.x} ${start.y}Q${control.x} ${control.y} ${end.x} ${end.y}` }),
    svg("path", { d: "M0 0l-12-6v12z", transform: `translate(${tip.x} ${tip.y}) rotate(${degrees})` }));
}

/** @type {(status: Status, tree: Tree) => void} */
export function drawMap(status, { home, hops, path }) {
  const { regions, places } = arrange(status.relays);
  const { box, zoom } = frame([...regions.values()]);
  const trunks = status.trunks.flatMap((trunk) => {
    const [from, to] = trunk.between.map((name) => regions.get(name));
    return from && to ? [drawTrunk(trunk, from, to, zoom)] : [];
  });
  const arrows = hops.flatMap((hop) => {
    const from = places.get(hop.from), to = places.get(hop.to);
    const aside = path?.every((step) => step.to !== hop.to) ?? false;
    return from && to ? [drawHop(hop, from, bend(from, to, hop.trunk ? [...places.values()] : []), to, aside)] : [];
  });
  show("map-why", whyDetour(hops));
  byId("map").setAttribute("viewBox", box);
  byId("map").setAttribute("font-size", String(zoom * fontSize));
  show("map",
    svg("g", {}, ...trunks.map((trunk) => trunk.line)),
    svg("g", {}, ...[...regions].flatMap(([name, { x, y, radius }]) => [
      svg("circle", { class: "region", cx: x, cy: y, r: radius }),
      svg("text", { class: "title", x, y: y + (y > 1 ? 1 : -1) * (radius + 15) }, name),
    ])),
    svg("g", {}, ...arrows),
    svg("g", {}, ...trunks.map((trunk) => trunk.label)),
    svg("g", {}, ...[...regions.values()].flatMap((region) =>
      region.relays.map((relay) => drawRelay(relay, places.get(relay.name) ?? region, region, relay.name === home, zoom)))));
}

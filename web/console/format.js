/** @import { Avoided, Hop, PerLayer, Source } from "./api.js" */

/** @param {number} number */
export const count = (number) => number.toLocaleString("en");

/** @param {number} bps */
export const rate = (bps) => (bps >= 1e9 ? `${(bps / 1e9).toFixed(2)} Gbps` : `${(bps / 1e6).toFixed(1)} Mbps`);

/** @param {number} share */
export const percent = (share) => `${(100 * share).toFixed(1)}%`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** @param {PerLayer} counts */
export const streams = (counts) => counts.low + counts.medium + counts.high;

/** @param {PerLayer} counts */
export const byLayer = (counts) => Object.entries(counts).filter(([, number]) => number > 0).map(([layer, number]) => `${number} ${layer}`).join(", ") || "–";

/** @param {Avoided} avoided */
const whyAvoided = ({ from, to, cause }) => ({
  no_room: `${from} → ${to} has no room for it`,
  loss: `${from} → ${to} loses too many packets`,
  unsteady: `${from} → ${to} has lately failed, or one of its gateways is in trouble`,
  cost: `the cluster file gives ${from} → ${to} a cost`,
  no_transit: `${to} refuses transit`,
})[cause];

/**
 * Says why some hops are not on the shortest way. It is empty if all are.
 * @param {Hop[]} hops
 */
export function whyDetour(hops) {
  const causes = new Set(hops.flatMap(({ avoids }) => (avoids ? [whyAvoided(avoids)] : [])));
  return causes.size ? `It takes a longer way, because ${[...causes].join(", and ")}.` : "";
}

/** @param {Source} source */
export const sourceName = (source) => (source.name || source.participant) + (source.kind === "camera" ? "" : ` (${source.kind})`);

/** @type {Record<string, string>} */
const reasons = {
  trunk_congested: "A trunk on the way has no room",
  last_mile_congested: "Their own connection has no room",
  last_mile_loss: "Their own connection loses too much, so they cannot decode it",
  last_mile_silent: "Their own connection is down",
  overloaded: "Their relay is short of CPU",
  layer_not_sent: "The sender does not send that layer",
  source_unknown: "The source has ended, or never was",
  source_unreachable: "There is no path to the sender",
  source_stalled: "No media is arriving from the sender",
  source_still: "The screen is still, so its last picture stands",
  source_unconfirmed: "The picture is still, and a later one may have been lost",
  no_slot: "The client has no free slot",
  codec_unsupported: "The client cannot decode the sender's codec",
  media_blocked: "Their firewall lets no media through",
  connecting: "Their media was slow to connect",
  reconnecting: "They were reconnecting",
};

/** @param {string} reason */
export const why = (reason) => reasons[reason] ?? reason;

/** @param {number} time */
export const seconds = (time) => (time < 10 ? `${Math.max(0.1, time).toFixed(1)} s` : duration(time));

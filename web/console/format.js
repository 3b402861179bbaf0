/** @import { PerLayer, Source } from "./api.js" */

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

/** @param {Source} source */
export const sourceName = (source) => (source.name || source.participant) + (source.kind === "camera" ? "" : ` (${source.kind})`);

// The parts of the admin API that the console reads. /api/v1/openapi.yaml describes them.

/**
 * @typedef {"low" | "medium" | "high"} Layer
 * @typedef {Record<Layer, number>} PerLayer
 * @typedef {{ready: boolean, trouble?: string, fault?: {kind: string, evidence: string}, version: string, layout: string, uptime_s: number, attendees: number, senders: number, sending?: number, frozen?: number, load: number}} Health
 * @typedef {{name: string, region: string, url: string, member?: number, stage?: string, voter?: boolean, health?: Health}} Relay
 * @typedef {"no_room" | "loss" | "unsteady" | "cost" | "no_transit"} Cause
 * @typedef {{from: string, to: string, gateway: string, rate_bps: number, capacity_bps?: number, loss: number, rtt_ms: number, carried: PerLayer, shed: PerLayer, avoided?: Cause}} Way
 * @typedef {{between: [string, string], ways: Way[]}} Trunk
 * @typedef {{address: string, viewers: number, lowered: number, stopped: number, rate_bps: number, capacity_bps: number, wanted_bps: number, meetings: string[]}} Line
 * @typedef {{name: string, load: number, parent?: string, websocket?: boolean, draining?: boolean}} OfficeRelay
 * @typedef {{name: string, viewers: number, rate_bps: number, saved_bps: number, capacity_bps: number, shed: number, meetings: string[], relays: OfficeRelay[]}} Office
 * @typedef {{answered_by: string, unreached: string[], relays: Relay[], trunks: Trunk[], lines?: Line[], offices?: Office[], meetings: {name: string, clients: number}[], failing_senders?: {meeting?: string, participant: string, name?: string}[]}} Status
 * @typedef {{id: number, kind: string, participant: string, name?: string, home: string, has_floor: boolean, lost: boolean}} Source
 * @typedef {{from: string, to: string, cause: Cause}} Avoided
 * @typedef {{source: number, from: string, to: string, trunk: boolean, layers: Layer[], withheld: Layer[], avoids?: Avoided}} Hop
 * @typedef {{sources: Source[], hops: Hop[]}} Meeting
 * @typedef {{participant: string, name?: string, role: string, relay: string}} Attendee
 * @typedef {{kind: "freeze" | "downgrade", reason: string, seconds: number}} Trouble
 * @typedef {{frozen_s: number, downgraded_s: number, relays_lost?: number, causes?: Trouble[]}} Sum
 * @typedef {Sum & {name: string, people: number, troubled: number, frozen_now?: number, downgraded_now?: number}} Group
 * @typedef {Sum & Attendee & {region: string, office?: string, now?: Trouble, meeting?: string, lost_at?: string}} Person
 * @typedef {{unreached: string[], regions: Group[], offices: Group[], people: Person[], more: boolean}} Ranking
 * @typedef {{relays: {relay: string, office?: string, to: string, end: string}[], troubles: (Trouble & {picture: string, from: string, count: number})[]}} Visit
 * @typedef {{source: number, stage: boolean, asked: Layer, playing?: Layer, frozen?: boolean, reason?: string, path: Hop[]}} Slot
 * @typedef {Attendee & {connected: boolean, silent_s?: number, rate_bps: number, capacity_bps?: number, loss: number, slots: Slot[], upload?: {loss: number, stalled: boolean}}} Connection
 */

const tokenKey = "trunkline-admin-token";
/** Beyond the time that a relay waits for the others. */
const patienceMs = 4000;
const reportPatienceMs = 60_000;

/** The relay does not accept the token. */
export class Unauthorized extends Error {}

/** @param {string} token Empty to forget it. */
export const keepToken = (token) => sessionStorage.setItem(tokenKey, token);
/** Gives a console's address the token, in the part that no server is sent. @param {string} url */
export const withToken = (url) => `${url}#${new URLSearchParams({ token: sessionStorage.getItem(tokenKey) ?? "" })}`;

/** Keeps such a token, and takes it out of the address. */
export function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given === null) return;
  keepToken(given);
  history.replaceState(null, "", location.pathname);
}

export const hasToken = () => Boolean(sessionStorage.getItem(tokenKey));

/** Each request goes on to every relay. So a large cluster is asked less often, and its tabs share the replies. */
const relaysPerSecond = 100;
let maxAge = 0;
export const refreshSeconds = () => Math.max(1, maxAge);

/** @type {(path: string, withinMs: number) => Promise<Response>} */
const ask = (path, withinMs) => fetch(`../api/v1/${path}`, {
  headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(tokenKey) ?? "")}`, "Cache-Control": `max-age=${maxAge}` },
  signal: AbortSignal.timeout(withinMs),
});

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T | undefined>} Nothing for what was not found.
 */
async function get(path) {
  const response = await ask(path, patienceMs);
  if (response.status === 401) throw new Unauthorized((await response.json()).error);
  if (response.status === 404 || response.status === 400) return undefined;
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

/** Names go in the query, since a browser folds `..` out of a path. @param {Record<string, string>} values */
const query = (values) => new URLSearchParams(values).toString();

/** @type {() => Promise<Status | undefined>} */
export async function getStatus() {
  const status = /** @type {Status | undefined} */ (await get("status"));
  maxAge = Math.floor((status?.relays.length ?? 0) / relaysPerSecond);
  return status;
}

/** @type {(meeting: string) => Promise<Meeting | undefined>} */
export const getMeeting = (meeting) => get(`meetings/-?${query({ meeting })}`);

/** @type {(meeting: string, find: string, limit: number) => Promise<Ranking | undefined>} */
export const getRanking = (meeting, find, limit) => get(`meetings/-/trouble?${query({ meeting, find, limit: String(limit) })}`);

/** @type {(except: string, find: string, limit: number) => Promise<Ranking | undefined>} */
export const searchElsewhere = (except, find, limit) => get(`people?${query({ except, find, limit: String(limit) })}`);

/** @type {(meeting: string, participant: string) => Promise<{connections: Connection[], visits?: Visit[]} | undefined>} */
export const getParticipant = (meeting, participant) => get(`meetings/-/attendees/-?${query({ meeting, participant })}`);

/** @type {(meeting: string, extension: string) => Promise<Response>} */
export async function getReport(meeting, extension) {
  const response = await ask(`meetings/-/report${extension}?${query({ meeting })}`, reportPatienceMs).catch(() => {
    throw new Error("this relay does not answer");
  });
  if (!response.ok) throw new Error((await response.json().catch(() => ({ error: response.statusText }))).error);
  return response;
}

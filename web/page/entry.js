// How this page gets a person into a meeting: with the token of an invitation link, or one that the demo hands out.

import { sleep } from "../src/async.js";
import { checkToken, MeetingError } from "../src/index.js";
import { isInvitation, tokenIn } from "./links.js";
import { forget, memory, remember } from "./memory.js";
import { bars, isRemoval } from "./words.js";

/**
 * What the page's server says of itself.
 * @typedef {object} Site
 * @property {string[]} [relays] The addresses of all its cluster's relays.
 * @property {{rooms: {name: string, title: string, watch_only?: boolean, language?: string}[], status: string}} [demo]
 */

/** @typedef {{relays: string[], token: string, backstageMark?: number}} Entry */

/** How long the page waits for its server's description, and between two questions of how somebody stands, in milliseconds. */
const sitePatience = 3000;
export const askEvery = 5000;

/** The relay that has served this page, under whatever folder a proxy has put it. */
const ownRelay = new URL(".", location.href).href;

/** Where to ask, best first. The page outlives its own relay. */
export let knownRelays = [...new Set([ownRelay, ...memory.relays])];

/** @param {string[]} addresses They go before those that were learnt earlier. */
export function learnRelays(addresses) {
  knownRelays = [...new Set([ownRelay, ...addresses, ...knownRelays])];
  remember({ relays: knownRelays });
}

/** Some relays' base URLs. @param {string[]} relays */
export const overHTTP = (relays) => [...new Set(relays.map((relay) => relay.replace(/^ws/, "http").replace(/\/(v1\/signal)?$/, "")))];

/** Those of the known relays, the page's own first. */
export const relaysByHTTP = () => overHTTP(knownRelays);

/** An invitation works without it, since a relay names the others. @returns {Promise<Site>} */
export const fetchSite = () => fetch("site.json", { signal: AbortSignal.timeout(sitePatience) }).then((response) => response.json()).catch(() => ({}));

/** How long the page's own relay has to check a token before all are asked, in milliseconds. */
const ownPatience = 1000;

/**
 * As `checkToken`. It first asks on the connection that brought the page, which takes one round trip in place of four.
 * @param {string} token
 * @returns {ReturnType<typeof checkToken>}
 */
export async function checkInvitation(token) {
  const asked = fetch("v1/standing", { method: "POST", body: token, signal: AbortSignal.timeout(ownPatience) });
  const { role, muted = [], backstage, event, recording, over, reason, detail } = await asked.then((response) => response.json()).catch(() => ({}));
  if (role) return { role, muted, backstage, event, recording, over, relays: [] };
  const refusal = new MeetingError(reason, detail);
  if (bars(refusal)) throw refusal;
  return checkToken(knownRelays, token);
}

/**
 * Takes in the invitation of the page's address, if it has one. It leaves the address bar, where a
 * shared screen would show it, unless the tab cannot remember it. A bad one does not replace a good one.
 * @returns {Promise<"same" | "taken" | "refused">}
 */
export async function takeInvitation() {
  if (!isInvitation(location.hash)) return "same";
  const token = tokenIn(location.hash);
  const isBad = (/** @type {string} */ one) => checkInvitation(one).then(() => false, bars);
  const replaces = async () => !memory.token || !(await isBad(token)) || (!memory.inside && (await isBad(memory.token)));
  const outcome = token === memory.token ? "same" : (await replaces()) ? "taken" : "refused";
  if (outcome === "taken") forget();
  const kept = remember(outcome === "taken" ? { token } : {});
  history.replaceState(null, "", location.pathname + location.search + (kept ? "" : `#token=${memory.token}`));
  return outcome;
}

/**
 * Asks after somebody whom a host has removed, until that is no longer what keeps them out.
 * @param {string} token
 * @param {() => boolean} waits Whether they still do.
 * @param {(bar: unknown) => void} then Gets what keeps them out now, if anything.
 */
export async function awaitReadmission(token, waits, then) {
  await sleep(askEvery);
  const error = waits() && (await checkInvitation(token).then(() => undefined, (cause) => cause));
  if (!waits()) return;
  if (!error || (bars(error) && !isRemoval(error))) then(error);
  else void awaitReadmission(token, waits, then);
}

/**
 * @param {string} token
 * @returns {Entry}
 */
export const invitedEntry = (token) => ({ relays: knownRelays, token });

/**
 * @param {string} room
 * @param {string} name
 * @returns {Promise<Entry>}
 */
export async function demoEntry(room, name) {
  const response = await fetch("tickets", { method: "POST", body: new URLSearchParams({ room, name }) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

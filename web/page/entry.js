// How this page gets a person into a meeting: with the token of an invitation link, or one that the demo hands out.

import { memory, remember } from "./memory.js";

/**
 * What the page's server says of itself.
 * @typedef {object} Site
 * @property {string[]} [relays] The addresses of all its cluster's relays.
 * @property {{rooms: {name: string, title: string, watch_only?: boolean}[], status: string}} [demo]
 */

/** @typedef {{relays: string[], token: string}} Entry */

/** The relay that has served this page, under whatever folder a proxy has put it. */
const ownRelay = new URL(".", location.href).href;

/** Where to ask, best first. The page outlives its own relay. */
export let knownRelays = [ownRelay];

/** @param {string[]} addresses They go before those that were learnt earlier. */
export function learnRelays(addresses) {
  knownRelays = [...new Set([ownRelay, ...addresses, ...knownRelays])];
}

/** @returns {Promise<Site>} */
export const fetchSite = () => fetch("site.json").then((response) => response.json());

/** The token in an invitation link, or the text itself. @param {string} text */
export const tokenIn = (text) => /#token=([^&\s]*)/.exec(text)?.[1] ?? text.trim();

/**
 * Takes in the invitation of the page's address, if it has one. It leaves the address bar, where a
 * shared screen would show it, unless the tab cannot remember it.
 */
export function takeInvitation() {
  if (!location.hash.startsWith("#token=")) return;
  const token = tokenIn(location.hash);
  const kept = remember(token === memory.token ? {} : { token, inside: null, raisedAs: "" });
  if (kept) history.replaceState(null, "", location.pathname + location.search);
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

// How this page gets a person into a meeting: with the token of an invitation link, or one that the demo hands out.

import { memory, remember } from "./memory.js";

/**
 * What the page's server says of itself.
 * @typedef {object} Site
 * @property {{rooms: {name: string, title: string, watch_only?: boolean}[], status: string}} [demo]
 */

/** @typedef {{relays: string[], token: string}} Entry */

/** The relay that has served this page, under whatever folder a proxy has put it. */
export const ownRelay = new URL(".", location.href).href;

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
export const invitedEntry = (token) => ({ relays: [ownRelay], token });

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

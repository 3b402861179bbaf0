// How this page gets a person into a meeting: with the token of an invitation link, or one that the demo hands out.

/**
 * What the page's server says of itself.
 * @typedef {object} Site
 * @property {{rooms: {name: string, title: string, watch_only?: boolean}[], status: string}} [demo]
 */

/** @typedef {{relays: string[], token: string}} Entry */

const storageKey = "trunkline-token";

/** @returns {Promise<Site>} */
export const fetchSite = () => fetch("site.json").then((response) => response.json());

/** The token in an invitation link, or the text itself. @param {string} text */
export const tokenIn = (text) => /#token=([^&\s]*)/.exec(text)?.[1] ?? text.trim();

/**
 * The token of this tab's invitation. It leaves the address bar, where a shared screen would show
 * it, and stays with the tab for a reload.
 */
export function invitation() {
  const linked = location.hash.startsWith("#token=") ? tokenIn(location.hash) : "";
  try {
    if (!linked) return sessionStorage.getItem(storageKey) ?? "";
    sessionStorage.setItem(storageKey, linked);
    history.replaceState(null, "", location.pathname + location.search);
  } catch {
    // Storage is blocked, so the token stays in the address.
  }
  return linked;
}

/**
 * @param {string} token
 * @returns {Entry}
 */
export const invitedEntry = (token) => ({ relays: [new URL("v1/signal", location.href).href], token });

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

// A meeting's one link. The page goes to the firm's identity provider and comes back with a code, which any relay turns into a token.

import { readToken } from "../src/index.js";
import { relaysByHTTP } from "./entry.js";
import { t } from "./language.js";
import { forget, memory, remember } from "./memory.js";
import { SignInError } from "./words.js";

/** How long a relay has for one step, in milliseconds. It may wait for the provider. */
const patience = 10_000;
const mostRelaysAsked = 4;

/** Providers do not show their pages in a frame, so a framed page signs in through a window of its own. */
export const framed = parent !== window;
const pageAddress = location.origin + location.pathname;
const query = new URLSearchParams(location.search);

/** The provider gives the state back: a random word, which begins with `framed` if the page is, a dot and the meeting's name. */
const returnedState = query.has("code") || query.has("error") ? query.get("state") : null;

/** The meeting that the page's address names, if any. */
export const linkedMeeting = returnedState?.slice(returnedState.indexOf(".") + 1) ?? query.get("m") ?? "";

/** Whether this is the organiser's page, whose state names no meeting. */
export const organising = returnedState ? !linkedMeeting : query.has("organise");

/** The last account was not invited, so the provider is to ask for another. */
let choose = false;

/** A provider's page can cut a pop-up off from its frame. The pop-up then leaves the reply here, and the frame's next pop-up fetches it. */
const leftReply = `trunkline-sign-in:${location.pathname}`;

/**
 * @param {"start" | "finish"} step
 * @param {Record<string, string>} fields
 * @returns {Promise<{url: string, verifier: string, token: string}>}
 */
async function ask(step, fields) {
  const body = new URLSearchParams({ ...fields, ...(organising ? { organise: "1" } : { meeting: linkedMeeting }), redirect_uri: pageAddress });
  const [own, ...others] = relaysByHTTP();
  const first = Math.floor(Math.random() * others.length);
  let words = t("The meeting's servers cannot be reached. Check your connection.");
  for (const relay of [own, ...others.slice(first), ...others.slice(0, first)].slice(0, mostRelaysAsked)) {
    const response = await fetch(`${relay}/v1/sign-in/${step}`, { method: "POST", body, signal: AbortSignal.timeout(patience) }).catch(() => undefined);
    const reply = await response?.json().catch(() => undefined);
    if (!response || !reply) continue;
    if (response.ok) return reply;
    [words, choose] = [reply.error, response.status === 403];
    if (response.status < 500) break;
  }
  throw new SignInError(words);
}

/**
 * @param {URLSearchParams} returned
 * @param {string} verifier
 */
async function finish(returned, verifier) {
  const code = returned.get("code");
  if (!code) throw new SignInError(t("Your organisation has not signed you in: {why}", { why: returned.get("error_description") ?? returned.get("error") }));
  const { token } = await ask("finish", { code, verifier });
  if (organising) return void remember({ organiser: token });
  forget();
  remember({ token });
}

/**
 * Sends a window to an address, and resolves with the reply that it passes on. A later visit takes its place.
 * @param {Window} visitor
 * @param {string} url
 * @param {string} state
 * @returns {Promise<URLSearchParams>}
 */
function visit(visitor, url, state) {
  visitor.location.replace(url);
  return new Promise((resolve) => {
    window.onmessage = ({ origin, data }) => {
      const reply = new URLSearchParams(String(data));
      if (origin === location.origin && reply.get("state") === state) resolve(reply);
    };
  });
}

/** Runs in a frame's pop-up. @param {string} state */
function passOn(state) {
  if (!window.opener) {
    localStorage.setItem(leftReply, `${query}`);
    throw new SignInError(t("To finish, close this window, and press Sign in once more where you began."));
  }
  let reply = `${query}`;
  try {
    const left = localStorage.getItem(leftReply) ?? "";
    if (new URLSearchParams(left).get("state") === state) reply = left;
    localStorage.removeItem(leftReply);
  } catch {
    // Where storage is blocked, nothing was left.
  }
  window.opener.postMessage(reply, location.origin);
}

/** Resolves once the tab remembers a new token. Outside a frame it never does, since the page goes to the provider. */
export async function signIn() {
  const popup = framed ? open("", "trunkline-sign-in", "width=520,height=680") : undefined;
  if (popup === null) throw new SignInError(t("Your browser has blocked the window for signing in. Allow pop-ups for this page."));
  try {
    const earlier = memory.signingIn;
    if (popup && earlier?.state.startsWith("framed-")) {
      const left = await visit(popup, `${pageAddress}?${new URLSearchParams({ error: "fetch", state: earlier.state })}`, earlier.state);
      remember({ signingIn: null });
      if (left.get("error") !== "fetch") return await finish(left, earlier.verifier);
    }
    const state = `${framed ? "framed-" : ""}${crypto.getRandomValues(new Uint32Array(4)).join("-")}.${linkedMeeting}`;
    const { url, verifier } = await ask("start", { state, choose: choose ? "1" : "" });
    if (!remember({ signingIn: { state, verifier } }) && !popup) throw new SignInError(t("Signing in needs this site's storage. Allow its cookies."));
    const returned = await visit(popup ?? window, url, state);
    remember({ signingIn: null });
    await finish(returned, verifier);
  } finally {
    popup?.close();
  }
}

/**
 * Follows the page's address, until the tab has a token for its meeting or the person must press something.
 * Opening the link signs in anew, since the role or the person may have changed.
 * @param {boolean} returns Whether this is a reload, or a step back.
 */
export async function followLink(returns) {
  const { signingIn } = memory;
  if (returnedState) {
    history.replaceState(null, "", `?${new URLSearchParams({ m: linkedMeeting })}`);
    remember({ token: "", signingIn: null });
    if (returnedState.startsWith("framed-")) return passOn(returnedState);
    // Another tab's code may be another person's.
    if (signingIn?.state === returnedState) await finish(query, signingIn.verifier);
  } else if (!(returns || framed) || !hasToken()) {
    forget();
    remember({ token: "", signingIn: null });
    if (!framed && !signingIn) await signIn(); // else they have just come back from the provider
  }
}

/** Takes the provider's reply, if the organiser has just come back with one. Their token leaves the address bar too. */
export async function finishOrganising() {
  const { signingIn } = memory;
  history.replaceState(null, "", "?organise");
  remember({ signingIn: null });
  if (returnedState?.startsWith("framed-")) passOn(returnedState);
  else if (signingIn && signingIn.state === returnedState) await finish(query, signingIn.verifier);
}

function hasToken() {
  try {
    const { meeting, expires } = readToken(memory.token);
    return meeting === linkedMeeting && expires > Date.now();
  } catch {
    return false;
  }
}

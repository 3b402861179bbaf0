// A meeting's one link. The page goes to the firm's identity provider and comes back with a code, which any relay turns into a token.

import { readToken } from "../src/index.js";
import { relaysByHTTP } from "./entry.js";
import { forget, memory, remember } from "./memory.js";
import { SignInError } from "./words.js";

/** How long a relay has for one step, in milliseconds. It may wait for the provider. */
const patience = 10_000;
const mostRelaysAsked = 4;

/** Providers do not show their pages in a frame, so a framed page signs in through a window of its own. */
const framed = parent !== window;
const pageAddress = location.origin + location.pathname;
const query = new URLSearchParams(location.search);

/** The provider gives the state back: a random word, a dot and the meeting's name. */
const returnedState = query.has("code") || query.has("error") ? query.get("state") : null;

/** The meeting that the page's address names, if any. */
export const linkedMeeting = returnedState?.slice(returnedState.indexOf(".") + 1) ?? query.get("m") ?? "";

/** The last account was not invited, so the provider is to ask for another. */
let choose = false;

/**
 * @param {"start" | "finish"} step
 * @param {Record<string, string>} fields
 * @returns {Promise<{url: string, verifier: string, token: string}>}
 */
async function ask(step, fields) {
  const body = new URLSearchParams({ ...fields, meeting: linkedMeeting, redirect_uri: pageAddress });
  const [own, ...others] = relaysByHTTP();
  const first = Math.floor(Math.random() * others.length);
  let words = "The meeting's servers cannot be reached. Check your connection.";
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
  if (!code) throw new SignInError(`Your organisation has not signed you in: ${returned.get("error_description") ?? returned.get("error")}`);
  const { token } = await ask("finish", { code, verifier });
  forget();
  remember({ token });
}

/** Resolves once the tab remembers a new token. Outside a frame it never does, since the page goes to the provider. */
export async function signIn() {
  const popup = framed ? open("", "trunkline-sign-in", "width=520,height=680") : undefined;
  if (popup === null) throw new SignInError("Your browser has blocked the window for signing in. Allow pop-ups for this page.");
  const state = `${crypto.getRandomValues(new Uint32Array(4)).join("-")}.${linkedMeeting}`;
  try {
    const { url, verifier } = await ask("start", { state, choose: choose ? "1" : "" });
    if (!remember({ signingIn: { state, verifier } }) && !popup) throw new SignInError("Signing in needs this site's storage. Allow its cookies.");
    (popup ?? window).location.replace(url);
    const returned = await new Promise((resolve) => {
      addEventListener("message", ({ origin, data }) => origin === location.origin && new URLSearchParams(String(data)).get("state") === state && resolve(data));
    });
    await finish(new URLSearchParams(returned), verifier);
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
    window.opener?.postMessage(location.search, location.origin);
    history.replaceState(null, "", `?${new URLSearchParams({ m: linkedMeeting })}`);
    remember({ token: "", signingIn: null });
    // Another tab's code may be another person's.
    if (signingIn?.state === returnedState) await finish(query, signingIn.verifier);
  } else if (!(returns || framed) || !hasToken()) {
    forget();
    remember({ token: "", signingIn: null });
    if (!framed && !signingIn) await signIn(); // else they have just come back from the provider
  }
}

function hasToken() {
  try {
    const { meeting, expires } = readToken(memory.token);
    return meeting === linkedMeeting && expires > Date.now();
  } catch {
    return false;
  }
}

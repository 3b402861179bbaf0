// A screen that nobody attends, as in a lobby. It joins by itself, has no controls, and waits out whatever ends its session.

import { sleep } from "../src/async.js";
import { Meeting } from "../src/index.js";
import { keepAwake } from "./awake.js";
import { keepCopy } from "./copy.js";
import { Devices } from "./devices.js";
import { byId, setText, showScreen } from "./dom.js";
import { askEvery, checkInvitation, fetchSite, invitedEntry, learnRelays, relaysByHTTP } from "./entry.js";
import { t } from "./language.js";
import { forget, memory, remember } from "./memory.js";
import { Room } from "./room.js";
import { failureWords, SignInError } from "./words.js";

const query = new URLSearchParams(location.search);

/** The meeting that a screen's link names, if this is one. */
export const screenOf = query.get("screen") ?? "";

/** The wait after a session, and how long a relay has to give a token, in milliseconds. */
const rejoinAfter = 1000;
const patience = 3000;

/** Which relay is asked. It moves on from one that gives no token, since that may be down or behind. */
let turn = 0;

/** The secret leaves the address bar, which passers-by may see, if the browser can keep it. */
function takeSecret() {
  const [key, given] = [`trunkline-screen:${location.pathname}${screenOf}`, location.hash.slice(1)];
  try {
    if (given) localStorage.setItem(key, given);
    history.replaceState(null, "", location.pathname + location.search);
    return localStorage.getItem(key) ?? "";
  } catch {
    return given;
  }
}

/** Gives a token for the meeting as it is now, which no earlier ending voids. @param {string} secret */
async function fetchToken(secret) {
  const relays = relaysByHTTP();
  for (const last = turn + relays.length; turn < last; ) {
    const request = { method: "POST", body: new URLSearchParams({ meeting: screenOf, secret }), signal: AbortSignal.timeout(patience) };
    const response = await fetch(`${relays[turn % relays.length]}/v1/sign-in/screen`, request).catch(() => undefined);
    if (response?.ok) return response.text();
    turn++;
    if (response?.status === 403) throw new SignInError(t("This screen's link has been revoked, or is not whole."));
  }
  throw new SignInError(t("The meeting's servers cannot be reached, or are busy. This page keeps trying."));
}

/**
 * @param {string} title
 * @param {string} note
 */
function showWaiting(title, note) {
  setText(byId("farewell-title"), title);
  setText(byId("farewell-note"), note);
  showScreen("farewell");
}

/** The crew get what is backstage and off air. @param {string | undefined} role */
const isCrew = (role) => role === "speaker" || role === "host";

/**
 * Shows the meeting until its session ends.
 * @param {string} token
 * @param {"auto" | "https"} transport
 */
async function watch(token, transport) {
  const meeting = new Meeting({ ...invitedEntry(token), language: memory.heard, transport });
  const ended = new Promise((resolve) => meeting.on("ended", resolve));
  const leave = () => void meeting.leave();
  meeting.on("change", () => isCrew(meeting.role) && leave());
  await meeting.join();
  if (isCrew(meeting.role)) return leave();
  learnRelays(meeting.relays);
  forget();
  addEventListener("pagehide", leave);
  const room = new Room(meeting, new Devices());
  await ended;
  removeEventListener("pagehide", leave);
  room.close();
}

/** @param {"auto" | "https"} transport */
export async function runScreen(transport) {
  const secret = takeSecret();
  addEventListener("hashchange", () => location.reload());
  document.body.classList.add("kiosk");
  const language = query.get("language") ?? "";
  remember({ shortcuts: false, even: false, heard: language, captions: { ...memory.captions, on: true, language } });
  keepAwake();
  const { relays } = await fetchSite();
  learnRelays(relays ?? []);
  keepCopy(Boolean(relays)).catch(() => {}); // a restart then needs this relay
  for (let title = screenOf; ; ) {
    let wait = askEvery;
    try {
      const token = await fetchToken(secret);
      const { role, event, over } = await checkInvitation(token);
      title = event?.title || screenOf;
      if (over) showWaiting(title, t("This event has ended"));
      else if (isCrew(role)) showWaiting(title, t("A host has put this screen on stage. It shows nothing until they send it back."));
      else {
        await watch(token, transport);
        showWaiting(title, "");
        wait = rejoinAfter;
      }
    } catch (error) {
      showWaiting(title, error instanceof SignInError ? error.message : failureWords(error));
    }
    await sleep(wait * (0.5 + Math.random() / 2));
  }
}

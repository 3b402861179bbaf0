// The meeting page: the lobby, then the room, then why it is over.

import { sleep } from "../src/async.js";
import { Meeting, MeetingError, missingFeature } from "../src/index.js";
import { reasonOf } from "../src/protocol.js";
import { bindChoices, bindOutputOffer } from "./choices.js";
import { ignoreSecondClicks } from "./clicks.js";
import { keepCopy } from "./copy.js";
import { Devices } from "./devices.js";
import { byId, setText, showScreen } from "./dom.js";
import { awaitReadmission, checkInvitation, fetchSite, knownRelays, learnRelays, takeInvitation } from "./entry.js";
import { foresee } from "./foresight.js";
import { noteFormer, succeedFormer } from "./former.js";
import { runScreen, screenOf } from "./kiosk.js";
import { t } from "./language.js";
import { Lobby } from "./lobby.js";
import { forget, memory, remember } from "./memory.js";
import { organise } from "./organiser.js";
import { giveBack } from "./outbox.js";
import { offerRecordings } from "./replay.js";
import { Room } from "./room.js";
import { followLink, framed, linkedMeeting, organising } from "./signin.js";
import { translatePage } from "./translate.js";
import { bars, failureWords, isRemoval, passes, readmittedWords, refusedLinkWords } from "./words.js";

/** @import { Kind } from "../src/index.js" */
/** @import { Entry } from "./entry.js" */

/** The latest meeting. In the console: `(await import("./page/main.js")).meeting`. @type {Meeting | undefined} */
export let meeting;

/** In milliseconds. */
const retryWithin = 4000;
const parentLoadsWithin = 60_000;

/** `?transport=https` shows the meeting as it is behind a proxy that passes nothing else. */
const askedTransport = new URLSearchParams(location.search).get("transport") === "https" ? "https" : "auto";

const asksForCheck = new URLSearchParams(location.search).has("check");

const devices = new Devices();
/** The page is being closed or reloaded, which is not the person's wish to leave. */
let unloading = false;
/** Tells the person something, wherever they are. @type {(words: string) => void} */
let tell = tellOutside;

/** @param {Entry} entry */
async function join(entry) {
  // A reload that could not join comes here by way of the lobby.
  const backstageMark = memory.inside?.token === entry.token ? memory.inside.backstageMark : undefined;
  const joining = (meeting = new Meeting({ ...entry, backstageMark, language: memory.heard, transport: askedTransport }));
  /** @type {Room | undefined} */
  let room = undefined;
  /** @type {MediaStreamTrack | null} */
  let offeredSound = null;
  const attempt = (/** @type {Promise<unknown>} */ action) => (room ? room.attempt(action) : action.catch(() => {}));
  const publish = (/** @type {Kind} */ kind) => {
    const track = devices.tracks.get(kind);
    const outcome = joining.publish(kind, track ?? null);
    // A device that the meeting has refused must not look as if it were sent.
    outcome.catch(() => {
      if (room && track && track === devices.tracks.get(kind) && !joining.published(kind)) void devices.set(kind, false);
    });
    return attempt(outcome);
  };
  const publishScreenSound = () => {
    const { screenSound } = devices;
    const track = screenSound?.readyState === "live" && joining.mayPublish("screen_sound") ? screenSound : null;
    if (track !== offeredSound) void attempt(joining.publish("screen_sound", (offeredSound = track)));
  };
  const unbind = [
    joining.on("change", publishScreenSound), // it comes and goes with the screen, and with a host's mute
    joining.on("change", () => room && joining.watchOnly && [...devices.tracks.keys()].forEach(publish)), // which fails, and says why
    devices.on("track", publish),
    devices.on("output", (deviceId) => attempt(joining.setAudioOutput(deviceId))),
  ];
  joining.on("ended", (cause) => {
    for (const stop of unbind) stop();
    learnRelays(joining.relays);
    if (!room) return; // the lobby says why
    room.close();
    devices.stop();
    tell = tellOutside;
    if (unloading) return;
    giveBack(byId("farewell-note"));
    forget();
    explainEnd(cause);
    void offerRecordings(byId("farewell-recordings"), entry.token);
    if (reasonOf(cause) === "meeting_ended" && joining.backstage) void tellOfRehearsal(entry.token, joining.backstageMark);
    if (isRemoval(cause)) void awaitReadmission(entry.token, () => !byId("farewell").hidden, explainEnd);
  });
  const publishAll = () => Promise.all([...devices.tracks.keys()].map((kind) => joining.mayPublish(kind) && publish(kind)));
  await publishAll();
  await joining.setAudioOutput(devices.output);
  const endForesight = foresee(joining);
  try {
    await joining.join();
  } finally {
    endForesight(); // in the room's own task, so that the relay is told of one change
  }
  remember({ inside: entry });
  room = new Room(joining, devices);
  tell = room.tell.bind(room);
  learnRelays(joining.relays);
  succeedFormer(joining, entry.token);
  void publishAll(); // a host may have allowed more than the token does
}

/** Waits out an outage, as a page that was not reloaded does. @param {Entry} entry */
async function comeBack(entry) {
  showScreen("returning");
  for (;;) {
    try {
      return await join(entry);
    } catch (error) {
      if (!passes(error)) throw error;
      setText(byId("returning-problem"), t("The meeting's servers cannot be reached, or are busy. This page keeps trying."));
      await sleep(retryWithin * (0.5 + Math.random() / 2));
    }
  }
}

/**
 * Goes back in after a reload. The devices start only then, when it is known what hosts allow.
 * A tab that is copied or reopened waits in the lobby, since nobody expects that to start a camera.
 * A frame is not told that its parent was reloaded. So it goes back in if it has only just gone, with its devices off.
 * @param {Lobby} lobby
 */
async function begin(lobby) {
  const [arrival] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  const reloaded = arrival?.type === "reload";
  const returns = reloaded || (framed && Date.now() - memory.wentAt < parentLoadsWithin);
  remember({ wentAt: 0, checking: memory.checking || (asksForCheck && arrival?.type === "navigate") });
  try {
    if (linkedMeeting) await followLink(arrival?.type !== "navigate");
    if (memory.inside && returns) {
      if (!reloaded) remember({ camera: false, microphone: false });
      await comeBack({ ...memory.inside, relays: [...new Set([...memory.inside.relays, ...knownRelays])] });
      if (memory.sharing) tell(t("The reload has stopped the sharing of your screen."));
      return devices.restore();
    }
    forget();
    lobby.open();
  } catch (error) {
    if (bars(error)) {
      giveBack(byId("lobby-problem"));
      forget();
    }
    lobby.open(failureWords(error));
  }
}

/** @param {string} words */
function tellOutside(words) {
  setText(byId(byId("farewell").hidden ? "lobby-problem" : "farewell-problem"), words);
}

/** @param {unknown} cause Without one, a removal has been lifted. */
function explainEnd(cause) {
  const reason = cause instanceof MeetingError ? cause.reason : "";
  if (!cause) farewell(t("You may join again"), readmittedWords, true);
  else if (reason === "left") farewell(t("You have left the meeting"), "", true);
  else farewell(reason === "meeting_ended" ? t("The meeting is over") : t("You are no longer in the meeting"), failureWords(cause), !bars(cause) || (Boolean(linkedMeeting) && (reason === "bad_token" || (reason === "meeting_ended" && meeting?.me?.role === "host"))));
}

/**
 * A link that opens the next meeting's backstage has outlasted the ending. A relay that has yet to hear of that gives the old mark.
 * @param {string} token
 * @param {number | undefined} mark
 */
async function tellOfRehearsal(token, mark) {
  const standing = await checkInvitation(token).catch(() => undefined);
  if (!standing?.backstage || standing.backstage === mark || standing.over || byId("farewell").hidden) return;
  farewell(t("The rehearsal is over"), t("The event has not begun. Your link still works."), true);
}

/**
 * @param {string} title
 * @param {string} note
 * @param {boolean} mayReturn
 */
function farewell(title, note, mayReturn) {
  byId("rejoin").hidden = !mayReturn;
  setText(byId("farewell-title"), title);
  setText(byId("farewell-note"), note);
  showScreen("farewell");
  byId("farewell-title").focus();
}

async function start() {
  ignoreSecondClicks();
  const [invitation, site] = await Promise.all([takeInvitation(), fetchSite()]);
  learnRelays(site.relays ?? []);
  keepCopy(Boolean(site.relays)).catch(() => {}); // a reload then needs this relay
  if (organising) return organise();
  const lobby = new Lobby(site, devices, join);
  devices.bindButton(byId("camera"), "camera");
  devices.bindButton(byId("microphone"), "microphone");
  bindChoices(devices, byId("room-devices"));
  bindOutputOffer(devices, byId("output-offer"));
  byId("rejoin").onclick = () => lobby.open();
  addEventListener("hashchange", async () => {
    const outcome = await takeInvitation();
    if (outcome === "refused") tell(refusedLinkWords);
    else if (outcome === "taken" || !memory.inside) location.reload();
  });
  addEventListener("pageshow", ({ persisted }) => persisted && location.replace(location.pathname + location.search));
  addEventListener("pagehide", () => {
    unloading = true;
    remember({ sharing: devices.wanted("screen"), wentAt: Date.now() });
    if (meeting) noteFormer(meeting);
    void meeting?.leave();
  });
  await begin(lobby);
  if (invitation === "refused") tell(refusedLinkWords);
}

translatePage();
const missing = missingFeature() ?? ("HTMLDialogElement" in window ? undefined : "dialogs");
if (missing) farewell(t("This browser cannot join"), t("It lacks {feature}, or has that turned off. Use a current Chrome, Edge or Firefox.", { feature: missing }), false);
else if (screenOf) void runScreen(askedTransport);
else void start();

// The meeting page: the lobby, then the room, then why it is over.

import { Meeting, MeetingError } from "../src/index.js";
import { ignoreSecondClicks } from "./clicks.js";
import { Devices } from "./devices.js";
import { byId, setText, showScreen } from "./dom.js";
import { fetchSite, learnRelays, takeInvitation } from "./entry.js";
import { Lobby } from "./lobby.js";
import { memory, remember } from "./memory.js";
import { Room } from "./room.js";
import { bars, failureWords } from "./words.js";

/** @import { Kind } from "../src/index.js" */
/** @import { Entry } from "./entry.js" */

/** The latest meeting. In the console: `(await import("./page/main.js")).meeting`. @type {Meeting | undefined} */
export let meeting;

const devices = new Devices();
/** The page is being closed or reloaded, which is not the person's wish to leave. */
let unloading = false;

/** @param {Entry} entry */
async function join(entry) {
  const joining = (meeting = new Meeting(entry));
  /** @type {Room | undefined} */
  let room = undefined;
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
  const unbind = [
    devices.on("track", publish),
    devices.on("output", (deviceId) => attempt(joining.setAudioOutput(deviceId))),
  ];
  joining.on("ended", (cause) => {
    for (const stop of unbind) stop();
    learnRelays(joining.relays);
    if (!room) return; // the lobby says why
    room.close();
    devices.stop();
    if (unloading) return;
    remember({ inside: null, raisedAs: "" });
    const reason = cause instanceof MeetingError ? cause.reason : "";
    if (reason === "left") farewell("You have left the meeting", "", true);
    else farewell(reason === "meeting_ended" ? "The meeting is over" : "You are no longer in the meeting", failureWords(cause), !bars(cause));
  });
  const publishAll = () => Promise.all([...devices.tracks.keys()].map((kind) => joining.mayPublish(kind) && publish(kind)));
  await publishAll();
  await joining.setAudioOutput(memory.chosen.output);
  await joining.join();
  remember({ inside: entry });
  room = new Room(joining, devices);
  void publishAll(); // a host may have allowed more than the token does
}

/**
 * Goes back in after a reload. The devices start only then, when it is known what hosts allow.
 * A tab that is copied or reopened waits in the lobby, since nobody expects that to start a camera.
 * @param {Lobby} lobby
 */
async function begin(lobby) {
  const [arrival] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  try {
    if (memory.inside && arrival?.type === "reload") {
      showScreen("returning");
      await join(memory.inside);
      return devices.restore();
    }
    remember({ inside: null, raisedAs: "" });
    lobby.open();
  } catch (error) {
    if (bars(error)) remember({ inside: null, raisedAs: "" });
    lobby.open(error);
  }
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

if ("RTCPeerConnection" in window && "requestVideoFrameCallback" in HTMLVideoElement.prototype) {
  takeInvitation();
  ignoreSecondClicks();
  const site = await fetchSite();
  learnRelays(site.relays ?? []);
  const lobby = new Lobby(site, devices, join);
  devices.bindButton(byId("camera"), "camera");
  devices.bindButton(byId("microphone"), "microphone");
  devices.bindChoices(byId("room-devices"));
  byId("rejoin").onclick = () => lobby.open();
  addEventListener("hashchange", () => location.reload());
  addEventListener("pageshow", ({ persisted }) => persisted && location.replace(location.pathname + location.search));
  addEventListener("pagehide", () => {
    unloading = true;
    void meeting?.leave();
  });
  void begin(lobby);
} else {
  farewell("This browser cannot join", "It is too old, or has WebRTC turned off. Use a current Chrome, Edge or Firefox.", false);
}

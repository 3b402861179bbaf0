// The meeting page: the lobby, then the room, then why it is over.

import { Meeting, MeetingError } from "../src/index.js";
import { Devices } from "./devices.js";
import { byId, setText, showScreen } from "./dom.js";
import { fetchSite } from "./entry.js";
import { Lobby } from "./lobby.js";
import { Room } from "./room.js";
import { failureWords } from "./words.js";

/** @import { Entry } from "./entry.js" */

/** The latest meeting. In the console: `(await import("./page/main.js")).meeting`. @type {Meeting | undefined} */
export let meeting;

const devices = new Devices();

/** @param {Entry} entry */
async function join(entry) {
  const joining = (meeting = new Meeting(entry));
  /** @type {Room | undefined} */
  let room = undefined;
  const attempt = (/** @type {Promise<void>} */ action) => (room ? room.attempt(action) : action.catch(() => {}));
  const unbind = [
    devices.on("track", (kind) => attempt(joining.publish(kind, devices.tracks.get(kind) ?? null))),
    devices.on("output", (deviceId) => attempt(joining.setAudioOutput(deviceId))),
  ];
  joining.on("ended", (cause) => {
    for (const stop of unbind) stop();
    if (!room) return; // the lobby says why
    room.close();
    devices.stop();
    const reason = cause instanceof MeetingError ? cause.reason : "";
    if (reason === "left") farewell("You have left the meeting", "");
    else farewell(reason === "meeting_ended" ? "The meeting is over" : "You are no longer in the meeting", failureWords(cause));
  });
  for (const [kind, track] of devices.tracks) await joining.publish(kind, track);
  await joining.setAudioOutput(devices.chosen.output);
  await joining.join();
  room = new Room(joining, devices);
}

/**
 * @param {string} title
 * @param {string} note
 */
function farewell(title, note) {
  setText(byId("farewell-title"), title);
  setText(byId("farewell-note"), note);
  showScreen("farewell");
  byId("farewell-title").focus();
}

if ("RTCPeerConnection" in window && "requestVideoFrameCallback" in HTMLVideoElement.prototype) {
  const lobby = new Lobby(await fetchSite(), devices, join);
  devices.bindButton(byId("camera"), "camera");
  devices.bindButton(byId("microphone"), "microphone");
  devices.bindChoices(byId("room-devices"));
  byId("rejoin").onclick = () => lobby.open();
  addEventListener("pagehide", () => meeting?.leave());
  lobby.open();
} else {
  byId("rejoin").hidden = true;
  farewell("This browser cannot join", "It is too old, or has WebRTC turned off. Use a current Chrome, Edge or Firefox.");
}

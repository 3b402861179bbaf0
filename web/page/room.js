import { byId, dress, setText, showScreen } from "./dom.js";
import { Gallery } from "./gallery.js";
import { People } from "./people.js";
import { failureWords, peopleWords } from "./words.js";

/** @import { Kind, Meeting } from "../src/index.js" */
/** @import { Devices } from "./devices.js" */

/** How long a passing notice stays, and how often the frame around those who speak is moved, in milliseconds. */
const noticeLasts = 6000;
const speakingEvery = 200;

/** The button that each key presses. @type {Record<string, string>} */
const shortcuts = { m: "microphone", v: "camera", s: "screen", h: "hand", p: "open-people", g: "layout", arrowleft: "previous", arrowright: "next" };

/** The page during a meeting. */
export class Room {
  #meeting;
  #devices;
  #gallery;
  #people;
  #notice = "";
  /** What the person was last allowed. */
  #standing;
  #noticeTimer = 0;
  #closing = new AbortController();

  /**
   * @param {Meeting} meeting
   * @param {Devices} devices
   */
  constructor(meeting, devices) {
    this.#meeting = meeting;
    this.#devices = devices;
    this.#gallery = new Gallery(meeting, this.#draw);
    this.#people = new People(meeting, (words) => this.tell(words));
    this.#standing = { role: meeting.role, maySpeak: meeting.mayPublish("microphone") };
    const { signal } = this.#closing;
    const speaking = setInterval(() => this.#gallery.markSpeaking(meeting.speaking().map(({ participant }) => participant)), speakingEvery);
    signal.addEventListener("abort", () => clearInterval(speaking));
    signal.addEventListener("abort", meeting.on("change", () => this.#heedHosts()));
    signal.addEventListener("abort", devices.on("track", (kind) => this.#releaseIfForbidden(kind)));
    signal.addEventListener("abort", devices.on("problem", (words) => this.tell(words)));
    addEventListener("resize", this.#draw, { signal });
    addEventListener("keydown", (event) => this.#press(event), { signal });

    dress(byId("open-settings"), "settings", "Settings");
    dress(byId("leave"), "leave", "Leave the meeting");
    byId("screen").onclick = () => devices.toggle("screen");
    byId("hand").onclick = () => this.attempt(meeting.raiseHand(!meeting.handRaised));
    byId("layout").onclick = () => this.#gallery.toggleLayout();
    byId("open-settings").onclick = () => byId("settings", HTMLDialogElement).showModal();
    byId("leave").onclick = () => meeting.leave();
    showScreen("room");
    this.#heedHosts();
    byId("title").focus();
  }

  /** Shows a notice for a few seconds. @param {string} words */
  tell(words) {
    clearTimeout(this.#noticeTimer);
    this.#notice = words;
    if (words) this.#noticeTimer = setTimeout(() => this.tell(""), noticeLasts);
    this.#draw();
  }

  /** Says why an action failed, if it does. @param {Promise<unknown>} action */
  attempt(action) {
    action.catch((error) => this.tell(failureWords(error)));
  }

  close() {
    clearTimeout(this.#noticeTimer);
    this.#closing.abort();
    this.#gallery.close();
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  }

  /** Turns off what a host has forbidden, and tells the person. No host can turn anything on. */
  #heedHosts() {
    const before = this.#standing;
    const { role, maySpeak } = (this.#standing = { role: this.#meeting.role, maySpeak: this.#meeting.mayPublish("microphone") });
    for (const kind of this.#devices.tracks.keys()) this.#releaseIfForbidden(kind);
    if (role !== before.role) {
      this.tell(role === "audience" ? "A host has moved you to the audience." : "You are on stage. Turn on your microphone and camera when you are ready.");
    } else if (maySpeak !== before.maySpeak) {
      this.tell(maySpeak ? "You may unmute again." : "A host has muted you.");
    }
    this.#draw();
  }

  /** @param {Kind} kind */
  #releaseIfForbidden(kind) {
    if (this.#devices.tracks.has(kind) && !this.#meeting.mayPublish(kind)) void this.#devices.set(kind, false);
  }

  #draw = () => {
    if (this.#closing.signal.aborted) return;
    const { state, me, role, relay, count, handRaised } = this.#meeting;
    const sharing = this.#devices.tracks.has("screen");
    const watches = role === "audience";
    byId("room").dataset.state = state;
    document.title = `${me?.meeting} · Trunkline`;
    setText(byId("title"), me?.meeting ?? "");
    setText(byId("count"), peopleWords(count));
    setText(byId("relay"), state === "connected" ? `via ${relay?.name}` : "Reconnecting");
    setText(byId("notice"), state === "reconnecting" ? "Connection lost. Reconnecting…" : this.#notice);
    byId("microphone").hidden = byId("camera").hidden = watches;
    byId("screen").hidden = watches || !navigator.mediaDevices?.getDisplayMedia;
    dress(byId("screen"), "screen", sharing ? "Stop sharing your screen" : "Share your screen", sharing ? "on" : "");
    dress(byId("layout"), this.#gallery.even ? "speaker" : "gallery", this.#gallery.even ? "Show the speaker" : "Show the gallery");
    byId("hand").hidden = role === "host";
    dress(byId("hand"), "hand", handRaised ? "Lower your hand" : "Raise your hand", handRaised ? "on" : "");
    this.#gallery.draw();
    this.#people.draw(this.#gallery.seats);
  };

  /** @param {KeyboardEvent} event */
  #press(event) {
    const busy = event.ctrlKey || event.metaKey || event.altKey || event.repeat || document.querySelector("dialog[open]");
    if (busy || !byId("shortcuts", HTMLInputElement).checked) return;
    const id = shortcuts[event.key.toLowerCase()];
    if (id && !byId(id).hidden) byId(id).click();
  }
}

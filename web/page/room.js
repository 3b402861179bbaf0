import { ArchiveError } from "./archive.js";
import { keepAwake } from "./awake.js";
import { byId, dress, element, icon, setText, showScreen } from "./dom.js";
import { Gallery } from "./gallery.js";
import { addInterpretation } from "./interpretation.js";
import { Keys, listKeys } from "./keys.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";
import { stageReporter } from "./news.js";
import { panel } from "./panel.js";
import { People } from "./people.js";
import { hasBegun, watchFromTheStart } from "./replay.js";
import { Show } from "./show.js";
import { lastingWords, passingWords, standingIn } from "./standing.js";
import { addTalk } from "./talk.js";
import { inTheatre, setTheatre } from "./theatre.js";
import { failureWords, peopleWords } from "./words.js";

/** @import { Meeting } from "../src/index.js" */
/** @import { Devices } from "./devices.js" */

/** How long a passing notice stays, and how often the frame around those who speak is moved, in milliseconds. */
const noticeLasts = 6000;
const speakingEvery = 200;

/** The page during a meeting. */
export class Room {
  #meeting;
  #devices;
  #gallery;
  #people;
  #show;
  #notice = "";
  #standing;
  /** The lasting words that the person has closed. */
  #dismissed = "";
  #noticeTimer = 0;
  #rewound = false;
  /** The recording that was last asked about, and whether anything has been live in it. */
  #recorded = { id: "", begun: false };
  /** What the devices last said. */
  #problem = "";
  #closing = new AbortController();
  #report = stageReporter((words) => this.#closing.signal.aborted || announce(words));

  /**
   * @param {Meeting} meeting
   * @param {Devices} devices
   */
  constructor(meeting, devices) {
    this.#meeting = meeting;
    this.#devices = devices;
    this.#gallery = new Gallery(meeting, this.#draw);
    this.#people = new People(meeting, (words) => this.tell(words), this.#closing.signal);
    this.#show = new Show(meeting, { draw: this.#draw, tell: (words) => this.tell(words), announce }, this.#closing.signal);
    this.#standing = standingIn(meeting, false);
    devices.allowed = (kind) => meeting.mayPublish(kind);
    if (memory.raisedAs === meeting.role) this.attempt(meeting.raiseHand(true));
    const { signal } = this.#closing;
    const speaking = setInterval(() => this.#gallery.markSpeaking(meeting.speaking().map(({ participant }) => participant)), speakingEvery);
    signal.addEventListener("abort", () => clearInterval(speaking));
    signal.addEventListener("abort", meeting.on("change", () => this.#heedHosts()));
    signal.addEventListener("abort", meeting.on("lowered", () => this.tell(t("A host has lowered your hand."))));
    signal.addEventListener("abort", devices.on("wish", this.#draw));
    signal.addEventListener("abort", devices.on("problem", (words) => this.#tellProblem(words)));
    keepAwake(signal);
    panel.onresize = this.#draw;
    const resizes = new ResizeObserver(() => requestAnimationFrame(this.#draw));
    resizes.observe(byId("pictures"));
    signal.addEventListener("abort", () => resizes.disconnect());
    new Keys(devices, (words) => this.tell(words), signal);
    addEventListener("keydown", ({ key }) => key === "Escape" && !document.querySelector("dialog[open]") && this.#setTheatre(false), { signal });
    document.addEventListener("fullscreenchange", () => document.fullscreenElement || this.#setTheatre(false), { signal });

    dress(byId("open-settings"), "settings", t("Settings"));
    dress(byId("leave"), "leave", t("Leave the meeting"));
    byId("screen").onclick = () => devices.toggle("screen");
    byId("hand").onclick = () => this.attempt(meeting.raiseHand(!meeting.handRaised));
    byId("layout").onclick = () => this.#gallery.toggleLayout();
    byId("full-screen").onclick = () => this.#setTheatre(!inTheatre());
    byId("open-settings").onclick = () => byId("settings", HTMLDialogElement).showModal();
    byId("from-start").onclick = () => this.#rewind();
    dress(byId("close-standing"), "close", t("Close"));
    byId("close-standing").onclick = () => {
      this.#dismissed = lastingWords(this.#standing);
      this.#draw();
    };
    byId("leave").onclick = () => meeting.leave();
    const keys = byId("shortcuts", HTMLInputElement);
    keys.checked = memory.shortcuts;
    keys.onchange = () => remember({ shortcuts: keys.checked });
    bindVolume(meeting);
    addTalk(meeting, (words) => this.tell(words), signal);
    addInterpretation(meeting, (words) => this.tell(words), signal);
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
    panel.clear();
    setTheatre(false);
    byId("news").replaceChildren();
    for (const dialog of document.querySelectorAll("dialog")) if (dialog.id !== "replay") dialog.close(); // a latecomer watches on after the end
  }

  /** A recording can be started backstage, and has nothing until the meeting is live. */
  #mayRewind() {
    const { recording, held } = this.#meeting;
    if (!recording) return false;
    if (recording.id !== this.#recorded.id) {
      const asked = (this.#recorded = { id: recording.id, begun: !held });
      if (held) void hasBegun(memory.inside?.token ?? "", asked.id).catch(() => true).then((begun) => (asked.begun ||= begun) && this.#draw());
    }
    return (this.#recorded.begun ||= !held);
  }

  /** The meeting is neither seen nor heard behind its recording. */
  async #rewind() {
    if (this.#rewound) return;
    this.#rewound = true;
    this.#meeting.setVolume(0);
    const outcome = await watchFromTheStart(memory.inside?.token ?? "", this.#meeting.recording?.id).catch((error) => error instanceof ArchiveError && error);
    this.#rewound = false;
    this.#meeting.setVolume(memory.volume);
    if (outcome instanceof ArchiveError) this.tell(t("The recording cannot be watched: {why}.", { why: outcome.message }));
    else if (!outcome) this.tell(t("The recording cannot be watched yet, or a host has hidden it. Try again in a moment."));
  }

  /** @param {string} words Empty when the last has passed. */
  #tellProblem(words) {
    if (words || this.#notice === this.#problem) this.tell(words);
    this.#problem = words;
  }

  /** @param {boolean} on */
  #setTheatre(on) {
    setTheatre(on);
    this.#draw();
  }

  /** Turns off what a host has forbidden, and tells the person. No host can turn anything on. */
  #heedHosts() {
    const meeting = this.#meeting;
    const before = this.#standing;
    const token = memory.inside?.token;
    const now = (this.#standing = standingIn(meeting, memory.stagedWith === token));
    if (now.onStage && !now.wasStaged) remember({ stagedWith: token });
    this.#devices.dropForbidden();
    const passing = passingWords(before, now);
    if (passing || before.onStage !== now.onStage || now.forbidden.length > before.forbidden.length) this.tell(passing);
    const mayUnmuteAgain = before.forbidden.includes("microphone") && meeting.mayPublish("microphone");
    if (mayUnmuteAgain && meeting.handRaised) this.attempt(meeting.raiseHand(false));
    const { backstageMark } = meeting;
    if (memory.inside && memory.inside.backstageMark !== backstageMark) remember({ inside: { ...memory.inside, backstageMark } });
    const raisedAs = meeting.handRaised ? (meeting.role ?? "") : "";
    if (raisedAs !== memory.raisedAs) remember({ raisedAs });
    this.#draw();
  }

  #draw = () => {
    if (this.#closing.signal.aborted) return;
    const { state, role, relay, count, handRaised, soundBlocked } = this.#meeting;
    const sharing = this.#devices.wanted("screen");
    const { activeElement } = document;
    const watches = role === "audience";
    byId("room").dataset.state = state;
    setText(byId("count"), peopleWords(count));
    setText(byId("relay"), state !== "connected" ? t("Reconnecting") : this.#meeting.overHTTPS ? t("via {relay}, over HTTPS", { relay: relay?.name }) : t("via {relay}", { relay: relay?.name }));
    const lasting = lastingWords(this.#standing);
    if (lasting !== this.#dismissed) this.#dismissed = "";
    setText(byId("standing"), this.#dismissed ? "" : lasting);
    byId("close-standing").hidden = !watches || !byId("standing").textContent; // those on stage must keep seeing theirs
    byId("play-sound").hidden = !soundBlocked; // any click starts it
    setText(byId("notice"), `${state === "reconnecting" ? t("Connection lost. Reconnecting…") : ""} ${this.#notice}`.trim());
    const unseen = watches || Boolean(this.#meeting.me?.language);
    byId("microphone").hidden = watches;
    byId("camera").hidden = unseen;
    byId("screen").hidden = unseen || role === "guest" || !navigator.mediaDevices?.getDisplayMedia;
    dress(byId("screen"), "screen", sharing ? t("Stop sharing your screen") : t("Share your screen"), sharing ? "on" : "");
    dress(byId("layout"), memory.even ? "speaker" : "gallery", memory.even ? t("Show the speaker") : t("Show the gallery"));
    byId("layout").hidden = watches && Boolean(this.#meeting.scene);
    byId("from-start").hidden = !watches || !this.#mayRewind();
    if (!watches) byId("replay", HTMLDialogElement).close(); // a host has brought them on stage
    byId("hand").hidden = role === "host";
    dress(byId("hand"), "hand", handRaised ? t("Lower your hand") : t("Raise your hand"), handRaised ? "on" : "");
    dress(byId("full-screen"), inTheatre() ? "shrink" : "expand", inTheatre() ? t("Leave full screen") : t("Full screen"));
    byId("settings").classList.toggle("watching", watches);
    this.#show.draw();
    this.#gallery.draw(this.#show.previews);
    this.#people.draw();
    listKeys();
    this.#report(this.#gallery.seats);
    if (activeElement?.closest("[hidden]") && byId("room").contains(activeElement)) byId("pictures").focus();
  };
}

/** Has a screen reader say something once. @param {string} words */
function announce(words) {
  if (!words) return;
  const line = byId("news").appendChild(element("p", {}, words));
  setTimeout(() => line.remove(), noticeLasts);
}

/** @param {Meeting} meeting */
function bindVolume(meeting) {
  const sliders = [...document.querySelectorAll("input")].filter(({ className }) => className === "volume");
  const set = (/** @type {number} */ volume) => {
    remember({ volume });
    meeting.setVolume(volume);
    for (const slider of sliders) slider.valueAsNumber = volume;
  };
  for (const slider of sliders) slider.oninput = () => set(slider.valueAsNumber);
  if (!byId("loudness").querySelector("svg")) byId("loudness").prepend(icon("volume"));
  set(memory.volume);
}

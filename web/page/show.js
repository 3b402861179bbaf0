// Backstage and live: the holding slide, the hosts' switch, and their look at what the audience sees.

import { airWords, isOnAir } from "./airing.js";
import { drawHoldingSlide, showPicture } from "./billing.js";
import { confirmThen, rest } from "./clicks.js";
import { byId, dress, setText } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";
import { Recording } from "./recording.js";
import { Setup } from "./setup.js";
import { Switcher } from "./switcher.js";
import { undecidedWords } from "./words.js";

/** @import { Meeting } from "../src/index.js" */

/** How often the countdown is drawn, and how long a host may take to notice that another has pressed the switch, in milliseconds. */
const tickEvery = 500;
const noticeSpan = 1000;

const interval = {
  question: "Go backstage?",
  consequence: "The audience gets the holding slide. Hosts and speakers see and hear only each other, until a host goes live.",
  yes: "Take us backstage",
};

export class Show {
  /** Whether somebody on stage has asked to see what the audience sees. */
  previews = false;
  #meeting;
  #room;
  #setup;
  #recording;
  #switcher;
  /** As last drawn. @type {string | undefined} */
  #scene;
  /** As last drawn. @type {boolean | undefined} */
  #backstage;
  #wasBackstage = false;

  /**
   * @param {Meeting} meeting
   * @param {{draw: () => void, tell: (words: string) => void, announce: (words: string) => void}} room
   * @param {AbortSignal} signal Says that the meeting is over.
   */
  constructor(meeting, room, signal) {
    this.#meeting = meeting;
    this.#room = room;
    this.#setup = new Setup(meeting);
    this.#switcher = new Switcher(meeting);
    this.#recording = new Recording(meeting, (words) => room.tell(words), (action, otherwise) => this.#attempt(action, otherwise));
    const timer = setInterval(() => this.#drawSlide(), tickEvery);
    signal.addEventListener("abort", () => clearInterval(timer));
    byId("go-live").onclick = () => this.#attempt(meeting.host.goLive(), "still backstage");
    byId("go-backstage").onclick = () => confirmThen(interval, () => this.#attempt(meeting.host.goBackstage(), "still live to each other"));
    byId("preview-audience").onclick = () => {
      this.previews = !this.previews;
      room.draw();
    };
  }

  get #title() {
    return this.#meeting.event?.title || (this.#meeting.me?.meeting ?? "");
  }

  draw() {
    const { backstage, held, role, event } = this.#meeting;
    const onStage = role === "host" || role === "speaker";
    this.previews &&= onStage;
    if (!backstage && !memory.sawLive) remember({ sawLive: true });
    this.#wasBackstage ||= backstage;
    document.title = `${this.#title} · Trunkline`;
    setText(byId("title"), this.#title);
    showPicture("logo", event?.logo);
    byId("room").classList.toggle("rehearsing", backstage && onStage);
    byId("room").classList.toggle("holding", held || (backstage && this.previews));
    setText(byId("phase"), held ? "" : backstage ? "Backstage" : event || this.#wasBackstage ? t("Live") : "");
    setText(byId("show-note"), this.previews ? "The stage shows what the audience sees." : backstage && onStage ? "The audience cannot see or hear you yet." : "");
    byId("go-live").hidden = role !== "host" || !backstage;
    byId("go-backstage").hidden = role !== "host" || backstage;
    byId("preview-audience").hidden = !onStage;
    dress(byId("preview-audience"), "eye", this.previews ? "Return to your own view" : "See what the audience sees", this.previews ? "on" : "");
    this.#drawSlide();
    this.#setup.draw();
    this.#drawScene();
    this.#recording.draw();
    if (backstage === this.#backstage) return;
    if (this.#backstage !== undefined) rest(byId("go-live"), noticeSpan);
    if (this.#wasBackstage) this.#room.announce(held ? t("The meeting is not live. It will start here by itself.") : backstage ? "You are backstage." : t("The meeting is live."));
    this.#backstage = backstage;
  }

  #drawScene() {
    const meeting = this.#meeting;
    const { scene, backstage, role, me: { participant = "" } = {} } = meeting;
    this.#switcher.draw();
    setText(byId("air-note"), role === "audience" || meeting.me?.language ? "" : airWords(scene, { participant, backstage, shares: Boolean(meeting.published("screen")) }));
    byId("air-note").classList.toggle("on", !backstage && isOnAir(scene, participant));
    const before = this.#scene;
    this.#scene = JSON.stringify(scene);
    // The names of those who come on air can follow the scene.
    if (before !== this.#scene && !backstage) setTimeout(() => meeting.scene === scene && meeting.state !== "ended" && this.#room.announce(`On air: ${this.#switcher.words}.`), tickEvery);
  }

  #drawSlide() {
    const { backstage, over, event = {} } = this.#meeting;
    const starts = Date.parse(event.starts ?? "");
    const paused = memory.sawLive && !(starts > Date.now());
    if (backstage) drawHoldingSlide(this.#title, event, paused ? t("We will be right back") : over ? t("This event has ended") : "");
  }

  /**
   * @param {Promise<{unreached: string[]}>} action
   * @param {string} otherwise How those are whom it has not reached.
   */
  #attempt(action, otherwise) {
    action.then(
      ({ unreached }) => unreached.length > 0 && this.#room.tell(`Some servers are out of reach (${unreached.join(", ")}). Any people on them are ${otherwise}.`),
      (error) => this.#room.tell(undecidedWords(error)),
    );
  }
}

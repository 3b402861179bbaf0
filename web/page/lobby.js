import { readToken } from "../src/index.js";
import { byId, setText, showScreen } from "./dom.js";
import { demoEntry, invitation, invitedEntry, tokenIn } from "./entry.js";
import { failureWords } from "./words.js";

/** @import { Devices } from "./devices.js" */
/** @import { Entry, Site } from "./entry.js" */

const levelEvery = 80;

/** Where a person checks their camera and microphone before they join. */
export class Lobby {
  #devices;
  #demo;
  #token = byId("token", HTMLInputElement);
  #rooms = byId("room-choice", HTMLSelectElement);
  #previewing = false;
  #stopLevel = () => {};

  /**
   * @param {Site} site
   * @param {Devices} devices
   * @param {(entry: Entry) => Promise<void>} join
   */
  constructor({ demo }, devices, join) {
    this.#devices = devices;
    this.#demo = demo;
    this.#token.value = invitation();
    devices.bindButton(byId("lobby-camera"), "camera");
    devices.bindButton(byId("lobby-microphone"), "microphone");
    devices.bindChoices(byId("lobby-devices"));
    devices.on("track", (kind) => this.#preview(kind));
    devices.on("problem", (words) => setText(byId("lobby-problem"), words));

    byId("token-field").hidden = Boolean(demo || this.#claims());
    for (const id of ["name-field", "room-field", "status-link"]) byId(id).hidden = !demo;
    byId("status-link", HTMLAnchorElement).href = demo?.status ?? "";
    this.#rooms.append(...(demo?.rooms ?? []).map(({ name, title }) => new Option(title, name)));
    this.#token.oninput = this.#rooms.onchange = () => this.#draw();
    addEventListener("hashchange", () => location.reload());
    byId("entry").onsubmit = (event) => {
      event.preventDefault();
      void this.#submit(join);
    };
  }

  open() {
    showScreen("lobby");
    this.#previewing = false;
    this.#draw();
    byId(this.#demo ? "name" : this.#claims() ? "join" : "token").focus();
  }

  #claims() {
    try {
      return readToken(tokenIn(this.#token.value));
    } catch {
      return undefined;
    }
  }

  #draw() {
    const claims = this.#claims();
    const sends = this.#demo ? !this.#demo.rooms[this.#rooms.selectedIndex]?.watch_only : Boolean(claims && claims.role !== "audience");
    let note = "Open the link in your invitation, or paste it here.";
    if (this.#demo) note = "Open this page in a second tab to meet yourself from another region.";
    else if (claims) note = `You join as ${claims.name || claims.participant}${sends ? "" : ", to watch and listen"}.`;
    setText(byId("lobby-title"), claims && !this.#demo ? claims.meeting : "Join a meeting");
    setText(byId("lobby-note"), note);
    byId("preview").hidden = !sends;
    if (sends === this.#previewing) return;
    this.#previewing = sends;
    setText(byId("preview-note"), "Starting your camera…");
    void this.#devices.set("camera", sends);
    void this.#devices.set("microphone", sends);
  }

  /** @param {string} kind */
  #preview(kind) {
    const shown = !byId("lobby").hidden;
    if (kind === "camera") {
      const track = shown ? this.#devices.tracks.get(kind) : undefined;
      byId("preview-video", HTMLVideoElement).srcObject = track ? new MediaStream([track]) : null;
      setText(byId("preview-note"), track ? "" : "Your camera is off");
    } else if (kind === "microphone") {
      const track = shown ? this.#devices.tracks.get(kind) : undefined;
      this.#stopLevel();
      this.#stopLevel = track ? showLevel(track, byId("level", HTMLMeterElement)) : () => {};
      byId("level").hidden = !track;
    }
  }

  /** @param {(entry: Entry) => Promise<void>} join */
  async #submit(join) {
    const button = byId("join");
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true"; // a disabled button would lose the focus
    setText(button, "Joining…");
    setText(byId("lobby-problem"), "");
    try {
      if (!this.#demo && !this.#claims()) return setText(byId("lobby-problem"), "That is not an invitation link or a token.");
      await join(this.#demo ? await demoEntry(this.#rooms.value, byId("name", HTMLInputElement).value) : invitedEntry(tokenIn(this.#token.value)));
      this.#preview("camera");
      this.#preview("microphone");
    } catch (error) {
      setText(byId("lobby-problem"), failureWords(error));
    } finally {
      button.ariaDisabled = null;
      setText(button, "Join");
    }
  }
}

/**
 * @param {MediaStreamTrack} track
 * @param {HTMLMeterElement} meter
 * @returns {() => void} Stops it.
 */
function showLevel(track, meter) {
  const context = new AudioContext();
  const analyser = context.createAnalyser();
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    meter.value = Math.max(Math.sqrt(Math.max(...samples, 0)), 0.8 * meter.value);
  }, levelEvery);
  return () => {
    clearInterval(timer);
    void context.close();
  };
}

import { Emitter } from "../src/async.js";
import { dress, element, setChildren } from "./dom.js";
import { memory, remember } from "./memory.js";
import { deviceWords, forbiddenWords } from "./words.js";

/** @import { Kind } from "../src/index.js" */

const choices = /** @type {const} */ ([
  { name: "camera", type: "videoinput", label: "Camera" },
  { name: "microphone", type: "audioinput", label: "Microphone" },
  { name: "output", type: "audiooutput", label: "Speakers" },
]);

/**
 * The person's own camera, microphone and screen. One that is off is released, so its light goes out.
 * @extends {Emitter<{wish: Kind, track: Kind, output: string, problem: string}>}
 */
export class Devices extends Emitter {
  /** @type {Map<Kind, MediaStreamTrack>} */
  tracks = new Map();
  /** Whether the person may turn a kind on. @type {(kind: Kind) => boolean} */
  allowed = () => false;
  /** The latest request for each kind. An earlier one that is granted late is dropped. @type {Map<Kind, {on: boolean}>} */
  #requests = new Map();

  /** Whether a kind is on, or on its way. @param {Kind} kind */
  wanted(kind) {
    return this.#requests.get(kind)?.on ?? false;
  }

  /**
   * Turns a kind on or off, also for after a reload.
   * @param {Kind} kind
   * @param {boolean} on
   */
  async set(kind, on) {
    if (on && !this.allowed(kind)) return this.emit("problem", forbiddenWords);
    if (kind !== "screen") remember({ [kind]: on });
    await this.#switch(kind, on);
  }

  /** Puts the camera and the microphone as the person last had them, as far as that is allowed. */
  restore() {
    for (const kind of /** @type {const} */ (["camera", "microphone"])) void this.#switch(kind, memory[kind] && this.allowed(kind));
  }

  /** Turns off what is not allowed. It stays off when it is allowed again. */
  dropForbidden() {
    for (const kind of /** @type {const} */ (["camera", "microphone", "screen"])) {
      const on = kind === "screen" ? this.wanted(kind) : memory[kind];
      if (on && !this.allowed(kind)) void this.set(kind, false);
    }
  }

  /**
   * @param {Kind} kind
   * @param {boolean} on
   */
  async #switch(kind, on) {
    const request = { on };
    this.#requests.set(kind, request);
    this.emit("wish", kind);
    this.tracks.get(kind)?.stop(); // a phone opens one camera at a time
    let track;
    try {
      track = on ? (await this.#open(kind)).getTracks()[0] : undefined;
    } catch (error) {
      const cancelled = kind === "screen" && error instanceof Error && error.name === "NotAllowedError";
      if (!cancelled && this.#requests.get(kind) === request) this.emit("problem", deviceWords(kind === "screen" ? "screen sharing" : kind, error));
    }
    if (this.#requests.get(kind) !== request) return track?.stop();
    if (on && !track && kind !== "screen") remember({ [kind]: false }); // it is shown as off
    if (track) {
      track.onended = () => this.set(kind, false);
      this.tracks.set(kind, track);
    } else {
      this.tracks.delete(kind);
      request.on = false;
      this.emit("wish", kind);
    }
    this.emit("track", kind);
  }

  /** @param {Kind} kind */
  toggle(kind) {
    return this.set(kind, !this.wanted(kind));
  }

  stop() {
    for (const kind of this.#requests.keys()) void this.#switch(kind, false);
  }

  /**
   * Keeps a button for a camera or a microphone up to date.
   * @param {HTMLElement} button
   * @param {"camera" | "microphone"} kind
   */
  bindButton(button, kind) {
    const [turnOff, turnOn] = kind === "camera" ? ["Turn camera off", "Turn camera on"] : ["Mute", "Unmute"];
    const draw = () => {
      if (this.wanted(kind)) dress(button, kind, turnOff);
      else dress(button, `${kind}-off`, turnOn, "off");
      button.toggleAttribute("data-repeats", this.wanted(kind)); // any click may turn it off
    };
    button.onclick = () => this.toggle(kind);
    this.on("wish", draw);
    draw();
  }

  /**
   * Keeps a list of each type of device up to date. A browser names them only once one is allowed.
   * @param {HTMLElement} parent
   */
  bindChoices(parent) {
    const fields = choices.map(({ name, type, label }) => {
      const select = element("select", { name, onchange: () => this.#choose(name, select.value) });
      return { name, type, select, field: element("label", {}, label, select) };
    });
    const draw = async () => {
      const all = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
      for (const { name, type, select } of fields) {
        const current = (name !== "output" && this.tracks.get(name)?.getSettings().deviceId) || memory.chosen[name];
        const found = all.filter(({ kind, deviceId }) => kind === type && deviceId);
        select.replaceChildren(...found.map(({ label, deviceId }, index) => new Option(label || `Device ${index + 1}`, deviceId, false, deviceId === current)));
      }
      setChildren(parent, fields.filter(({ select }) => select.length > 0).map(({ field }) => field));
    };
    navigator.mediaDevices?.addEventListener("devicechange", draw);
    this.on("track", draw);
    this.on("output", draw);
    void draw();
  }

  /**
   * @param {"camera" | "microphone" | "output"} name
   * @param {string} deviceId
   */
  #choose(name, deviceId) {
    remember({ chosen: { ...memory.chosen, [name]: deviceId } });
    if (name === "output") this.emit("output", deviceId);
    else if (this.wanted(name)) void this.set(name, true);
  }

  /** @param {Kind} kind */
  #open(kind) {
    if (kind === "screen") return navigator.mediaDevices.getDisplayMedia({ video: { width: { max: 1920 }, height: { max: 1200 }, frameRate: { max: 15 } } });
    const deviceId = memory.chosen[kind] ? { exact: memory.chosen[kind] } : undefined;
    return navigator.mediaDevices.getUserMedia(kind === "camera" ? { video: { deviceId, width: 1280, height: 720, frameRate: 30 } } : { audio: { deviceId } });
  }
}

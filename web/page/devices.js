import { Emitter, sleep } from "../src/async.js";
import { isSecond } from "./clicks.js";
import { dress } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";
import { deviceFault, faultWords, forbiddenWords } from "./words.js";

/** @import { Kind } from "../src/index.js" */
/** @import { Fault } from "./words.js" */

const inputs = /** @type {const} */ (["camera", "microphone"]);
const types = { camera: "videoinput", microphone: "audioinput" };

/** A screen's sound is sent as it is. All of the system's is offered only where the browser can leave the meeting's own out. */
const screenWishes = () => ({
  video: { width: { max: 1920 }, height: { max: 1200 }, frameRate: { max: 30 } },
  audio: { channelCount: 2, echoCancellation: false, noiseSuppression: false, autoGainControl: false, restrictOwnAudio: true },
  systemAudio: "restrictOwnAudio" in navigator.mediaDevices.getSupportedConstraints() ? "include" : "exclude",
});

/** Nobody answers a browser's question, or unplugs a device that has just opened, within so many milliseconds. */
const reactionTime = 300;
const lookEvery = 2000;

const list = async () => ((await navigator.mediaDevices?.enumerateDevices?.().catch(() => [])) ?? []).filter(({ deviceId }) => deviceId);

/**
 * The person's own camera, microphone and screen. One that is off is released, so its light goes out.
 * A chosen device is used while it is plugged in, and the system's default otherwise.
 * @extends {Emitter<{wish: Kind, track: Kind, listed: void, output: string, problem: string}>} An empty problem says that the last has passed.
 */
export class Devices extends Emitter {
  /** @type {Map<Kind, MediaStreamTrack>} */
  tracks = new Map();
  /** That of the shared screen, if the person has shared it too. @type {MediaStreamTrack | undefined} */
  screenSound;
  /** Those that the browser names. @type {MediaDeviceInfo[]} */
  listed = [];
  /** The id of the speakers to play on, or empty for the default. */
  output = "";
  /** Whether the person may turn a kind on. @type {(kind: Kind) => boolean} */
  allowed = () => false;
  /** The latest request for each kind. An earlier one that is granted late is dropped. @type {Map<Kind, {on: boolean}>} */
  #requests = new Map();
  /** Why the camera or the microphone last failed, while that may still be so. @type {Map<Kind, Fault>} */
  #faults = new Map();
  /** The devices that were plugged in at the last look. @type {string[]} */
  #followed = [];

  constructor() {
    super();
    navigator.mediaDevices?.addEventListener("devicechange", () => this.#followPlugs());
    for (const name of inputs) {
      const watch = (/** @type {PermissionStatus} */ permission) => {
        permission.onchange = () => permission.state !== "denied" && this.#faults.get(name) === "blocked" && this.#noteFault(name);
      };
      navigator.permissions?.query({ name }).then(watch, () => {}); // not every browser knows these names
    }
    void this.#followPlugs().then(() => this.#watchPlugs());
  }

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
    for (const kind of inputs) void this.#switch(kind, memory[kind] && this.allowed(kind));
  }

  /** Turns off what is not allowed. It stays off when it is allowed again. */
  dropForbidden() {
    for (const kind of /** @type {const} */ ([...inputs, "screen"])) {
      const on = kind === "screen" ? this.wanted(kind) : memory[kind];
      if (on && !this.allowed(kind)) void this.set(kind, false);
    }
  }

  /** @param {Kind} kind */
  toggle(kind) {
    return this.set(kind, !this.wanted(kind));
  }

  stop() {
    for (const kind of this.#requests.keys()) void this.#switch(kind, false);
  }

  /**
   * @param {"camera" | "microphone" | "output"} name
   * @param {string} deviceId
   */
  choose(name, deviceId) {
    remember({ chosen: { ...memory.chosen, [name]: deviceId } });
    if (name === "output") void this.relist();
    else if (this.wanted(name)) void this.set(name, true);
  }

  async relist() {
    this.listed = await list();
    const output = this.#isListed(memory.chosen.output) ? memory.chosen.output : "";
    if (output !== this.output) this.emit("output", (this.output = output));
    this.emit("listed", undefined);
  }

  /**
   * Keeps a button for a camera or a microphone up to date.
   * @param {HTMLElement} button
   * @param {"camera" | "microphone"} kind
   */
  bindButton(button, kind) {
    const [turnOff, turnOn] = kind === "camera" ? [t("Turn camera off"), t("Turn camera on")] : [t("Mute"), t("Unmute")];
    const draw = () => {
      if (this.wanted(kind)) dress(button, kind, turnOff);
      else dress(button, `${kind}-off`, turnOn, "off");
      button.toggleAttribute("data-repeats", this.wanted(kind)); // any click may turn it off
    };
    button.onclick = (click) => void ((this.wanted(kind) || !click.isTrusted || !isSecond(click)) && this.toggle(kind)); // a script's clicks are meant
    button.onmousedown = (event) => event.preventDefault(); // with the focus, a later Space would press it
    this.on("wish", draw);
    draw();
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
    if (kind === "screen") this.screenSound?.stop();
    const askedAt = performance.now();
    let track, sound, fault;
    try {
      const stream = on && (await this.#open(kind));
      if (stream) [track, sound] = [...stream.getVideoTracks(), ...stream.getAudioTracks()];
    } catch (error) {
      fault = deviceFault(error);
    }
    if (this.#requests.get(kind) !== request) return [track, sound].forEach((late) => late?.stop());
    if (kind === "screen") this.screenSound = sound;
    if (kind !== "screen" && (on || this.#faults.get(kind) === "paused")) this.#noteFault(kind, fault);
    if (kind !== "screen" && fault) remember({ [kind]: false }); // it is shown as off
    // A picker that was cancelled gives the error of one that was never shown.
    const cancelled = fault === "declined" || (fault === "blocked" && performance.now() - askedAt > reactionTime);
    if (kind === "screen" && fault && !cancelled) this.emit("problem", faultWords([[kind, fault]]));
    if (track) {
      const openedAt = performance.now();
      track.onended = () => this.#replace(kind, performance.now() - openedAt > reactionTime);
      if (kind !== "screen") track.onmute = track.onunmute = ({ type }) => this.#noteFault(kind, type === "mute" ? "paused" : undefined);
      this.tracks.set(kind, track);
      void this.relist();
    } else {
      this.tracks.delete(kind);
      request.on = false;
      this.emit("wish", kind);
    }
    this.emit("track", kind);
  }

  /**
   * Follows a track that has ended by itself. Speech goes on by another microphone, but no other camera starts unasked.
   * @param {Kind} kind
   * @param {boolean} worked
   */
  async #replace(kind, worked) {
    await this.set(kind, kind === "microphone" && worked);
    const successor = this.tracks.get(kind);
    if (successor) this.emit("problem", t("Your microphone was disconnected. You are now heard through {device}.", { device: successor.label || t("another") }));
    else if (kind !== "screen" && !this.#faults.has(kind)) this.#noteFault(kind, "unplugged");
  }

  /** Chromium on Linux has no event for a device that only the sound server knows, such as a Bluetooth headset. */
  async #watchPlugs() {
    for (;;) {
      await sleep(lookEvery);
      if (this.#faults.size > 0 || Object.values(memory.chosen).some(Boolean)) await this.#followPlugs();
    }
  }

  async #followPlugs() {
    const before = this.#followed;
    const ids = (this.#followed = (await list()).map(({ kind, deviceId }) => `${kind} ${deviceId}`));
    if (ids.join() === before.join()) return;
    await this.relist();
    for (const kind of inputs) {
      const cameIn = ids.some((id) => id.startsWith(types[kind]) && !before.includes(id));
      if (cameIn && ["absent", "unplugged"].includes(this.#faults.get(kind) ?? "")) this.#noteFault(kind);
      const track = this.tracks.get(kind);
      const used = this.wanted(kind) && track?.readyState === "live" && track.getSettings().deviceId;
      if (used && used !== memory.chosen[kind] && this.#isListed(memory.chosen[kind])) void this.#switch(kind, true);
      else if (used && before.includes(`${types[kind]} ${used}`) && !this.#isListed(used)) void this.#replace(kind, true); // a sound server has moved it unasked
    }
  }

  /** @param {string} id */
  #isListed(id) {
    return this.listed.some(({ deviceId }) => deviceId === id);
  }

  /**
   * @param {Kind} kind
   * @param {Fault} [fault] Without one, the last has passed.
   */
  #noteFault(kind, fault) {
    if (fault) this.#faults.set(kind, fault);
    else if (!this.#faults.delete(kind)) return;
    this.emit("problem", faultWords([...this.#faults].sort()));
  }

  /** @param {Kind} kind */
  async #open(kind) {
    const { mediaDevices } = navigator;
    if (kind === "screen") return mediaDevices.getDisplayMedia(screenWishes());
    const open = (/** @type {ConstrainDOMString | undefined} */ deviceId) =>
      mediaDevices.getUserMedia(kind === "camera" ? { video: { deviceId, width: 1280, height: 720, frameRate: 30 } } : { audio: { deviceId } });
    const exact = memory.chosen[kind];
    return exact ? open({ exact }).catch((error) => (deviceFault(error) === "absent" ? open(undefined) : Promise.reject(error))) : open(undefined);
  }
}

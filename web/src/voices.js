import { isHeld, play } from "./autoplay.js";

/**
 * An RTCRtpReceiver, or the like. One with an `output` is silent until that plays too.
 * @typedef {object} Receiver
 * @property {MediaStreamTrack} track
 * @property {import("./autoplay.js").Player} [output]
 * @property {() => {source: number}[]} getContributingSources
 * @property {() => {timestamp: number, audioLevel?: number}[]} [getSynchronizationSources]
 */

/** A voice is heard above this level, from 0 to 1 (about -40 dB), and for this many milliseconds after. */
const audible = 0.01;
const lingers = 400;

/** Plays the voices that the relay picks. */
export class Voices {
  /** @type {Receiver[]} */
  #receivers = [];
  /** @type {HTMLAudioElement[]} */
  #players = [];
  #output = "";
  #volume = 1;
  #onchange;

  /** @param {() => void} onchange Called when `blocked` changes. */
  constructor(onchange) {
    this.#onchange = onchange;
  }

  /** The browser plays nothing until the person clicks or presses a key. */
  get blocked() {
    return this.#allPlayers.some(isHeld);
  }

  get #allPlayers() {
    return [...this.#players, ...new Set(this.#receivers.flatMap(({ output }) => output ?? []))];
  }

  /** @param {Receiver[]} receivers Replace those that it played before. */
  play(receivers) {
    this.#receivers = receivers;
    for (const player of this.#players) player.srcObject = null;
    this.#players = receivers.map(({ track }) => Object.assign(new Audio(), { srcObject: new MediaStream([track]) }));
    this.setVolume(this.#volume);
    if (this.#output) this.setOutput(this.#output).catch(() => {}); // an unplugged device leaves the default
    for (const player of this.#allPlayers) play(player, this.#onchange);
  }

  /** @param {string} deviceId */
  async setOutput(deviceId) {
    this.#output = deviceId;
    await Promise.all(this.#players.map((player) => player.setSinkId?.(deviceId)));
  }

  /** @param {number} volume */
  setVolume(volume) {
    this.#volume = volume;
    for (const player of this.#players) Object.assign(player, { volume, muted: volume === 0 }); // iOS heeds only the second
  }

  /** The sources that are heard just now. */
  speaking() {
    const now = performance.timeOrigin + performance.now();
    return this.#receivers.flatMap((receiver) => {
      const [packet] = receiver.getSynchronizationSources?.() ?? [];
      const [voice] = receiver.getContributingSources();
      return packet && voice && now - packet.timestamp < lingers && (packet.audioLevel ?? 0) > audible ? [voice.source] : [];
    });
  }
}

import { isHeld, play } from "./autoplay.js";
import { borrowAudio, returnAudio } from "./elements.js";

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
/** As in protocol/language.go: the floor's share of the volume under an interpreter, and the silence after which it returns. */
const floorGain = 0.2;
const floorReturnsAfter = 1500;
/** Its gain falls and rises by so much at each look, which is every so many milliseconds. */
const [fall, rise, lookEvery] = [0.4, 0.1, 50];

/** Plays the voices that the relay picks. */
export class Voices {
  /** @type {Receiver[]} */
  #receivers = [];
  /** @type {HTMLAudioElement[]} */
  #players = [];
  #output = "";
  #volume = 1;
  #onchange;
  #isInterpreter;
  #interpreted = false;
  #timer = 0;
  #interpreterAt = -Infinity;
  #gain = 1;

  /**
   * @param {() => void} onchange Called when `blocked` changes.
   * @param {(source: number) => boolean} isInterpreter
   */
  constructor(onchange, isInterpreter) {
    this.#onchange = onchange;
    this.#isInterpreter = isInterpreter;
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
    this.#players.forEach(returnAudio);
    this.#players = receivers.map(({ track }) => Object.assign(borrowAudio(), { srcObject: new MediaStream([track]) }));
    this.setInterpreted(this.#interpreted);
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
    for (const [slot, player] of this.#players.entries()) {
      const floor = this.#gain < 1 && !this.#isInterpreter(this.#receivers[slot]?.getContributingSources()[0]?.source ?? 0);
      player.volume = floor ? volume * this.#gain : volume;
      player.muted = volume === 0 || (floor && player.volume === 1); // iOS heeds only this
    }
  }

  /** @param {boolean} interpreted Whether a language is chosen, so that the floor is to give way to it. */
  setInterpreted(interpreted) {
    this.#interpreted = interpreted;
    clearInterval(this.#timer);
    if (interpreted && this.#players.length > 0) this.#timer = setInterval(() => this.#quietenFloor(), lookEvery);
    else this.#gain = 1;
    this.setVolume(this.#volume);
  }

  #quietenFloor() {
    const now = performance.now();
    if (this.speaking().some(this.#isInterpreter)) this.#interpreterAt = now;
    this.#gain = now - this.#interpreterAt < floorReturnsAfter ? Math.max(floorGain, this.#gain - fall) : Math.min(1, this.#gain + rise);
    this.setVolume(this.#volume);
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

import { Deferred } from "../async.js";
import { Passage } from "../routes.js";
import { askForReport, bigEndian, check, endOfMessage, firstAudioSSRC, firstVideoSSRC, messageOf, packetsOf, pictureLoss, readRTP, report } from "./rtp.js";
import { DecodedVoice } from "./sound.js";
import { DecodedSlot } from "./video.js";

/** @import { Line } from "../line.js" */
/** @import { Watcher } from "../slot.js" */
/** @import { Shape } from "../transport.js" */

/** The protocol's names for codecs, and WebCodecs'. */
const codecs = Object.entries({ VP8: "vp8", H264: "avc1.42e01f" });

/** What takes a `Transport`'s place where only HTTPS passes: media comes on the WebSocket, and WebCodecs decodes it. It sends none. */
export class Tunnel {
  /** @type {Deferred<void>} */
  connected = new Deferred();
  passage = new Passage("https");
  slots;
  voices;
  sends = false;
  sending = false;
  makesKeyframes = false;
  /** It ends only with its WebSocket, and has no ICE. */
  broken = false;
  reached = true;
  gathering = false;
  thin = false;
  /** @type {() => unknown} */
  counts = () => undefined;

  #line;
  #closed = false;
  #bytes = 0;
  #messages = 0;
  /** When each message came that has not been reported, in microseconds. @type {number[]} */
  #arrivals = [];

  /**
   * @param {Shape} shape
   * @param {Watcher} watcher
   * @param {Line} line
   */
  constructor({ slots, voices }, watcher, line) {
    this.#line = line;
    const lag = { by: 0, at: -Infinity };
    this.slots = Array.from({ length: slots }, (_, i) => new DecodedSlot(watcher.onframe, () => this.#tell(pictureLoss(firstVideoSSRC + i)), lag));
    const slotOf = (/** @type {number} */ microphone) => {
      const camera = watcher.cameraOf(microphone);
      return this.slots.filter(({ source }) => source === camera).sort((a, b) => b.cameAt - a.cameAt)[0]; // one that it has left keeps its last frame
    };
    this.voices = Array.from({ length: voices }, () => new DecodedVoice(slotOf));
    line.onmedia = (message) => this.#receive(message);
  }

  /** What a join has in place of an offer. */
  async describe() {
    const checks = await Promise.all(codecs.map(([, codec]) => VideoDecoder.isConfigSupported({ codec }).catch(() => undefined)));
    return { slots: this.slots.length, voices: this.voices.length, codecs: codecs.flatMap(([name], i) => (checks[i]?.supported ? name : [])) };
  }

  /** Follows the relay's answer. */
  accept() {
    this.#tell([check]);
  }

  publications() {
    return [];
  }

  async send() {}

  makeKeyframe() {}

  /** A few of the figures that WebRTC has, under its names. @returns {Promise<RTCStatsReport>} */
  async stats() {
    const video = this.slots.map(({ counts, frame }, i) => ({ id: `${firstVideoSSRC + i}`, kind: "video", frameWidth: frame?.picture.displayWidth, ...counts }));
    const audio = this.voices.map(({ counts }, i) => ({ id: `${firstAudioSSRC + i}`, kind: "audio", ...counts }));
    return new Map([...video, ...audio].map((one) => [one.id, { type: "inbound-rtp", ...one }]));
  }

  /** How many bytes have come from the relay. */
  async received() {
    return this.#bytes;
  }

  close() {
    if (this.#closed) return;
    this.#closed = true;
    this.#line.onmedia = () => {};
    for (const part of [...this.slots, ...this.voices]) part.close();
  }

  /** @param {number[]} packet */
  #tell(packet) {
    this.#line.sendMedia(messageOf(packet));
  }

  /** @param {ArrayBuffer} message */
  #receive(message) {
    const now = performance.now();
    this.#bytes += message.byteLength;
    for (const view of packetsOf(message)) {
      const kind = view.getUint8(0);
      const packet = kind > 0x7f ? readRTP(view) : undefined;
      if (packet) (this.voices[packet.ssrc - firstAudioSSRC] ?? this.slots[packet.ssrc - firstVideoSSRC])?.receive(packet, now);
      if (kind === check) this.connected.resolve();
      if (kind === endOfMessage || kind === askForReport) this.#arrivals.push(Math.round(1000 * now));
      if (kind === askForReport) this.#report();
    }
  }

  #report() {
    const times = this.#arrivals.splice(0);
    this.#tell([report, ...bigEndian(this.#messages, 2), ...times.flatMap((time) => bigEndian(time))]);
    this.#messages += times.length;
  }
}

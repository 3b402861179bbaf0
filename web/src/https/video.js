import { PlayoutClock } from "./clock.js";
import { Assembler } from "./frames.js";

/** @import { Frame } from "../slot.js" */
/** @import { Encoded } from "./frames.js" */
/** @import { Packet } from "./rtp.js" */

/** All times are in milliseconds. A picture keeps to its voice for this long after that has stopped. */
const followFor = 10_000;
/** A greater gap between sound and picture comes of a wrong date. */
const longestHold = 1000;
/** A decoder that has held a frame for this long, while more came, is started afresh. */
const longestBacklog = 1500;
/** While the decoder catches up, a picture is drawn only this often. */
const hurriedDrawing = 100;
const askEvery = 1000;

/**
 * How long a picture has lately waited for its voice. A tunnel's slots share it, so that slides and silent faces keep to the sound too.
 * @typedef {{by: number, at: number}} Lag
 */

/** The same as a VideoSlot, for a tunnel. Frames wait encoded, since a decoder has few pictures to lend. */
export class DecodedSlot {
  /** Its last picture. @type {Frame | undefined} */
  frame;
  /** The source of the last frame that has come, and when that was. */
  source = 0;
  cameAt = 0;
  counts = { packetsReceived: 0, framesDecoded: 0, pliCount: 0 };
  #assembler = new Assembler();
  #clock = new PlayoutClock(90);
  /** The offset at which the source's voice plays. @type {{offset: number, at: number} | undefined} */
  #voice;
  /** @type {(Encoded & {time: number})[]} */
  #waiting = [];
  /** @type {(Encoded & {timestamp: number, since: number})[]} */
  #decoding = [];
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #config = "";
  #timer = 0;
  #shownAt = 0;
  #askedAt = -Infinity;
  #onframe;
  #askForKeyframe;
  #lag;

  /**
   * @param {(frame: Frame) => void} onframe
   * @param {() => void} askForKeyframe
   * @param {Lag} lag
   */
  constructor(onframe, askForKeyframe, lag) {
    this.#lag = lag;
    this.#onframe = onframe;
    this.#askForKeyframe = askForKeyframe;
  }

  /** @param {Packet} packet @param {number} now */
  receive(packet, now) {
    this.counts.packetsReceived++;
    const frame = this.#assembler.add(packet);
    if (!frame) return;
    if (frame.source !== this.source) this.#voice = undefined;
    [this.source, this.cameAt] = [frame.source, now];
    this.#waiting.push({ ...frame, time: this.#clock.arrive(frame.rtpTimestamp, now) });
    this.#decodeDue();
  }

  /** When the picture with a timestamp could be shown, by this slot's own needs. @param {number} timestamp */
  earliest(timestamp) {
    return this.#clock.timeOf(timestamp) + this.#clock.offset;
  }

  /**
   * Has the picture with a timestamp shown as its sound is heard.
   * @param {number} timestamp
   * @param {number} heardAt
   */
  follow(timestamp, heardAt) {
    const offset = heardAt - this.#clock.timeOf(timestamp);
    if (Math.abs(offset - this.#clock.offset) > longestHold) return;
    const before = this.#voice?.offset ?? offset;
    this.#voice = { offset: before + (offset - before) / 4, at: performance.now() }; // a sound card's clock moves in steps
    Object.assign(this.#lag, { by: this.#voice.offset - this.#clock.quickest, at: this.#voice.at });
  }

  close() {
    clearTimeout(this.#timer);
    this.#stopDecoder();
    this.frame?.picture.close();
    this.frame = undefined;
  }

  /** A source's first picture waits for no other's voice. @param {number} now */
  #offsetAt(now) {
    if (this.#voice && now - this.#voice.at < followFor) return this.#voice.offset;
    const lags = this.frame?.source === this.source && now - this.#lag.at < followFor;
    return Math.max(this.#clock.offset, this.#clock.quickest + (lags ? this.#lag.by : 0));
  }

  #decodeDue = () => {
    clearTimeout(this.#timer);
    const now = performance.now();
    const offset = this.#offsetAt(now);
    for (let next; (next = this.#waiting[0]); this.#waiting.shift()) {
      const wait = next.time + offset - now;
      if (wait >= 1) return void (this.#timer = setTimeout(this.#decodeDue, wait));
      this.#decode(next, now);
    }
  };

  /** @param {Encoded & {time: number}} frame @param {number} now */
  #decode(frame, now) {
    const backlog = this.#decoding.findLast(({ since }) => now - since > longestBacklog);
    if (backlog && this.#decoder?.decodeQueueSize) this.#stopDecoder();
    if (frame.config) this.#configure(frame.config);
    if (this.#decoder?.state !== "configured") return this.#ask(now);
    const timestamp = Math.round(1000 * frame.time);
    this.#decoding.push({ ...frame, timestamp, since: now });
    try {
      this.#decoder.decode(new EncodedVideoChunk({ type: frame.config ? "key" : "delta", timestamp, data: frame.data }));
    } catch {
      this.#stopDecoder(); // it is no keyframe after all
    }
  }

  /** @param {VideoDecoderConfig} config */
  #configure(config) {
    if (this.#decoder?.state !== "configured") {
      this.#stopDecoder();
      this.#decoder = new VideoDecoder({ output: (picture) => this.#show(picture), error: () => this.#ask(performance.now()) });
    }
    if (this.#config !== JSON.stringify(config)) this.#decoder.configure({ ...config, optimizeForLatency: true });
    this.#config = JSON.stringify(config);
  }

  #stopDecoder() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    [this.#decoding, this.#config] = [[], ""];
  }

  /** @param {number} now */
  #ask(now) {
    if (now - this.#askedAt < askEvery) return;
    this.#askedAt = now;
    this.counts.pliCount++;
    this.#askForKeyframe();
  }

  /** @param {VideoFrame} picture */
  #show(picture) {
    const frame = this.#decoding.splice(0, 1 + this.#decoding.findIndex(({ timestamp }) => timestamp === picture.timestamp)).at(-1);
    const now = performance.now();
    this.counts.framesDecoded++;
    if (!frame || frame.passed || (this.#decoder?.decodeQueueSize && now - this.#shownAt < hurriedDrawing)) return picture.close();
    this.frame?.picture.close();
    this.#shownAt = now;
    this.#onframe((this.frame = { source: frame.source, picture, rtpTimestamp: frame.rtpTimestamp }));
  }
}

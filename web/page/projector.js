// Draws a recording's pictures to a clock. A media element would stall wherever a screen rests or nobody has a camera.

import { colourSpaceOf } from "../src/colours.js";

/** @import { Frame } from "./archive.js" */

/** How many frames may wait to be decoded, and to be shown. A hardware decoder stops if more of its frames are held. */
const mostQueued = 6;
const mostReady = 3;

/** For VP8 whose sender has stated none, where WebCodecs would assume BT.709. @type {VideoColorSpaceInit} */
const vp8Colours = { matrix: "smpte170m", primaries: "bt709", transfer: "bt709", fullRange: false };

/** The canvas for a speaker's name. */
const cardSize = /** @type {const} */ ([1280, 720]);

export class Projector {
  #canvas;
  #source;
  /** @type {VideoDecoder | undefined} */
  #decoder;
  /** What the decoder was made for. */
  #format = "";
  /** The decoder is giving up its last frames, and then needs a keyframe. */
  #draining = false;
  /** The next frame to decode. */
  #cursor = { place: 0, frame: 0 };
  /** @type {{picture: VideoFrame, turns: number, name: string}[]} */
  #ready = [];
  /** Frames before this time only lead up to a seek's. */
  #showFrom = 0;
  /** The keyframes since the picture on the canvas that this browser cannot decode. @type {Set<{at: number, codec: string}>} */
  #refused = new Set();
  /** Whether it knows where to decode from. */
  cued = false;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {{now: () => number, segment: (place: number) => {frames: Frame[]} | undefined}} source `now` is in seconds.
   */
  constructor(canvas, source) {
    this.#canvas = canvas;
    this.#source = source;
  }

  /** The codec that this browser cannot decode, while its pictures last. */
  get lacks() {
    return [...this.#refused].find(({ at }) => at <= this.#source.now() * 1e6)?.codec ?? "";
  }

  /** The first segment that it still needs. */
  get place() {
    return this.#cursor.place;
  }

  /** Drops all, and leaves the picture standing until the next cue. */
  stop() {
    this.#close();
    for (const { picture } of this.#ready.splice(0)) picture.close();
    this.cued = false;
  }

  /**
   * Starts from the last keyframe before now, in segments that have all come.
   * @param {number} first
   * @param {number} last
   */
  cue(first, last) {
    const now = this.#source.now() * 1e6;
    [this.#cursor, this.#showFrom, this.cued, this.#refused] = [{ place: first, frame: 0 }, -1, true, new Set()];
    for (let place = first; place <= last; place++) {
      this.#source.segment(place)?.frames.forEach(({ at, codec }, frame) => {
        if (at <= now) this.#showFrom = at;
        if (at <= now && codec) this.#cursor = { place, frame };
      });
    }
    if (this.#showFrom < 0) this.#canvas.getContext("2d")?.reset();
  }

  /** Shows what is due, and decodes ahead. */
  advance = () => {
    const now = this.#source.now() * 1e6;
    const due = this.#ready.splice(0, this.#ready.filter(({ picture }) => picture.timestamp <= now).length);
    const newest = due.at(-1);
    if (newest && newest.picture.timestamp >= this.#showFrom) this.#draw(newest);
    for (const { picture } of due) picture.close();
    while (this.cued && !this.#draining && this.#ready.length < mostReady && (this.#decoder?.decodeQueueSize ?? 0) < mostQueued && this.#feed(now));
  };

  /**
   * @param {number} now
   * @returns {boolean} Whether there may be more.
   */
  #feed(now) {
    const cursor = this.#cursor;
    const frames = this.#source.segment(cursor.place)?.frames;
    if (!frames) return false;
    // A decoder that is too slow skips to the newest keyframe that is due.
    for (const [index, { at, codec }] of frames.entries()) if (codec && at <= now && index > cursor.frame) cursor.frame = index;
    const frame = frames[cursor.frame];
    if (!frame) {
      this.#cursor = { place: cursor.place + 1, frame: 0 };
      return true;
    }
    const format = [frame.codec, frame.width, frame.height, frame.turns, frame.colour, frame.name].join();
    if (frame.codec && this.#decoder && format !== this.#format) {
      this.drain();
      return false;
    }
    if (frame.codec && !this.#decoder) this.#open(frame, format);
    cursor.frame++;
    try {
      this.#decoder?.decode(new EncodedVideoChunk({ type: frame.codec ? "key" : "delta", timestamp: frame.at, data: frame.data }));
    } catch {
      this.#close(); // until the next keyframe
    }
    return true;
  }

  /** Has the decoder give up the frames that it holds, when no more of their kind follow. */
  drain() {
    const decoder = this.#decoder;
    if (!decoder || this.#draining) return;
    this.#draining = true;
    const done = () => {
      if (decoder === this.#decoder) this.#close();
      this.advance();
    };
    decoder.flush().then(done, done);
  }

  /**
   * @param {Frame} keyframe
   * @param {string} format
   */
  #open({ at, codec = "", width, height, turns = 0, colour, name = "" }, format) {
    const refused = this.#refused;
    const decoder = new VideoDecoder({
      output: (picture) => {
        // The frames that lead up to a seek's can take most of a second, so their keyframe stands in.
        if (picture.timestamp === at && at < this.#showFrom) this.#draw({ picture, turns, name });
        this.#ready.push({ picture, turns, name });
        this.advance();
      },
      error: (error) => {
        if (error.name === "NotSupportedError") refused.add({ at, codec }); // a decode may have found it closed first
        if (decoder === this.#decoder) this.#close();
      },
    });
    decoder.ondequeue = this.advance;
    const colorSpace = codec !== "vp8" ? undefined : colour ? colourSpaceOf(new DataView(Uint8Array.from(colour).buffer)) : vp8Colours;
    decoder.configure({ codec, colorSpace, codedWidth: width, codedHeight: height, optimizeForLatency: true });
    [this.#decoder, this.#format] = [decoder, format];
  }

  #close() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    [this.#decoder, this.#draining] = [undefined, false];
  }

  /** @param {{picture: VideoFrame, turns: number, name: string}} ready */
  #draw({ picture, turns, name }) {
    const canvas = this.#canvas;
    const { displayWidth, displayHeight, timestamp } = picture;
    for (const keyframe of this.#refused) if (keyframe.at < timestamp) this.#refused.delete(keyframe);
    const [width, height] = name ? cardSize : turns % 2 ? [displayHeight, displayWidth] : [displayWidth, displayHeight];
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    Object.assign(canvas.dataset, { at: timestamp / 1e6, name });
    const pen = canvas.getContext("2d");
    if (!pen) return;
    pen.reset();
    pen.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(90 * turns));
    if (!name) return pen.drawImage(picture, -displayWidth / 2, -displayHeight / 2);
    Object.assign(pen, { font: `${height / 10}px system-ui, sans-serif`, fillStyle: "white", textAlign: "center", textBaseline: "middle" });
    pen.fillText(name, 0, 0, 0.9 * width);
  }
}

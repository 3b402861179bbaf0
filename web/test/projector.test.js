import assert from "node:assert/strict";
import { test } from "node:test";

import { Projector } from "../page/projector.js";

const h264 = "avc1.42c01e";

/** Plays a keyframe at each second, in a browser with no H.264 that says so only at `settle`. @param {string[]} codecs */
function play(codecs) {
  /** @type {(() => void)[]} */
  const queued = [];
  class VideoDecoder {
    state = "unconfigured";
    decodeQueueSize = 0;

    /** @param {{output: (picture: object) => void, error: (error: Error) => void}} callbacks */
    constructor(callbacks) {
      this.callbacks = callbacks;
    }

    /** @param {{codec: string}} config */
    configure({ codec }) {
      this.state = codec === h264 ? "closed" : "configured";
      if (codec === h264) queued.push(() => this.callbacks.error(new DOMException("", "NotSupportedError")));
    }

    /** @param {{timestamp: number}} chunk */
    decode({ timestamp }) {
      if (this.state === "closed") throw new DOMException("", "InvalidStateError");
      queued.push(() => this.callbacks.output({ timestamp, close() {} }));
    }

    flush = () => new Promise(() => {});
    close() {}
  }
  Object.assign(globalThis, { VideoDecoder, EncodedVideoChunk: Object });
  const frames = codecs.map((codec, second) => ({ at: second * 1e6, codec }));
  const clock = { now: 0 };
  const canvas = /** @type {any} */ ({ dataset: {}, getContext: () => null });
  const projector = new Projector(canvas, /** @type {any} */ ({ now: () => clock.now, segment: (/** @type {number} */ place) => (place === 0 ? { frames } : undefined) }));
  projector.cue(0, 0);
  /** @param {number} now */
  return function settle(now) {
    clock.now = now;
    projector.advance();
    while (queued.length > 0) queued.shift()?.();
    return projector.lacks;
  };
}

test("a codec is named as lacking though its decoder had closed before it said so", () => {
  assert.equal(play([h264])(0), h264);
});

test("a lacking codec is named until a later picture is shown, and not only decoded", () => {
  const settle = play([h264, "vp8"]);
  assert.deepEqual([0, 0.9, 1].map(settle), [h264, h264, ""]);
});

// Puts packets of video together as the frames that WebCodecs takes. A tunnel loses none, and keeps their order.

import { colourSpaceOf } from "../colours.js";
import { colourId, copyId } from "./rtp.js";

/** @import { Packet } from "./rtp.js" */

/**
 * @typedef {object} Encoded
 * @property {number} source
 * @property {number} rtpTimestamp
 * @property {Uint8Array} data
 * @property {VideoDecoderConfig} [config] Set on a keyframe.
 * @property {boolean} passed It is sent again only so that a resting source's present picture can be decoded.
 */

const vp8PayloadType = 96;
const earlyCopy = 1;

/** Takes the descriptor off (RFC 7741, 4.2). @param {Uint8Array} payload */
function vp8Parts(payload) {
  const [first = 0, flags = 0, pictureId = 0] = payload;
  if (!(first & 0x80)) return [payload.subarray(1)];
  const idSize = flags & 0x80 ? 1 + (pictureId >> 7) : 0;
  return [payload.subarray(2 + idSize + (flags & 0x40 ? 1 : 0) + (flags & 0x30 ? 1 : 0))];
}

const startCode = Uint8Array.of(0, 0, 0, 1);
const [nalIDR, nalSPS, nalSTAPA, nalFUA] = [5, 7, 24, 28];

/** Turns a payload into Annex B (RFC 6184, 5.6 to 5.8). A unit's first part follows `startCode`. @param {Uint8Array} payload */
function h264Parts(payload) {
  const [first = 0, second = 0] = payload;
  if ((first & 0x1f) === nalFUA) return second & 0x80 ? [startCode, Uint8Array.of((first & 0xe0) | (second & 0x1f), ...payload.subarray(2))] : [payload.subarray(2)];
  if ((first & 0x1f) !== nalSTAPA) return [startCode, payload];
  const parts = [];
  for (let at = 1; at < payload.length; ) {
    const end = at + 2 + 256 * (payload[at] ?? 0) + (payload[at + 1] ?? 0);
    parts.push(startCode, payload.subarray(at + 2, end));
    at = end;
  }
  return parts;
}

/** A keyframe's, which a relay opens with its parameter sets. @param {Uint8Array[]} parts */
function h264Config(parts) {
  const unit = (/** @type {number} */ type) => parts.find(([first = 0], i) => parts[i - 1] === startCode && (first & 0x1f) === type);
  const profile = unit(nalIDR) && unit(nalSPS)?.subarray(1, 4);
  return profile && { codec: `avc1.${[...profile].map((byte) => byte.toString(16).padStart(2, "0")).join("")}` };
}

/** @param {Uint8Array[]} parts */
function joined(parts) {
  const whole = new Uint8Array(parts.reduce((sum, { length }) => sum + length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

/** Gathers one slot's packets. */
export class Assembler {
  /** @type {Uint8Array[]} */
  #parts = [];
  #timestamp = 0;

  /** @param {Packet} packet @returns {Encoded | undefined} The frame that it ends. */
  add({ source, payloadType, timestamp, marker, extensions, payload }) {
    if (payload.length === 0) return undefined; // padding
    if (timestamp !== this.#timestamp) this.#parts = []; // a frame that the relay gave up is followed by a keyframe
    this.#timestamp = timestamp;
    const isVP8 = payloadType === vp8PayloadType;
    this.#parts.push(...(isVP8 ? vp8Parts(payload) : h264Parts(payload)));
    if (!marker) return undefined;
    const parts = this.#parts.splice(0);
    const data = joined(parts);
    const vp8Config = () => ((data[0] ?? 1) & 1 ? undefined : { codec: "vp8", colorSpace: colourSpaceOf(extensions.get(colourId)) });
    return { source, rtpTimestamp: timestamp, data, config: isVP8 ? vp8Config() : h264Config(parts), passed: extensions.get(copyId)?.getUint8(0) === earlyCopy };
  }
}

// The library does without much that a browser may lack. These it needs.

import { videoFormats } from "./encodings.js";

/** @typedef {[string, () => unknown][]} Needs */

/** @type {Needs} */
const always = [
  ["WebSockets", () => WebSocket],
  ["ResizeObserver", () => ResizeObserver],
  ["Array.toSorted", () => Array.prototype.toSorted],
];

/** @type {Needs} */
const forWebRTC = [
  ["WebRTC", () => RTCPeerConnection.prototype.addTransceiver],
  ["RTCRtpReceiver.getContributingSources", () => RTCRtpReceiver.prototype.getContributingSources],
  ["RTCRtpReceiver.getCapabilities", () => RTCRtpReceiver.getCapabilities],
  ["VP8 or H.264 video", () => videoFormats(RTCRtpReceiver.getCapabilities("video"), "VP8").some(({ mimeType }) => mimeType !== "video/rtx")],
];

/** A page has WebCodecs only in a secure context. @type {Needs} */
const forHTTPS = [["WebCodecs", () => VideoDecoder && AudioDecoder && AudioContext && MediaStream]];

/** @param {Needs} needs */
function firstLack(needs) {
  const lacks = (/** @type {() => unknown} */ find) => {
    try {
      return !find();
    } catch {
      return true; // what is turned off has no global
    }
  };
  return needs.find(([, find]) => lacks(find))?.[0];
}

export const hasWebRTC = () => !firstLack(forWebRTC);
export const hasWebCodecs = () => !firstLack(forHTTPS);

/** Names the first thing that a meeting needs and this browser lacks, if there is one. WebCodecs will do in place of WebRTC. */
export const missingFeature = () => firstLack(always) ?? (hasWebCodecs() ? undefined : firstLack(forWebRTC));

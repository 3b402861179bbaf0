// What a browser sends, and which of it a picture of some size needs.

/** @import { Kind, Layer } from "./protocol.js" */

/** The widest picture, in device pixels, for which a camera's low and medium layers will do: a quarter above their own. */
const widestLow = 400;
const widestMedium = 800;
/** Beyond two device pixels to a CSS pixel, nobody sees the difference in video. */
const densest = 2;

/** Each layer is half as wide as the next. */
const layers = {
  camera: [
    { rid: "l", maxBitrate: 150_000, maxFramerate: 15 },
    { rid: "m", maxBitrate: 500_000, maxFramerate: 30 },
    { rid: "h", maxBitrate: 1_500_000, maxFramerate: 30 },
  ],
  // With temporal layers, Chromium leaves a slide's text blurred.
  screen: [
    { rid: "l", maxBitrate: 250_000, maxFramerate: 5, scalabilityMode: "L1T1" },
    { rid: "m", maxBitrate: 2_000_000, maxFramerate: 30, scalabilityMode: "L1T1" },
  ],
};

/** Chromium encodes two layers only from this many pixels, and three only from four times as many. */
const pixelsForTwo = 480 * 270;

/**
 * The simulcast layers of a track, lowest first. A small picture has fewer that are active, so that
 * its top layer is still at full size.
 * @param {"camera" | "screen"} kind
 * @param {{width?: number, height?: number}} size
 * @returns {RTCRtpEncodingParameters[]}
 */
export function encodingsFor(kind, { width = 1280, height = 720 }) {
  const pixels = width * height;
  const top = Math.min(layers[kind].length - 1, pixels >= 4 * pixelsForTwo ? 2 : pixels >= pixelsForTwo ? 1 : 0);
  return layers[kind].map((layer, index) => ({ ...layer, active: index <= top, scaleResolutionDownBy: 2 ** Math.max(0, top - index) }));
}

/**
 * The least layer that fills a box of this size, in CSS pixels.
 * @param {Kind} kind
 * @param {{width: number, height: number}} box
 * @param {number} density
 * @returns {Layer}
 */
export function layerFor(kind, { width, height }, density) {
  const pixels = Math.min(width, (height * 16) / 9) * Math.min(density, densest);
  if (pixels <= widestLow) return "low";
  return pixels <= widestMedium || kind === "screen" ? "medium" : "high";
}

/**
 * Those of a browser's video formats that a relay carries, with one codec first. Leaving the rest
 * out keeps an offer with many slots small.
 * @param {RTCRtpCapabilities | null} capabilities
 * @param {string} first
 */
export function videoFormats(capabilities, first) {
  const named = (/** @type {RTCRtpCodec} */ format, /** @type {string} */ name) => format.mimeType.toLowerCase() === `video/${name.toLowerCase()}`;
  // Every H.264 decoder takes the baseline profiles, whose profile-level-id starts with 42.
  const baseline = ({ sdpFmtpLine = "" }) => sdpFmtpLine.includes("packetization-mode=1") && sdpFmtpLine.includes("profile-level-id=42");
  return (capabilities?.codecs ?? [])
    .filter((format) => named(format, "VP8") || named(format, "rtx") || (named(format, "H264") && baseline(format)))
    .sort((a, b) => Number(named(b, first)) - Number(named(a, first)));
}

/**
 * Chromium mixes two channels of sound into one unless its own offer says this (RFC 7587, 6.1).
 * @param {string} offer
 */
export const withStereo = (offer) => offer.replace(/^a=fmtp:(?!.*[ ;]stereo=).*useinbandfec=1/gm, "$&;stereo=1");

/**
 * A relay answers with the formats of the offer, and this one would have a microphone sent in two channels, at twice the rate.
 * Only a screen's sound keeps it, at a rate for music.
 * @param {string} answer
 * @param {string | null} [music] That section's mid.
 */
export function withoutStereo(answer, music) {
  const settle = (/** @type {string} */ section) => section.replaceAll(";stereo=1", section.includes(`a=mid:${music}\r`) ? "$&;maxaveragebitrate=128000" : "");
  return answer.split(/^(?=m=)/m).map(settle).join("");
}

/**
 * Chromium answers a request for one layer's keyframe with keyframes of all, unless the answer's format says otherwise.
 * Every section says it, since a payload type must mean the same throughout a bundle.
 * @param {string} answer
 */
export function withKeyframesByLayer(answer) {
  const format = /^(a=rtpmap:(\d+) (?:VP8|H264)\/90000\r\n)(?:a=fmtp:\2 (.*)\r\n)?/gm;
  return answer.replace(format, (_, map, type, parameters) => `${map}a=fmtp:${type} ${parameters ? `${parameters};` : ""}x-google-per-layer-pli=1\r\n`);
}

/**
 * Takes the orientation extension out of an answer's sections on which we send. A phone or tablet then
 * turns its camera's pixels itself, which viewers in Firefox need, since that lacks the extension.
 * @param {string} answer
 */
export function withoutSentOrientation(answer) {
  const strip = (/** @type {string} */ section) => section.replace(/^a=extmap:\d+ urn:3gpp:video-orientation\r\n/m, "");
  return answer.split(/^(?=m=)/m).map((section) => (section.includes("a=recvonly") ? strip(section) : section)).join("");
}

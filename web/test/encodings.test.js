import assert from "node:assert/strict";
import { test } from "node:test";
import { Effort } from "../src/effort.js";
import { withKeyframesByLayer, withoutSentOrientation } from "../src/encodings.js";

test("a handheld device receives orientations, and sends none", () => {
  const orientation = "a=extmap:13 urn:3gpp:video-orientation\r\n";
  const slot = `m=video 9\r\na=sendonly\r\n${orientation}`;
  const uplink = (extension = "") => `m=video 9\r\na=recvonly\r\n${extension}a=rtpmap:96 VP8/90000\r\n`;
  assert.equal(withoutSentOrientation(`v=0\r\n${slot}${uplink(orientation)}${uplink(orientation)}`), `v=0\r\n${slot}${uplink()}${uplink()}`);
});

test("each video format asks for keyframes by layer, and keeps its parameters", () => {
  const answer = (vp8 = "", h264 = "") => `a=rtpmap:96 VP8/90000\r\n${vp8}a=rtpmap:97 rtx/90000\r\na=fmtp:97 apt=96\r\na=rtpmap:102 H264/90000\r\na=fmtp:102 packetization-mode=1${h264}\r\n`;
  assert.equal(withKeyframesByLayer(answer()), answer("a=fmtp:96 x-google-per-layer-pli=1\r\n", ";x-google-per-layer-pli=1"));
});

test("a starved camera shrinks its top layer, stops it, and tries again ever more slowly", () => {
  const effort = new Effort();
  const secondsToChange = (qualityLimitationReason, framesPerSecond) => {
    for (let second = 1; second < 1000; second++) if (effort.update([{ type: "outbound-rtp", rid: "m", qualityLimitationReason, framesPerSecond }])) return [second, effort.limit];
  };
  const shrunk = { scaleResolutionDownBy: 4 / 3 };
  assert.equal(secondsToChange("bandwidth", 5), undefined);
  assert.deepEqual(secondsToChange("cpu", 20), [1, shrunk]);
  assert.equal(secondsToChange("cpu", 20), undefined);
  assert.deepEqual(secondsToChange("cpu", 13), [1, { active: false }]);
  assert.deepEqual(secondsToChange("none", 30), [30, shrunk]);
  assert.deepEqual(secondsToChange("none", 30), [60, {}]);
});

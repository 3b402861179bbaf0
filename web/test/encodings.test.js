import assert from "node:assert/strict";
import { test } from "node:test";
import { withoutSentOrientation } from "../src/encodings.js";

test("a handheld device receives orientations, and sends none", () => {
  const orientation = "a=extmap:13 urn:3gpp:video-orientation\r\n";
  const slot = `m=video 9\r\na=sendonly\r\n${orientation}`;
  const uplink = (extension = "") => `m=video 9\r\na=recvonly\r\n${extension}a=rtpmap:96 VP8/90000\r\n`;
  assert.equal(withoutSentOrientation(`v=0\r\n${slot}${uplink(orientation)}${uplink(orientation)}`), `v=0\r\n${slot}${uplink()}${uplink()}`);
});

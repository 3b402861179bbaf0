import assert from "node:assert/strict";
import { test } from "node:test";

import { RestingScreen } from "../src/resting.js";

/** Each look has the frames that the track has made, that its two layers have sent, and that the last repeat's sink has had. */
function repeatsAt(...looks) {
  const screen = new RestingScreen();
  const statsOf = ([frames, ...sent]) => [{ type: "media-source", frames }, ...sent.slice(0, 2).map((framesSent, id) => ({ type: "outbound-rtp", id, active: true, framesSent }))];
  return looks.flatMap((look, at) => (screen.wantsRepeat(statsOf(look), look[3] ?? 0) ? [at] : []));
}

test("a screen is repeated until every layer has sent a frame", () => {
  assert.deepEqual(repeatsAt([0, 0, 0], [1, 1, 0], [2, 2, 1], [2, 2, 1]), [0, 1]);
});

test("a last frame that an encoder has dropped is repeated at rest, until it is sent", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [2, 2, 1], [2, 2, 1], [3, 3, 1], [3, 3, 1], [4, 4, 2], [4, 4, 2]), [2, 4]);
});

test("a screen is not repeated while it moves", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [2, 2, 2], [30, 5, 15], [60, 10, 30]), []);
});

test("a screen that comes to rest is repeated once, since not every dropped frame is counted", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [1, 1, 1], [2, 2, 2, 1], [2, 2, 2], [2, 2, 2], [2, 2, 2]), [1]);
});

test("a frame that was dropped for coming right after a repeat is repeated too", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [1, 1, 1], [2, 2, 2, 2], [2, 2, 2], [3, 3, 3, 1], [3, 3, 3]), [1, 3]);
});

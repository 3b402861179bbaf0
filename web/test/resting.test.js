import assert from "node:assert/strict";
import { test } from "node:test";

import { RestingScreen } from "../src/resting.js";

/** Each look has the frames that the track has made, and that its two layers have sent. */
function repeatsAt(...looks) {
  const screen = new RestingScreen();
  const statsOf = ([frames, ...sent]) => [{ type: "media-source", frames }, ...sent.map((framesSent, id) => ({ type: "outbound-rtp", id, active: true, framesSent }))];
  return looks.flatMap((look, at) => (screen.wantsRepeat(statsOf(look)) ? [at] : []));
}

test("a screen is repeated until every layer has sent a frame", () => {
  assert.deepEqual(repeatsAt([0, 0, 0], [1, 1, 0], [2, 2, 1], [2, 2, 1]), [0, 1]);
});

test("a last frame that an encoder has dropped is repeated at rest, until it is sent", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [2, 2, 1], [2, 2, 1], [3, 3, 1], [3, 3, 1], [4, 4, 2], [4, 4, 2]), [2, 4]);
});

test("a screen is not repeated while it moves, or if nothing was dropped", () => {
  assert.deepEqual(repeatsAt([1, 1, 1], [2, 2, 2], [2, 2, 2], [30, 5, 15], [60, 10, 30]), []);
});

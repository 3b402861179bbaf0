import assert from "node:assert/strict";
import { test } from "node:test";

import { capturedApart, holdsFor } from "../src/lips.js";

test("a date is compared with a timestamp across the timestamp's wrap", () => {
  const wrap = (84_000 * 2 ** 32) / 90;
  assert.deepEqual([capturedApart(wrap + 100, 2 ** 32 - 9000), capturedApart(wrap - 100, 9000)].map(Math.round), [200, -200]);
});

test("only what would play early is held, and not for a gap that nobody notices", () => {
  const holds = (gap, pictureNeeds = 30) => Object.values(holdsFor(gap, { least: 40, actual: 40 }, { least: pictureNeeds }));
  assert.deepEqual([holds(10), holds(200), holds(-200), holds(0, 300), holds(990)], [[0, 0], [230, 0], [0, 255], [300, 0], [1000, 0]]);
  assert.deepEqual(holdsFor(10, { least: 40, actual: 240 }, { least: 30 }), { sound: 0, picture: 245 }); // after a voice that was held
});

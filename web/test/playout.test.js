import assert from "node:assert/strict";
import { test } from "node:test";

import { holdsFor } from "../src/lips.js";
import { Playout } from "../src/playout.js";

/** Gives a Playout so many seconds of a line, and returns its delay. */
function line(playout = new Playout()) {
  const video = { type: "inbound-rtp", kind: "video", packetsReceived: 0, nackCount: 0 };
  return (/** @type {number} */ seconds, { nacks = 0, roundTrip = 0.04, thin = false }) => {
    for (let i = 0; i < seconds; i++) {
      video.packetsReceived += 300;
      video.nackCount += nacks;
      playout.update([video, { type: "candidate-pair", nominated: true, responsesReceived: 2, totalRoundTripTime: 2 * roundTrip }], thin);
    }
    return playout.delay;
  };
}

test("a line has a playout delay only while it loses packets or is thin", () => {
  const run = line();
  assert.equal(run(20, {}), 0);
  assert.equal(run(1, { nacks: 2 }), 0);
  assert.equal(run(5, { nacks: 3 }), 110);
  assert.equal(run(5, { nacks: 3, roundTrip: 0.05 }), 110);
  assert.equal(run(5, { nacks: 3, roundTrip: 0.4 }), 300);
  assert.equal(run(12, {}), 0);
  assert.deepEqual([run(1, { thin: true }), run(1, {}), run(8, {}), run(2, {})], [110, 220, 220, 0]);
});

test("lips stay with the sound above that delay", () => {
  assert.deepEqual(holdsFor(40, { actual: 225, least: 60 }, { actual: 185, least: 30 }, 200), { sound: 225, picture: 200 });
  assert.deepEqual(holdsFor(-60, { actual: 200, least: 60 }, { actual: 185, least: 30 }, 200), { sound: 200, picture: 275 });
});

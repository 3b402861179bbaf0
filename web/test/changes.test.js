// Seeded changes of all that a client can ask for, just before, during and just after a fault of its relay.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { outcomeOf, tokenFor, trackOf, World } from "./world.js";

const seeds = 60;

/** Returns a function that draws whole numbers below a limit. */
function drawFrom(seed) {
  let count = 0;
  return (limit) => createHash("sha256").update(`${seed} ${count++}`).digest().readUInt32BE() % limit;
}

/** Each makes one change, and notes it in what the cluster should come to hold. */
function changesOf({ meeting }, want, draw) {
  const canvas = {};
  const coin = () => draw(2) === 1;
  return [
    async () => meeting.show(canvas, { source: (want.tile = 1 + draw(99)), layer: "low" }),
    () => meeting.raiseHand((want.raised = coin())),
    () => meeting.host.setMuted("ada", (want.muted = coin())),
    () => meeting.host.pinFloor((want.pinned = coin() ? 1 + draw(99) : undefined) ?? null),
    ...["camera", "screen"].map((kind) => () => {
      want[kind] = coin();
      return meeting.publish(kind, want[kind] ? trackOf("video") : null);
    }),
    () => meeting.takeFloor(),
  ];
}

for (const fault of ["crash", "drain", "pause"]) {
  for (let seed = 1; seed <= seeds; seed++) {
    test(`changes around a ${fault} all hold, with seed ${seed}`, async ({ mock }) => {
      const draw = drawFrom(seed);
      mock.method(Math, "random", () => draw(1000) / 1000);
      const world = new World(mock, () => tokenFor(3600, "host"));
      const want = { tile: undefined, raised: false, muted: undefined, pinned: undefined, camera: false, screen: false };
      const changes = changesOf(world, want, draw);
      world.roundTrip = 20 * (1 + draw(4));
      world.delays = ({ type }) => (["mute", "view", "publish"].includes(type) ? draw(150) : 0);
      await world.pass(1000 + 4000 * draw(2)); // with a spare, or not yet

      const [outcomes, faultAt, steps] = [[], 10, 20 + draw(fault === "pause" ? 90 : 30)];
      for (let step = 0; step < steps; step++) {
        if (step === faultAt) world[fault]();
        if (draw(2) === 1) outcomes.push(outcomeOf(changes[draw(changes.length)]()));
        await world.pass(10);
      }
      const leaving = draw(4) === 0 && outcomeOf(world.meeting.leave());
      await world.pass(3000);

      const { view, raised, muted, pinned, publish, left, socket } = world.held;
      if (leaving) return assert.deepEqual([leaving.state, left, raised, muted.ada, pinned], ["done", true, want.raised, want.muted, want.pinned]);
      assert.notEqual(socket.relay.name, "east-1");
      assert.deepEqual({ tile: view.tiles[0]?.source, raised, muted: muted.ada, pinned, camera: publish.includes("camera"), screen: publish.includes("screen") }, want);
      assert.deepEqual([world.meeting.handRaised, outcomes.filter(({ state }) => state !== "done")], [want.raised, []]);
    });
  }
}

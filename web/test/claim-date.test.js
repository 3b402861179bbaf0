import assert from "node:assert/strict";
import { test } from "node:test";

import { tokenFor, trackOf, World } from "./world.js";

test("a restated claim counts from its request, however late the ack", async ({ mock }) => {
  const world = new World(mock, () => tokenFor(3600, "speaker"));
  const at = {};
  world.delays = ({ type }) => (type === "take_floor" ? 200 : 0);
  world.refuses = ({ type, ago_ms }) => void (at[ago_ms ? "restated" : type] = performance.now());
  await world.pass(1000);
  void world.meeting.publish("camera", trackOf("video")).then(() => world.meeting.takeFloor());
  await world.pass(500);
  world.crash();
  await world.pass(2000);
  const { ago_ms, after_ms } = world.requests.findLast(({ type }) => type === "take_floor");
  const early = at.take_floor - (at.join + after_ms - ago_ms);
  assert.ok(early >= 0 && early <= 2 * world.roundTrip, `it is dated ${early} ms before the first claim`);
});

for (const [asks, want] of [[false, 1234], [true, undefined]]) {
  test(`a floor that came ${asks ? "by request is restated by its age alone" : "unasked is restated with its version"}`, async ({ mock }) => {
    const world = new World(mock, () => tokenFor(3600, "speaker"));
    await world.pass(1000);
    void world.meeting.publish("camera", trackOf("video")).then(() => asks && world.meeting.takeFloor());
    await world.pass(500);
    world.held.socket.tell({ type: "floor", source: "camera".length, claim: 1234 });
    await world.pass(500);
    world.crash();
    await world.pass(2000);
    const { ago_ms, claim } = world.requests.findLast(({ type }) => type === "take_floor");
    assert.deepEqual([ago_ms > 0, claim], [true, want]);
  });
}

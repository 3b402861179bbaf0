import assert from "node:assert/strict";
import { test } from "node:test";

import { outcomeOf, tokenFor, World } from "./world.js";

async function hosting(mock) {
  const world = new World(mock, () => tokenFor(3600, "host"));
  await world.pass(1000);
  return Object.assign(world, { sent: (type) => world.requests.filter((request) => request.type === type) });
}

async function holding(mock) {
  const world = await hosting(mock);
  world.refuses = ({ type }) => (type.endsWith("mute") ? "no_quorum" : undefined);
  world.adds = ({ type }) => (type === "mute" ? { applied: true, held: true, version: 7 } : {});
  world.failed = [];
  world.meeting.on("holdfailed", ({ participant, reason }) => world.failed.push([participant, reason]));
  const held = world.meeting.host.setMuted("bo", true).catch((error) => error.held);
  await world.pass(100);
  assert.equal(await held, true);
  return world;
}

async function failOver(world) {
  world.crash();
  await world.pass(3000);
}

test("a hold is stated to each new relay, with its first sequence and the version that it is retried on", async ({ mock }) => {
  const world = await holding(mock);
  await failOver(world);
  await failOver(world);
  const { sequence } = world.sent("mute")[0];
  assert.deepEqual(world.sent("mute").map((one) => [one.sequence, one.held, one.version]), [[sequence, undefined, 0], [sequence, true, 7], [sequence, true, 7]]);
  assert.deepEqual(world.failed, []);
});

const ends = {
  "this host lifts it": ({ meeting }) => meeting.host.setMuted("bo", false).catch(() => {}),
  "it has ended": ({ held }) => held.socket.tell({ type: "hold_ended", participant: "bo", hold: { type: "mute", kind: "microphone" } }),
};
for (const [when, end] of Object.entries(ends)) {
  test(`a hold is not stated again once ${when}`, async ({ mock }) => {
    const world = await holding(mock);
    void end(world);
    await world.pass(100);
    await failOver(world);
    assert.deepEqual([world.sent("mute").length, world.failed], [1, []]);
  });
}

test("a host is told of a hold that the next relay finds overruled", async ({ mock }) => {
  const world = await holding(mock);
  world.refuses = ({ type }) => (type === "mute" ? "superseded" : undefined);
  world.adds = () => ({});
  await failOver(world);
  await failOver(world);
  assert.deepEqual([world.sent("mute").length, world.failed], [2, [["bo", "superseded"]]]);
});

for (const [replies, want] of [[["unconfirmed"], "done"], [["no_quorum"], "no_quorum"], [["unconfirmed", "no_quorum"], "unconfirmed"], [Array(3).fill("unconfirmed"), "unconfirmed"]]) {
  test(`an action that gets ${replies.join(", ")} is ${want}`, async ({ mock }) => {
    const world = await hosting(mock);
    world.refuses = ({ type }) => (type === "go_live" ? replies[world.sent(type).length - 1] : undefined);
    const outcome = outcomeOf(world.meeting.host.goLive());
    await world.pass(1000);
    assert.equal(outcome.state, want);
    assert.equal(new Set(world.sent("go_live").map(({ sequence }) => sequence)).size, 1);
  });
}

import assert from "node:assert/strict";
import { test } from "node:test";

import { RestingScreen } from "../src/resting.js";
import { tokenFor, trackOf, World } from "./world.js";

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

/** A presenter whose first share has come to rest. As in Chromium, a canvas then makes a frame only for a new sink. */
async function presenter(mock) {
  const world = new World(mock, () => tokenFor(3600, "speaker"));
  const layer = { type: "outbound-rtp", id: "low", active: true, framesSent: 0, pliCount: 0 };
  const sent = [];
  globalThis.MediaStream = Set;
  document.createElement = () => ({
    getVideoPlaybackQuality: () => ({ totalVideoFrames: 1 }),
    set srcObject(stream) {
      this.stream = stream;
      layer.framesSent = sent.push(...(stream ?? []));
    },
    get srcObject() {
      return this.stream;
    },
  });
  await world.pass(500);
  for (const sender of world.senders) sender.getStats = async () => [{ type: "media-source", frames: sent.length }, { ...layer }];
  const share = async (track) => {
    void world.meeting.publish("screen", track);
    await world.pass(5000);
  };
  const first = trackOf("video");
  await share(first);
  return { world, layer, share, first, sentSince: ((before) => () => sent.slice(before))(sent.length) };
}

for (const how of ["in place of the first", "after a stop", "again"]) {
  test(`a resting screen that is shared ${how} is sent`, async ({ mock }) => {
    const { share, first, sentSince } = await presenter(mock);
    if (how !== "in place of the first") await share(null);
    const second = how === "again" ? first : trackOf("video");
    await share(second);
    assert.deepEqual(sentSince().map((track) => track === second), [true]);
  });
}

test("a resting screen is repeated when the relay asks for a keyframe", async ({ mock }) => {
  const { world, layer, sentSince } = await presenter(mock);
  layer.pliCount++;
  await world.pass(5000);
  assert.equal(sentSince().length, 1);
});

test("a resting screen is repeated when the relay asks by message", async ({ mock }) => {
  const { world, sentSince } = await presenter(mock);
  const { mid } = world.requests.findLast((request) => request.publish?.length).publish[0];
  world.held.socket.tell({ type: "keyframe", mid, rid: "low" });
  await world.pass(5000);
  assert.equal(sentSince().length, 1);
});

test("a source that was told `full` says so when it resumes", async ({ mock }) => {
  const { world } = await presenter(mock);
  const published = () => world.requests.findLast((request) => request.publish?.length).publish;
  world.held.socket.tell({ type: "status", source: "screen".length, reason: "full" });
  await world.pass(100);
  world.crash();
  await world.pass(500);
  assert.equal(published()[0].waited, true);
});

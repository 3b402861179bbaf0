import assert from "node:assert/strict";
import { test } from "node:test";

import { checkToken } from "../src/index.js";
import { outcomeOf, relays, tokenFor, trackOf, World } from "./world.js";

async function joined(mock, role) {
  const world = new World(mock, () => tokenFor(3600, role));
  await world.pass(1000);
  assertConnected(world);
  return world;
}

function assertConnected({ cause, meeting }) {
  assert.deepEqual([cause?.reason, meeting.state], [undefined, "connected"]);
}

const showTiles = ({ meeting }, count) => Array.from({ length: count }, (_, index) => meeting.show({}, { source: index + 1, layer: "low" }));

test("a client whose token expired while it was offline fetches another and comes back", async ({ mock }) => {
  const world = new World(mock, ({ offline }) => (offline ? Promise.reject(new TypeError("offline")) : tokenFor(60)));
  await world.pass(1000);
  assertConnected(world);
  world.goOffline();
  await world.pass(240_000);
  world.offline = false;
  await world.pass(70_000);
  assertConnected(world);
});

for (const [how, fetch] of Object.entries({ fails: () => Promise.reject(new TypeError("down")), hangs: () => new Promise(() => {}) })) {
  test(`a client whose token is refused waits for an application server that ${how}`, async ({ mock }) => {
    const world = new World(mock, ({ serverDown }) => (serverDown ? fetch() : tokenFor(3600)));
    await world.pass(1000);
    world.serverDown = true;
    world.refuses = () => (world.serverDown ? "bad_token" : undefined);
    world.crash();
    await world.pass(40_000);
    world.serverDown = false;
    await world.pass(11_000);
    assertConnected(world);
  });
}

test("a token ends a meeting only if more than one relay refuses it", async ({ mock }) => {
  const token = tokenFor(1e6);
  const world = new World(mock, () => token);
  await world.pass(1000);
  let refusals = 1;
  world.refuses = ({ type }) => (type === "join" && refusals-- > 0 ? "bad_token" : undefined);
  world.crash();
  await world.pass(3000);
  assertConnected(world);
  refusals = Infinity;
  world.crash();
  await world.pass(3000);
  assert.equal(world.cause?.reason, "bad_token");
});

for (const [when, wait] of Object.entries({ "before a failover": 1000, "during one": 0 })) {
  test(`a view that is refused ${when} does not end the meeting`, async ({ mock }) => {
    const world = await joined(mock);
    showTiles(world, 1);
    await world.pass(1000);
    showTiles(world, 65);
    await world.pass(wait);
    world.crash();
    await world.pass(3000);
    assertConnected(world);
    assert.equal(world.held.view.tiles.length, 1);
  });
}

test("a request that is too long to read fails alone", async ({ mock }) => {
  const world = await joined(mock, "host");
  world.delays = ({ type }) => (type === "mute" ? 500 : 0);
  world.refuses = ({ participant = "" }) => (participant.length > 1000 ? (world.held.socket.tell({ type: "closed", reason: "bad_request" }), "bad_request") : undefined);
  const outcomes = ["ada", "x".repeat(100_000)].map((participant) => outcomeOf(world.meeting.host.setMuted(participant, true)));
  await world.pass(3000);
  assertConnected(world);
  assert.deepEqual(outcomes.map(({ state }) => state), ["done", "bad_request"]);
});

test("a track that a relay refuses is dropped", async ({ mock }) => {
  const world = await joined(mock, "speaker");
  world.refuses = ({ publish }) => (publish?.length > 0 ? "bad_request" : undefined);
  const publishing = outcomeOf(world.meeting.publish("camera", trackOf("video")));
  await world.pass(100);
  world.crash();
  await world.pass(3000);
  assertConnected(world);
  assert.deepEqual([publishing.state, world.meeting.published("camera")], ["bad_request", undefined]);
});

test("tracks that change while there is no relay reach the next", async ({ mock }) => {
  const world = await joined(mock, "speaker");
  world.goOffline();
  await world.pass(100);
  const outcomes = [world.meeting.publish("camera", trackOf("video")), world.meeting.publish("screen", null)].map(outcomeOf);
  await world.pass(20_000);
  assert.deepEqual(outcomes.map(({ state }) => state), ["done", "done"]);
  world.offline = false;
  await world.pass(2000);
  assert.deepEqual(world.held.publish, ["camera"]);
});

test("a change of tracks says whether a relay has confirmed it", async ({ mock }) => {
  const world = await joined(mock, "speaker");
  const heard = world.meeting.publish("camera", trackOf("video"));
  await world.pass(100);
  world.pause();
  const cutOff = world.meeting.publish("camera", null);
  world.goOffline();
  await world.pass(100);
  const unheard = world.meeting.publish("screen", trackOf("video"));
  assert.deepEqual(await Promise.all([heard, cutOff, unheard]), [true, false, false].map((confirmed) => ({ confirmed })));
});

test("a track that the next relay refuses is dropped", async ({ mock }) => {
  const world = await joined(mock, "speaker");
  void world.meeting.publish("microphone", trackOf("audio"));
  await world.pass(100);
  world.refuses = ({ publish }) => (publish?.some(({ kind }) => kind === "camera") ? "bad_request" : undefined);
  world.crash();
  void world.meeting.publish("camera", trackOf("video"));
  await world.pass(3000);
  assertConnected(world);
  assert.deepEqual([world.meeting.published("camera"), world.held.publish], [undefined, ["microphone"]]);
});

for (const [what, refuses] of Object.entries({
  "has ended": ({ resume }) => (resume ? "ended" : undefined),
  "was never saved": ({ type, resume }) => (type !== "join" ? undefined : resume ? "ended" : "no_quorum"),
})) {
  test(`a client whose session ${what} begins another, with all that it had asked for`, async ({ mock }) => {
    const world = new World(mock, () => tokenFor(3600, "speaker"));
    world.refuses = refuses;
    await world.pass(1000);
    assertConnected(world);
    showTiles(world, 2);
    void world.meeting.publish("camera", trackOf("video"));
    void world.meeting.raiseHand(true);
    await world.pass(100);
    world.held = { muted: {}, publish: [] };
    world.crash();
    await world.pass(3000);
    assertConnected(world);
    assert.deepEqual([world.held.view.tiles.length, world.held.publish, world.held.raised], [2, ["camera"], true]);
  });
}

test("a leave during a failover reaches a relay, and sends it no media", async ({ mock }) => {
  const world = await joined(mock, "speaker");
  void world.meeting.publish("camera", trackOf("video"));
  await world.pass(100);
  world.senders = [];
  world.crash();
  await world.pass(10);
  const leaving = outcomeOf(world.meeting.leave());
  await world.pass(5000);
  assert.deepEqual([leaving.state, world.held.left, world.cause.reason], ["done", true, "left"]);
  assert.ok(world.senders.length > 0 && world.senders.every(({ track }) => !track));
});

test("a leave that no relay hears ends the meeting, and rejects each time", async ({ mock }) => {
  const world = await joined(mock);
  world.goOffline();
  const first = outcomeOf(world.meeting.leave());
  await world.pass(1100);
  assert.equal(world.meeting.state, "ended");
  await world.pass(4000);
  const second = outcomeOf(world.meeting.leave());
  await world.pass(5000);
  assert.deepEqual([first.state, second.state, world.sockets.size], ["disconnected", "disconnected", 0]);
});

for (const greeting of ["full", "overloaded"]) {
  test(`a client that only sends joins a relay that is ${greeting}`, async ({ mock }) => {
    const world = new World(mock, () => tokenFor(3600, "speaker"));
    world.greeting = greeting;
    await world.pass(5000);
    assertConnected(world);
    assert.equal(world.requests.filter(({ type }) => type === "join").length, 1);
  });
}

test("a hand that is raised during a hand-over reaches the next relay", async ({ mock }) => {
  const world = await joined(mock);
  world.roundTrip = 40;
  world.drain();
  await world.pass(100); // the next relay's hello is half a round trip away
  const raising = outcomeOf(world.meeting.raiseHand(true));
  await world.pass(3000);
  assert.notEqual(world.held.socket.relay.name, "east-1");
  assert.deepEqual([raising.state, world.held.raised], ["done", true]);
});

test("a hand drops if its owner was brought on stage between relays", async ({ mock }) => {
  const world = await joined(mock);
  void world.meeting.raiseHand(true);
  await world.pass(100);
  world.crash();
  world.held.role = "speaker";
  await world.pass(1000);
  assert.deepEqual([world.meeting.handRaised, world.held.raised], [false, false]);
});

test("a ruling is not repeated after its opposite was acknowledged", async ({ mock }) => {
  const world = await joined(mock, "host");
  world.delays = ({ type }) => (type === "mute" ? 500 : 0);
  const outcomes = [true, false].map((muted) => outcomeOf(world.meeting.host.setMuted("ada", muted)));
  await world.pass(100);
  world.crash();
  await world.pass(3000);
  assert.deepEqual([...outcomes.map(({ state }) => state), world.held.muted.ada], ["done", "done", false]);
});

test("a host's action names the version seen when it was made, and keeps its number in a repeat", async ({ mock }) => {
  const world = await joined(mock, "host");
  for (const version of [70, 60]) world.held.socket.tell({ type: "version", version });
  await world.pass(100);
  void world.meeting.host.setMuted("ada", true);
  await world.pass(100);
  world.delays = ({ type }) => (type === "pin_floor" ? 500 : 0);
  void world.meeting.host.pinFloor(7);
  world.held.socket.tell({ type: "version", version: 80 });
  await world.pass(100);
  world.crash();
  await world.pass(3000);
  const sent = world.requests.filter(({ sequence }) => sequence).map(({ version, sequence }) => `${version} ${sequence.split(":")[1]}`);
  assert.deepEqual(sent, ["70 1", "70 2", "70 2"]);
});

test("a ruling that finds no relay in time says whether it may hold, and is not made later", async ({ mock }) => {
  const world = await joined(mock, "host");
  const sent = outcomeOf(world.meeting.host.setMuted("ada", true));
  world.goOffline();
  await world.pass(100);
  const unsent = outcomeOf(world.meeting.host.setMuted("bo", true));
  await world.pass(11_000);
  world.offline = false;
  await world.pass(3000);
  assertConnected(world);
  assert.deepEqual([sent.state, unsent.state, world.held.muted], ["unconfirmed", "disconnected", {}]);
});

test("a relay that answers pings but not a request is left", async ({ mock }) => {
  const world = await joined(mock);
  world.delays = ({ type }) => (type === "hand" && world.meeting.relay.name === "east-1" ? 60_000 : 0);
  const raising = outcomeOf(world.meeting.raiseHand(true));
  await world.pass(3500);
  assert.equal(raising.state, "done");
});

test("a meeting and a check of a token name the other relays, which serve when the first is down", async ({ mock }) => {
  const world = await joined(mock);
  world.crash();
  await world.pass(1000);
  const known = world.meeting.relays;
  assert.deepEqual([known[0], known.toSorted()], [world.meeting.relay.url, relays.map(({ url }) => url)]);
  world.refuses = () => "";
  const checking = checkToken([relays[0].url, relays[1].url], tokenFor(3600));
  await world.pass(1000);
  assert.deepEqual((await checking).relays, [1, 0, 2].map((index) => relays[index].url));
});

test("a paused relay is not waited out when all others are stranded", async ({ mock }) => {
  const world = await joined(mock);
  world.greeting = "stranded";
  world.pause();
  await world.pass(1800);
  assert.notEqual(world.held.socket.relay.name, "east-1");
});

test("a host stays on a draining relay for the reply to an ending", async ({ mock }) => {
  const world = await joined(mock, "host");
  world.delays = ({ type }) => (type === "end_meeting" ? 2000 : 0);
  world.refuses = ({ type }) => (type === "join" ? "meeting_ended" : undefined);
  const ending = outcomeOf(world.meeting.host.endMeeting());
  world.drain();
  await world.pass(2500);
  assert.deepEqual([ending.state, world.cause?.reason], ["done", "meeting_ended"]);
});

test("on a full relay an unmuted speaker keeps the old connection until the join has arrived", async ({ mock }) => {
  const world = new World(mock, () => tokenFor(3600, "speaker"), { voices: 1 });
  await world.pass(1000);
  void world.meeting.publish("microphone", trackOf("audio"));
  await world.pass(1000);
  const old = world.held.socket;
  const openAtJoins = [];
  world.greeting = "full";
  world.refuses = ({ type }) => void (type === "join" && openAtJoins.push(world.sockets.has(old)));
  for (const muted of [["microphone"], []]) old.tell({ type: "standing", role: "speaker", muted });
  await world.pass(3000);
  assertConnected(world);
  assert.deepEqual([openAtJoins, world.sockets.has(old)], [[true], false]);
});

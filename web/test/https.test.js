import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { test } from "node:test";

import { PlayoutClock } from "../src/https/clock.js";
import { Assembler } from "../src/https/frames.js";
import { readRTP } from "../src/https/rtp.js";
import { DecodedSlot } from "../src/https/video.js";
import { Meeting } from "../src/index.js";
import { outcomeOf, relays, tokenFor, trackOf, World } from "./world.js";

globalThis.VideoDecoder = globalThis.AudioDecoder = { isConfigSupported: async () => ({ supported: true }) };
globalThis.AudioContext = class {
  state = "running";
  createMediaStreamDestination = () => ({ stream: { getTracks: () => [{ stop() {} }] } });
  resume = async () => {};
  suspend = async () => {};
};

const everywhere = relays.map(({ name }) => name);

/** Its relays send media over HTTPS, but for those of the last release. */
function worldOf({ mock }, { role = "audience", old = [], noUDP = everywhere, ...options } = {}) {
  const world = new World(mock, () => tokenFor(3600, role), { voices: 1, ...options });
  return Object.assign(world, { noUDP, greets: ({ name }) => ({ has_https: !old.includes(name) }) });
}

const joins = (world) => world.requests.filter(({ type }) => type === "join").map(({ https }) => (https ? "https" : "webrtc"));

test("a viewer whose media is blocked turns to HTTPS in its session, and fails over there", async (t) => {
  const world = worldOf(t);
  await world.pass(1300);
  assert.deepEqual([world.meeting.state, world.meeting.overHTTPS, world.meeting.relay.name], ["connected", true, "east-1"]);
  assert.equal(world.requests.findLast(({ type }) => type === "join").resume, "of east-1");
  world.crash();
  await world.pass(200);
  assert.deepEqual([world.meeting.state, joins(world)], ["connected", ["webrtc", "https", "https"]]);
});

test("a handshake over a long way is not taken for a blocked one", async (t) => {
  const world = Object.assign(worldOf(t, { noUDP: [] }), { roundTrip: 300, iceTime: 1200 });
  await world.pass(6000);
  assert.deepEqual([world.meeting.state, joins(world)], ["connected", ["webrtc"]]);
});

test("a viewer whose WebRTC has worked tries other relays before HTTPS", async (t) => {
  const world = worldOf(t, { noUDP: [] });
  await world.pass(500);
  world.noUDP = everywhere;
  world.cut();
  await world.pass(25_000);
  assert.deepEqual([world.meeting.state, joins(world)], ["connected", ["webrtc", "webrtc", "webrtc", "webrtc", "https"]]);
});

test("a viewer whose handshake was only slow returns to WebRTC", async (t) => {
  const world = Object.assign(worldOf(t, { noUDP: [] }), { dtlsTime: 3000 });
  await world.pass(4000);
  assert.equal(world.meeting.overHTTPS, true);
  world.dtlsTime = 0;
  await world.pass(41_000);
  assert.deepEqual([world.meeting.state, world.meeting.relay.name, joins(world)], ["connected", "east-1", ["webrtc", "https", "webrtc"]]);
});

test("a slow handshake is awaited if a device has opened meanwhile", async (t) => {
  const world = Object.assign(worldOf(t, { role: "speaker", noUDP: [] }), { dtlsTime: 3000 });
  await world.pass(300);
  void world.meeting.publish("microphone", trackOf("audio"));
  await world.pass(4000);
  assert.deepEqual([world.meeting.state, joins(world)], ["connected", ["webrtc"]]);
});

for (const [network, blocks, want] of [
  ["answers no ICE check is not tried again", { noUDP: everywhere }, ["webrtc", "https"]],
  ["drops DTLS is seldom tried again", { noUDP: [], dtlsTime: 1e9 }, ["webrtc", "https", "webrtc", "https"]],
]) {
  test(`a network that ${network}`, async (t) => {
    const world = Object.assign(worldOf(t), blocks);
    await world.pass(120_000);
    assert.deepEqual([world.meeting.state, joins(world)], ["connected", want]);
  });
}

test("a client that needs HTTPS passes relays of the last release over", async (t) => {
  const world = worldOf(t, { transport: "https", old: ["east-1", "east-2"] });
  await world.pass(1000);
  assert.deepEqual([world.meeting.state, world.meeting.relay.name, joins(world)], ["connected", "east-3", ["https"]]);
});

for (const [transport, reason] of Object.entries({ https: "needs_webrtc", auto: "media_blocked" })) {
  test(`with only relays of the last release, the transport ${transport} fails with ${reason}`, async (t) => {
    const world = worldOf(t, { transport, old: everywhere });
    await world.pass(25_000);
    assert.deepEqual([world.cause?.reason, joins(world).includes("https")], [reason, false]);
  });
}

test("a viewer on HTTPS that begins to send tries WebRTC, and watches on without its tracks if that is blocked", async (t) => {
  const world = worldOf(t, { role: "speaker" });
  const { meeting } = world;
  await world.pass(1500);
  void meeting.publish("microphone", trackOf("audio"));
  await world.pass(25_000);
  assert.deepEqual([meeting.state, meeting.overHTTPS, meeting.watchOnly, meeting.published("microphone")], ["connected", true, true, undefined]);
  const again = outcomeOf(meeting.publish("microphone", trackOf("audio")));
  await world.pass(10);
  assert.equal(again.state, "watch_only");
});

test("a sender whose media is cut keeps its tracks, and never turns to HTTPS", async (t) => {
  const world = worldOf(t, { role: "speaker", noUDP: [] });
  void world.meeting.publish("microphone", trackOf("audio"));
  await world.pass(500);
  world.noUDP = everywhere;
  world.cut();
  await world.pass(40_000);
  world.noUDP = [];
  await world.pass(8000);
  assert.deepEqual([world.meeting.state, world.held.publish, joins(world).includes("https")], ["connected", ["microphone"], false]);
});

test("an unknown transport is refused", async (t) => {
  await worldOf(t, { noUDP: [] }).pass(100);
  assert.throws(() => new Meeting({ relays: [relays[0].url], token: "any", transport: "udp" }), /use auto, webrtc or https/);
});

/** An RTP packet of source 7, with an extension of one byte and two bytes of padding. */
function packetOf(payloadType, timestamp, payload, marker = false) {
  const bytes = Uint8Array.of(0xb1, payloadType | (marker << 7), 0, 0, 0, 0, 0, timestamp, 0, 0, 0, 1, 0, 0, 0, 7, 0xbe, 0xde, 0, 1, 0, 0x70, 2, 0, ...Buffer.from(payload, "hex"), 0, 2);
  return readRTP(new DataView(bytes.buffer));
}

test("packets become frames of VP8 and of H.264, and one that was given up is left out", () => {
  const assembler = new Assembler();
  const frames = [
    packetOf(96, 1, "10" + "01dead"),
    packetOf(96, 2, "90e08001" + "0520" + "00aa"),
    packetOf(96, 2, ""),
    packetOf(96, 2, "80e08001" + "0520" + "bb", true),
    packetOf(102, 3, "18" + "00046742c01f" + "000168"),
    packetOf(102, 3, "7c85" + "cc"),
    packetOf(102, 3, "7c45" + "dd", true),
    packetOf(102, 4, "41ee", true),
  ].flatMap((packet) => assembler.add(packet) ?? []);
  assert.deepEqual(frames.map(({ source, config, data }) => [source, config?.codec, Buffer.from(data).toString("hex")]), [
    [7, "vp8", "00aabb"],
    [7, "avc1.42c01f", "000000016742c01f" + "0000000168" + "0000000165ccdd"],
    [7, undefined, "0000000141ee"],
  ]);
});

test("the playout clock allows for a stall, up to a limit and for a while, across a wrap", () => {
  const clock = new PlayoutClock(90);
  const delayAfter = (at, late) => clock.arrive((2 ** 32 - 9000 + 90 * at) % 2 ** 32, at + late) + clock.offset - at;
  assert.deepEqual([delayAfter(0, 10), delayAfter(1000, 210), delayAfter(2000, 10), delayAfter(3000, 2000), delayAfter(14_000, 10)], [10, 210, 210, 460, 10]);
});

test("slides wait as long as a face does for its voice, but for their first picture", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const { VideoDecoder } = globalThis;
  t.after(() => Object.assign(globalThis, { VideoDecoder }));
  globalThis.EncodedVideoChunk = Object;
  globalThis.VideoDecoder = class {
    state = "configured";
    configure() {}
    constructor({ output }) {
      this.decode = ({ timestamp }) => output({ timestamp, close() {} });
    }
  };
  const [lag, shown] = [{ by: 0, at: -Infinity }, []];
  const [face, slides] = [() => {}, () => shown.push(Date.now())].map((onframe) => new DecodedSlot(onframe, () => {}, lag));
  const runTo = (at) => {
    while (Date.now() < at) t.mock.timers.tick(1);
  };
  for (const at of [0, 2]) {
    runTo(at);
    face.receive(packetOf(96, 90 * at, "10" + "00aa", true), at);
    face.follow(90 * at, at + 200);
    slides.receive(packetOf(96, 50 + 90 * at, "10" + "00aa", true), at);
  }
  runTo(300);
  assert.deepEqual(shown, [0, 202]);
});

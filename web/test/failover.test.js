import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Session } from "../src/session.js";
import { relayNamed, tokenFor, trackOf, World } from "./world.js";

// The Go client's tests run the same file, which explains itself.
const { relays, transcripts } = JSON.parse(readFileSync(new URL("../../protocol/testdata/failover.json", import.meta.url)));
const seeds = 6;
const joined = { set: { "east-1": { hello: { shares: { "east-2": 100 } } } }, after_ms: 5000, state: "settled", home: "east-1", spare: "east-2" };

function set(world, conditions, changes) {
  for (const prefix of Object.keys(changes).sort()) {
    for (const name of relays.filter((one) => one.startsWith(prefix))) conditions[name] = changes[prefix];
  }
  const having = (condition) => relays.filter((name) => conditions[name]?.[condition]);
  Object.assign(world, {
    down: having("down"),
    paused: having("paused").concat(having("no_socket")),
    noUDP: having("paused").concat(having("no_media")),
    refuses: ({ type }, name) => (type === "join" ? conditions[name]?.refuses : undefined),
    further: ({ name }) => (conditions[name]?.dial_ms ?? 20) - 20,
    greets: ({ name }) => conditions[name]?.hello,
    office: ({ name }) => conditions[name]?.office,
  });
  world.cut(({ relay }) => world.down.includes(relay.name));
}

const spareOf = (world) => [...world.sockets].find((socket) => socket.reserved && socket !== world.held.socket);

async function play(world, session, step, where) {
  Object.assign(world, { requests: [], dials: [] });
  if (step.tell) world.held.socket.tell(step.tell);
  if (step.call) spareOf(world).tell(step.call);
  if (step.call_abroad) [...world.sockets].find((socket) => socket.abroad).tell(step.call_abroad);
  await world.pass(step.after_ms);
  const joins = world.requests.filter(({ type }) => type === "join");
  const spare = spareOf(world);
  const got = {
    state: session.state,
    home: world.meeting.relay?.name.slice(0, step.home?.length),
    spare: spare?.relay.name.slice(0, step.spare?.length),
    joins: joins.length,
    dials: Math.max(world.dials.length, step.dials),
    join: Object.fromEntries(Object.keys(step.join ?? {}).map((flag) => [flag, Boolean(joins.at(-1)?.[flag])])),
  };
  assert.equal(world.cause?.reason, step.ended, where);
  for (const [key, value] of Object.entries(got)) {
    if (key in step) assert.deepEqual(value, step[key], `${where}: ${key} is ${JSON.stringify(value)}, after dials to ${world.dials}`);
  }
}

for (const { name, sends, first_join, steps } of transcripts) {
  for (let seed = 1; seed <= seeds; seed++) {
    test(`${name}, with seed ${seed}`, async ({ mock }) => {
      let drawn = seed * 123_456_789;
      mock.method(Math, "random", () => (drawn = (drawn * 48_271) % 0x7fff_ffff) / 0x7fff_ffff);
      const runs = mock.method(Session.prototype, "run").mock;
      const world = new World(mock, () => tokenFor(3600, "speaker"), { voices: 1 });
      if (sends) world.meeting.publish("camera", trackOf("video")).catch(() => {});
      world.relays = relays.map(relayNamed);
      world.streams = true;
      const conditions = {};
      for (const step of first_join ? steps : [joined, ...steps]) {
        set(world, conditions, step.set ?? {});
        await play(world, runs.calls[0].this, step, `step ${steps.indexOf(step)}`);
      }
    });
  }
}

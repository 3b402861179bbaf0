// These fail by open bugs. web/open_test.go runs each, and expects that.
import assert from "node:assert/strict";
import { test } from "node:test";

import { relayNamed, tokenFor, World } from "../world.js";

const names = ["east-1", "east-2", "east-3", "west-1", "west-2"];

async function joined(mock, relays) {
  mock.method(Math, "random", () => 0.5);
  const world = new World(mock, () => tokenFor(3600), { relays: [relays[0].url] });
  world.relays = relays;
  await world.pass(6000);
  assert.equal(world.meeting.state, "connected");
  return world;
}

async function expectBackIn(world, milliseconds, regions) {
  await world.pass(milliseconds);
  assert.ok(world.meeting.state === "connected" && regions.includes(world.meeting.relay.region), "it is not back in time");
}

test("two names have one address", async ({ mock }) => {
  const world = await joined(mock, names.map(relayNamed));
  world.resolves = () => "proxy";
  world.paused.push("east-1", "east-2", "east-3");
  await expectBackIn(world, 3000, ["west"]);
});

test("the page may not fetch", async ({ mock }) => {
  const world = await joined(mock, names.map((name) => ({ ...relayNamed(name), url: `ws://proxy/${name}/v1/signal` })));
  world.mayFetch = false;
  world.goOffline();
  await world.pass(20_000);
  world.paused = ["east-1", "east-2", "east-3"];
  world.offline = false;
  await expectBackIn(world, 3000, ["west"]);
});

test("a failover has no spare", async ({ mock }) => {
  const world = await joined(mock, names.slice(0, 2).map(relayNamed));
  world.holdsBack = () => 4000;
  world.goOffline();
  await world.pass(20_000);
  world.offline = false;
  await expectBackIn(world, 3000, ["east"]).catch(() => assert.fail("the outage itself was too long"));
  await world.pass(20_000);
  world.crash();
  await expectBackIn(world, 3000, ["east"]);
});

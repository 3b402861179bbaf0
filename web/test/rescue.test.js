import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Home } from "../src/home.js";
import { Relays } from "../src/relays.js";
import { Rescue } from "../src/rescue.js";
import { Search } from "../src/search.js";

const relay = (name) => ({ name, region: name.split("-")[0], url: `ws://${name}/v1/signal` });
const reaching = (relays, regions = 1) => ({ company: { relays, regions } });

function answerWith(hellos) {
  globalThis.WebSocket = class {
    constructor(url) {
      const name = new URL(url).host;
      setTimeout(() => this.onmessage?.({ data: JSON.stringify({ type: "hello", relay: relay(name), ...reaching(1), ...hellos[name] }) }), hellos[name].after ?? 1);
    }
    close() {}
  };
}

/**
 * Takes east-1 as a last resort, and searches from it. The other relays say the hellos given, in that order.
 * The result names the one that is chosen, or is "" for none.
 */
async function rescue(standing, hellos, meanwhile = () => {}) {
  mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  mock.method(performance, "now", Date.now);
  answerWith(hellos);
  const line = { ping() {}, close() {}, closed: { promise: new Promise(() => {}) } };
  const home = new Home({ line, relay: relay("east-1"), hello: { reason: "stranded", relays: [relay("east-2")], ...standing } }, { close() {} }, undefined, () => {}, () => {});
  const relays = new Relays(Object.keys(hellos).map((name) => `ws://${name}`));
  const search = new AbortController();
  const found = new Search(relays).find("stranded", search.signal, new Rescue(home));
  meanwhile(home, search);
  let chosen;
  found.then((door) => (chosen = door.relay.name), () => (chosen = ""));
  while (chosen === undefined) {
    await setImmediate();
    mock.timers.tick(1);
  }
  home.close();
  mock.reset();
  return chosen;
}

test("clients gather on the greatest fragment", async () => {
  const chosen = async (reason, count) => rescue(reaching(2), { "east-2": { reason, ...reaching(count) } });
  assert.deepEqual([await chosen("stranded", 2), await chosen("stranded", 3)], ["", "east-2"]);
  assert.deepEqual([await chosen(undefined, 1), await chosen(undefined, 2)], ["", "east-2"]);
  assert.equal(await rescue(reaching(2), { "east-2": {} }), "");
});

test("a relay that is starting is no refuge, unless the home has failed", async () => {
  assert.equal(await rescue(reaching(1), { "east-2": { starting: true } }), "");
  assert.equal(await rescue(reaching(1), { "east-2": { starting: true } }, (home) => home.close()), "east-2");
});

test("a home that reaches other regions is left only for its own, unless that has no room", async () => {
  const west = { "west-1": reaching(9, 3) };
  assert.equal(await rescue(reaching(2, 2), west), "");
  assert.equal(await rescue({ ...reaching(2, 2), relays: [] }, west), "west-1");
  assert.equal(await rescue(reaching(2, 1), west), "west-1");
  assert.equal(await rescue(reaching(2, 2), { "east-2": { reason: "full" }, ...west }), "west-1");
});

test("a relay that is apart waits for the home to recover, and only a neighbour keeps its turn", async () => {
  assert.equal(await rescue(reaching(1), { "east-2": { apart: true }, "west-1": {} }), "east-2");
  assert.equal(await rescue(reaching(1), { "asia-1": { apart: true }, "west-1": {} }), "west-1");
  assert.equal(await rescue(reaching(1), { "east-2": { apart: true } }, (_, search) => setTimeout(() => search.abort(), 50)), "");
});

test("of other regions that are apart, the first in the home's list is taken, whichever answers first", async () => {
  const standing = { ...reaching(1), relays: ["west-1", "west-2", "asia-1"].map(relay) };
  assert.equal(await rescue(standing, { "west-1": { apart: true, after: 200 }, "asia-1": { apart: true } }), "west-1");
});

test("a join does not wait for the reply of a relay that says it is stranded", async () => {
  const never = new Promise(() => {});
  const line = { ping() {}, close() {}, request: () => never, closed: { promise: never } };
  const home = new Home({ line, hello: {} }, { offer: async () => "", accept() {}, close() {}, connected: {} }, undefined, () => {}, () => {});
  const saved = home.join({}, () => ({}));
  for (const message of [{ type: "answer" }, { type: "move", reason: "stranded" }]) line.onmessage(message);
  assert.equal(await saved.finally(() => home.close()), false);
});

test("a client with no home takes a relay that has just stalled only if no other will do", async () => {
  const chosen = async (hellos) => {
    answerWith(hellos);
    const relays = new Relays(Object.keys(hellos).map((name) => `ws://${name}`));
    const find = () => new Search(relays).find("homeless", new AbortController().signal);
    await find();
    Object.assign(hellos["east-1"], reaching(0));
    return (await find()).relay.name;
  };
  assert.equal(await chosen({ "east-1": {}, "west-1": {} }), "west-1");
  assert.equal(await chosen({ "east-1": {} }), "east-1");
});

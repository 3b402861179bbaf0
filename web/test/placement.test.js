import assert from "node:assert/strict";
import { test } from "node:test";

import { Home } from "../src/home.js";
import { Liveness } from "../src/liveness.js";
import { Relays } from "../src/relays.js";
import { Search } from "../src/search.js";

const relay = (name) => ({ name, region: name.split("-")[0], url: `ws://${name}/v1/signal` });
const all = ["east-1", "east-2", "east-3", "west-1"];
const { signal } = new AbortController();

/** Each relay adds these fields to its hello. */
function cluster(hellos) {
  globalThis.WebSocket = class {
    constructor(url) {
      this.name = new URL(url).host;
      const hello = { type: "hello", relay: relay(this.name), relays: all.filter((name) => name !== this.name).map(relay), ...hellos[this.name] };
      setTimeout(() => this.onmessage?.({ data: JSON.stringify(hello) }));
    }
    close() {}
  };
}

test("a client that is changing relay takes no advice, and an overloaded relay only if it has lost its own", async () => {
  const search = new Search(new Relays(["ws://east-1"]));
  cluster({});
  await search.find("placing", signal);
  cluster({ "east-1": { reason: "full" }, "east-2": { prefer: "east-3" }, "east-3": { reason: "full" } });
  assert.equal((await search.find("placing", signal)).relay.name, "east-2");
  cluster({ "east-1": { reason: "full" }, "east-2": { reason: "overloaded" }, "east-3": { reason: "draining" }, "west-1": { reason: "full" } });
  await assert.rejects(search.find("placing", signal), { reason: "overloaded" });
  assert.equal((await search.find("homeless", signal)).relay.name, "east-2");
});

test("an overloaded relay is joined as a last resort and then kept", async () => {
  const sent = [];
  const line = { request: (message) => (sent.push(message), new Promise(() => {})), ping() {}, close() {}, closed: { promise: Promise.resolve().then(() => closed) } };
  const closed = new Promise((resolve) => setTimeout(resolve, 20));
  const home = new Home({ line, hello: { reason: "overloaded" } }, { offer: async () => "", close() {} }, undefined, () => {}, () => {});
  const thinAfter = (reason) => (line.onmessage({ type: "status", reason }), home.thin);
  assert.deepEqual([home.healthy, thinAfter("last_mile_congested"), thinAfter("layer_not_sent"), thinAfter(undefined)], [true, true, true, false]);
  await home.join({}, () => ({})).catch(() => {});
  assert.equal(sent[0].last_resort, true);
});

test("an overloaded relay is pinged less", () => {
  const liveness = Object.assign(new Liveness(), { overloaded: true });
  assert.deepEqual([999, 1000].map((now) => liveness.check(now, 0, 0)), ["alive", "ping"]);
});

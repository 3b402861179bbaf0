import assert from "node:assert/strict";
import { test } from "node:test";

import { Home } from "../src/home.js";
import { Line } from "../src/line.js";
import { Relays } from "../src/relays.js";
import { Search } from "../src/search.js";

/** Every relay is full, and refuses all but so many requests. It returns those that it is sent. */
function fullRelays(allowed) {
  const sent = [];
  const relay = (name) => ({ name, region: "east", url: `ws://${name}/v1/signal` });
  globalThis.WebSocket = class {
    constructor(url) {
      this.tell({ type: "hello", reason: "full", relay: relay(new URL(url).host), relays: ["east-1", "east-2"].map(relay) });
    }
    tell(message) {
      setTimeout(() => this.onmessage?.({ data: JSON.stringify(message) }));
    }
    send(text) {
      const { id } = JSON.parse(text);
      this.tell(sent.push(id) <= allowed ? { type: "ack", id } : { type: "refused", id, reason: "rate_limited", spent: true });
    }
    close() {}
  };
  return sent;
}

test("a client resumes on the full relay that has its place", async () => {
  fullRelays(0);
  const search = new Search(new Relays(["ws://east-1"]));
  const { signal } = new AbortController();
  await assert.rejects(search.find("placing", signal), { reason: "full" });
  search.heldOn = "east-2";
  for (const state of ["moving", "doubted", "homeless"]) assert.equal((await search.find(state, signal)).relay.name, "east-2");
  const home = new Home(await search.find("moving", signal), { close() {} }, undefined, () => {}, () => {});
  const { healthy } = home;
  home.close();
  assert.ok(healthy, "it moves on from there");
});

test("each of a burst of requests is answered, and too few are sent for the relay to hang up", async () => {
  const sent = fullRelays(100);
  const line = new Line("ws://east-1");
  await line.hello.promise;
  const outcomes = await Promise.all(Array.from({ length: 1000 }, () => line.request({ type: "mute" }).then(({ type }) => type, ({ reason }) => reason)));
  assert.deepEqual(outcomes, [...Array(100).fill("ack"), ...Array(900).fill("rate_limited")]);
  assert.ok(sent.length < 200, `${sent.length} were sent`);
});

test("bursts of several types in a row draw too few refusals for the relay to hang up", async () => {
  const sent = fullRelays(100);
  const line = new Line("ws://east-1");
  await line.hello.promise;
  for (let burst = 0; burst < 5; burst++) {
    await Promise.allSettled(Array.from({ length: 600 }, (_, i) => line.request({ type: ["remove", "readmit", "lower_hand"][Math.floor(i / 200)] })));
  }
  assert.ok(sent.length < 200, `${sent.length} were sent`);
});

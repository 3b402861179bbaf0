import assert from "node:assert/strict";
import { test } from "node:test";

import { Arrivals, Liveness } from "../src/liveness.js";
import { signalURL } from "../src/relays.js";

test("a silent relay is searched for at once, and said to be lost only later", () => {
  const liveness = new Liveness();
  const first = {};
  for (let now = 0; now <= 3000; now += 50) first[liveness.check(now, 0, 0)] ??= now;
  assert.deepEqual(first, { alive: 0, ping: 200, waiting: 250, silent: 500, lost: 2000 });
});

test("packets count from the last look that had not seen them", async () => {
  const totals = [500, 900, 900, 901];
  const arrivals = new Arrivals(async () => totals.shift());
  const heard = [];
  for (const now of [100, 150, 200, 250]) heard.push(await arrivals.look(now).then(() => arrivals.heardAt));
  assert.deepEqual(heard, [0, 100, 100, 200]);
});

test("a relay's address may have a folder", () => {
  for (const address of ["https://a.example/x/meet", "https://a.example/x/meet/", "wss://a.example/x/meet/v1/signal"]) {
    assert.equal(signalURL(address), "wss://a.example/x/meet/v1/signal");
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";

import { sleep } from "../src/async.js";
import { Arrivals, Liveness } from "../src/liveness.js";
import { signalURL } from "../src/relays.js";
import { outruns, Slowness } from "../src/slowness.js";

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

test("a relay is suspect after several late pongs, and less and less often if it is cleared", () => {
  const slowness = new Slowness();
  const note = (now, roundTrips) => roundTrips.map((roundTrip) => slowness.note(now, roundTrip)).at(-1);
  assert.deepEqual([note(0, [200, 260, 270, 279]), note(0, [400, 200, 400]), note(0, [400])], [false, false, true]);
  slowness.clear(0);
  assert.deepEqual([note(4999, [400, 400, 400]), note(5000, [400])], [false, true]);
  slowness.clear(5000);
  assert.deepEqual([note(14_999, [400, 400, 400]), note(15_000, [400])], [false, true]);
});

test("a rival outruns only a home that is slower time after time", async () => {
  const [quick, stuck, closed] = [() => Promise.resolve(1), () => new Promise(() => {}), () => Promise.resolve(Infinity)];
  const queued = () => sleep(100).then(() => 100);
  const line = (...pings) => ({ ping: () => (pings.length > 1 ? pings.shift() : pings[0])() });
  const races = [
    [line(quick), line(stuck), true],
    [line(quick), line(stuck, quick, stuck), true],
    [line(quick), line(closed), true],
    [line(quick), line(stuck, stuck, quick), false],
    [line(queued), line(queued), false],
    [line(closed), line(stuck), false],
  ];
  assert.deepEqual(await Promise.all(races.map(([rival, home]) => outruns(rival, home))), races.map((race) => race[2]));
});

test("a relay's address may have a folder", () => {
  for (const address of ["https://a.example/x/meet", "https://a.example/x/meet/", "wss://a.example/x/meet/v1/signal"]) {
    assert.equal(signalURL(address), "wss://a.example/x/meet/v1/signal");
  }
});

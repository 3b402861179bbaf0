import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers";

import { Relays } from "../src/relays.js";
import { Search } from "../src/search.js";

// The Go client's tests run the same file, which explains itself.
const { relays: names, sees, transcripts } = JSON.parse(readFileSync(new URL("../../protocol/testdata/placement.json", import.meta.url)));
const [clients, leeway] = [400, 15];
const all = names.map((name) => ({ name, region: name.split("-")[0], url: `ws://${name}/v1/signal` }));
const { signal } = new AbortController();

/** Returns one client's relay after each step. Its addresses carry its number, by which the network knows it. */
async function play({ steps }, client) {
  const relays = new Relays([`ws://east-1?${client.id}`]);
  const find = async (state) => {
    const found = await new Search(relays).find(state, signal);
    relays.drawFallback(found.hello, found.relay);
    return found;
  };
  let door = await find("placing");
  const homes = [];
  for (const { tell, crash, dials } of steps) {
    if (tell) relays.drawFallback(tell, door.relay);
    if (crash) {
      client.crashed.push(door.relay.name);
      door.line.close();
      relays.shun(door);
      door = await find("homeless");
    }
    assert.deepEqual([client.dials, client.open], [dials ?? client.dials, 1]);
    homes.push(door.relay.name);
  }
  return homes;
}

function network({ dial_ms = {}, hellos = {} }, crowd) {
  return class {
    constructor(address) {
      const { host, search } = new URL(address);
      const relay = all.find(({ name }) => name === host);
      const { down, paused, ...fields } = hellos[host] ?? {};
      const listed = [relay.region, ...sees[relay.region]].flatMap((region) => all.filter((one) => one.region === region && one !== relay));
      const [self, ...relays] = [relay, ...listed].map((one) => ({ ...one, url: one.url + search }));
      const data = JSON.stringify({ type: "hello", relay: self, relays, ...fields });
      this.client = crowd[Number(search.slice(1))];
      this.client.dials++;
      this.client.open++;
      if (down || this.client.crashed.includes(host)) setTimeout(() => this.onclose?.(), 10);
      else if (!paused) setTimeout(() => this.onmessage?.({ data }), dial_ms[relay.region] ?? 20);
    }
    close() {
      this.client.open--;
    }
  };
}

for (const transcript of transcripts) {
  test(transcript.name, async ({ mock }) => {
    mock.timers.enable({ apis: ["setTimeout", "Date"] });
    mock.method(performance, "now", Date.now);
    const crowd = Array.from({ length: clients }, (_, id) => ({ id, dials: 0, open: 0, crashed: [] }));
    globalThis.WebSocket = network(transcript, crowd);
    const outcome = Promise.all(crowd.map((client) => play(transcript, client)));
    for (let ms = 0; ms < 3000; ms++) {
      await Promise.race([new Promise(setImmediate), outcome]);
      mock.timers.tick(1);
    }
    const homes = await outcome;
    transcript.steps.forEach(({ want }, step) => {
      for (const [prefix, share] of Object.entries(want)) {
        const got = (100 * homes.filter((home) => home[step].startsWith(prefix)).length) / clients;
        assert.ok(Math.abs(got - share) <= (share % 100 ? leeway : 0), `step ${step}: ${got}% are on ${prefix}, want ${share}%`);
      }
    });
  });
}

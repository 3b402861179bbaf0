import assert from "node:assert/strict";
import { test } from "node:test";

import { Line } from "../src/line.js";
import { Relays } from "../src/relays.js";

const relay = (name) => ({ name, region: name, url: `ws://${name}/v1/signal` });

/** Starts at the relay "seed", which names "rival". It returns the one that is chosen, and all that were dialled. */
async function choose(roundTrips) {
  const dialled = [];
  globalThis.WebSocket = class {
    constructor(url) {
      const name = new URL(url).host;
      dialled.push(name);
      queueMicrotask(() => this.onmessage({ data: JSON.stringify({ type: "hello", relay: relay(name), relays: [relay("rival")] }) }));
    }
    close() {}
  };
  Line.prototype.ping = async function () {
    return roundTrips[new URL(this.url).host];
  };
  const door = await new Relays(["ws://seed"]).find(new AbortController().signal);
  return [door.relay.name, dialled];
}

test("a client looks no further from a near relay, and leaves a far one only for one that is clearly nearer", async () => {
  assert.deepEqual(await choose({ seed: 40, rival: 1 }), ["seed", ["seed"]]);
  assert.deepEqual(await choose({ seed: 60, rival: 45 }), ["seed", ["seed", "rival"]]);
  assert.deepEqual(await choose({ seed: 60, rival: 30 }), ["rival", ["seed", "rival"]]);
});

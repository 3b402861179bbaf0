// This fails by an open bug. web/open_test.go runs it, and expects that.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Paths } from "../../src/paths.js";

test("a far viewer's media is cut just after an ICE check", async () => {
  const [roundTrip, cutAt] = [200, 1000];
  const resume = 4 * roundTrip; // the join, ICE and DTLS
  const line = { heardAt: 0, roundTrip, ping() {} };
  const pair = { type: "candidate-pair", selected: true, bytesReceived: 0, bytesSent: 0, requestsSent: 0 };
  const paths = new Paths(line, async () => new Map([["pair", pair]]), 0);
  for (let now = 0; paths.check(now, false) === "alive"; now += 50) {
    assert.ok(now + resume < cutAt + 3000, "it is not back in time");
    if (now < cutAt) paths.noteFrame((pair.bytesReceived = now));
    Object.assign(line, { heardAt: now, packets: { sent: now, received: now } });
    await new Promise((pass) => setTimeout(pass));
  }
});

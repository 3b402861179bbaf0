import assert from "node:assert/strict";
import { test } from "node:test";

import { relayNamed, tokenFor, World } from "./world.js";

test("a client whose session has expired begins another in its own region", async ({ mock }) => {
  const world = new World(mock, () => tokenFor(3600));
  world.relays = ["east-1", "east-2", "west-1"].map(relayNamed);
  world.further = ({ name }) => (name === "west-1" ? 40 : 0);
  await world.pass(3000);
  world.refuses = ({ type, resume }) => (type === "join" && resume ? "ended" : undefined);
  world.cut();
  await world.pass(2000);
  assert.deepEqual([world.meeting.state, world.meeting.relay.region], ["connected", "east"]);
});

import assert from "node:assert/strict";
import { test } from "node:test";

import { tokenFor, World } from "./world.js";

test("a new session is taken, and resumed", async ({ mock }) => {
  const world = new World(mock, () => tokenFor(3600));
  const sent = (type) => world.requests.filter((request) => request.type === type);
  await world.pass(1000);
  world.held.socket.tell({ type: "resume_token", resume: "renewed" });
  world.held.socket.tell({ type: "resume_token", resume: "new", new_session: true });
  await world.pass(100);
  world.crash();
  await world.pass(500);
  const join = sent("join").at(-1);
  assert.deepEqual([sent("session_taken").length, join.resume, join.new_session], [1, "new", true]);
});

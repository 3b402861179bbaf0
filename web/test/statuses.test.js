import assert from "node:assert/strict";
import { test } from "node:test";

import { tokenFor, World } from "./world.js";

const [microphone, camera] = [{ id: 1, kind: "microphone" }, { id: 2, kind: "camera" }];

for (const ending of [{ type: "status", source: microphone.id, layer: "low" }, { type: "sources", gone: [microphone.id] }]) {
  test(`a microphone's status stands outside the view, until a ${ending.type} message ends it`, async ({ mock }) => {
    const world = new World(mock, () => tokenFor(3600, "audience"));
    const reasons = () => [microphone, camera].map(({ id }) => world.meeting.status(id)?.reason);
    await world.pass(500);
    world.held.socket.tell({ type: "sources", sources: [microphone, camera] });
    for (const { id } of [microphone, camera]) world.held.socket.tell({ type: "status", source: id, reason: "source_unreachable" });
    await world.pass(100);
    assert.deepEqual(reasons(), ["source_unreachable", undefined]);
    world.held.socket.tell(ending);
    await world.pass(100);
    assert.deepEqual(reasons(), [undefined, undefined]);
  });
}

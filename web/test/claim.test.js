import assert from "node:assert/strict";
import { test } from "node:test";

import { FloorClaim } from "../src/claim.js";

test("a claim to the floor is restated with its age, until a relay with media up names another", () => {
  const [first, second, third] = [{ connected: true }, { connected: false }, { connected: false }];
  const claim = new FloorClaim();
  claim.note(first, 7, 1000);
  claim.note(second, undefined, 2000);
  assert.deepEqual(claim.restatement(second, 2500), { type: "take_floor", source: 7, ago_ms: 1500 });
  claim.note(second, 7, 2600);
  assert.deepEqual([claim.restatement(second, 2700), claim.restatement(third, 3000).ago_ms], [undefined, 2000]);
  claim.renew(3500);
  assert.equal(claim.restatement(third, 4000).ago_ms, 500);
  claim.note(first, undefined, 4000);
  assert.equal(claim.restatement(third, 5000), undefined);
});

test("a floor that the new relay takes back before media is up is not restated", () => {
  const home = { connected: false };
  const claim = new FloorClaim();
  claim.note(home, 7, 1000);
  claim.note(home, undefined, 1050);
  assert.equal(claim.restatement(home, 1100), undefined);
});

test("a claim ends when its source may not be sent", () => {
  const sourceIds = new Map([["camera", 7], ["screen", 8]]);
  for (const [source, standing, stands] of [
    [7, { role: "speaker", muted: ["camera"] }, false],
    [undefined, { role: "speaker", muted: ["camera"] }, false],
    [8, { role: "speaker", muted: ["screen"] }, false],
    [7, { role: "audience" }, false],
    [8, { role: "speaker", muted: ["camera"] }, true],
    [7, { role: "speaker" }, true],
  ]) {
    const claim = new FloorClaim();
    if (source) claim.note({ connected: true }, source, 1000);
    else claim.renew(1000);
    claim.noteStanding(standing, sourceIds);
    assert.equal(Boolean(claim.restatement({}, 2000)), stands, JSON.stringify([source, standing]));
  }
});

test("a home that the client is leaving ends its claim only by naming another speaker", () => {
  for (const [source, restated] of [[undefined, 7], [8, undefined]]) {
    const [home, claim] = [{ connected: true }, new FloorClaim()];
    claim.note(home, 7, 1000, { source: 7 });
    home.leaving = true;
    claim.note(home, undefined, 2000, { source });
    assert.equal(claim.restatement({}, 2500)?.source, restated);
  }
});

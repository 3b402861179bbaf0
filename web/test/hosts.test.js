import assert from "node:assert/strict";
import { test } from "node:test";

import { actionLabels, stateWords } from "../page/rows.js";
import { lastingWords, passingWords } from "../page/standing.js";

test("a row offers only what would change something", () => {
  const offers = (person, context = {}) => Object.values(actionLabels(person, context)).filter(Boolean);
  assert.deepEqual(offers({ present: true, role: "audience", raised: true }), ["Bring on stage", "Make a speaker", "Lower hand", "Remove"]);
  assert.deepEqual(offers({ present: true, role: "guest" }), ["Move to audience", "Make a speaker", "Mute", "Remove"]);
  assert.deepEqual(offers({ present: true, role: "host" }, { hasVideo: true }), ["Mute", "Spotlight", "Remove"]);
  assert.deepEqual(offers({ present: true, role: "host", muted: ["microphone"] }, { self: true }), ["Allow to unmute"]);
  assert.deepEqual(offers({ muted: ["camera"] }), ["Allow camera", "Remove"]);
  assert.deepEqual(offers({ removed: true, muted: ["camera"] }), ["Let back in"]);
});

test("a list that is cut short does not say that somebody has gone", () => {
  assert.deepEqual([true, false].map((full) => stateWords({}, { full })), ["Not in the meeting", "Perhaps not in the meeting"]);
});

test("a speaker who is sent back is told so until that is undone", () => {
  const speaker = { onStage: true, invitedToSpeak: true, forbidden: [] };
  const sentBack = { ...speaker, onStage: false };
  assert.deepEqual([lastingWords(speaker), lastingWords(sentBack), passingWords(speaker, sentBack)], ["", "A host has moved you to the audience.", ""]);
  assert.match(passingWords(sentBack, speaker), /on stage again/);
  assert.equal(passingWords(sentBack, { ...speaker, forbidden: ["microphone"] }), "You are on stage again.");
});

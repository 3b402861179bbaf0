import assert from "node:assert/strict";
import { test } from "node:test";

import { sceneWords } from "../page/airing.js";

test("a name that runs from right to left keeps that to itself", () => {
  const words = sceneWords({ layout: "screen", from: "\u202eAda", people: ["Bo"] }, (participant) => participant);
  assert.equal(words, "\u2068\u202eAda\u2069’s screen, with \u2068Bo\u2069");
});

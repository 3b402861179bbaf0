import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { shotsOf } from "../src/shots.js";

/** @type {{sources: import("../src/index.js").Source[], cases: {about: string, scene?: import("../src/index.js").Scene, floor?: number, without?: number[], shots: unknown}[]}} */
const { sources, cases } = JSON.parse(readFileSync(new URL("../../protocol/testdata/shots.json", import.meta.url), "utf8"));

for (const { about, scene, floor = 0, without = [], shots } of cases) {
  test(`shots: ${about}`, () => assert.deepEqual(shotsOf(scene, sources.filter(({ id }) => !without.includes(id)), floor), shots));
}

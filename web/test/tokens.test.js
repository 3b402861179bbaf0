import assert from "node:assert/strict";
import { test } from "node:test";

import { readToken } from "../src/tokens.js";

const tokenWith = (claims) => `header.${btoa(JSON.stringify({ meeting: "all-hands", sub: "viewer", exp: 1, ...claims }))}.seal`;

test("a name or a role that is null or empty reads like none", () => {
  for (const none of [null, ""]) assert.deepEqual(readToken(tokenWith({ name: none, role: none })), readToken(tokenWith({})));
  for (const claims of [{ name: 0 }, { role: false }, { sub: null }]) assert.throws(() => readToken(tokenWith(claims)), { reason: "bad_token" });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { keyOf } from "../page/layouts.js";

test("a key is known by its letter on a Latin layout, and by its place on any other", () => {
  const pressed = [["M", "Semicolon"], ["ь", "KeyM"], ["צ", "KeyM"], ["ท", "KeyM"], ["ु", "KeyG"], ["Б", "Comma", true], ["б", "Comma"], ["ç", "KeyC"], [",", "KeyM"], ["ArrowLeft", "ArrowLeft"]];
  assert.deepEqual(pressed.map(([key, code, shiftKey = false]) => keyOf({ key, code, shiftKey })), ["m", "m", "m", "m", "g", "<", "б", "ç", ",", "arrowleft"]);
});

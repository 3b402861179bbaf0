import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { catalogue } from "../page/catalogue.js";
import { bestOf, pageLanguages, t } from "../page/language.js";

const folder = new URL("../page/", import.meta.url);
const read = (name) => readFileSync(new URL(name, folder), "utf8");
const matches = (text, pattern) => [...text.matchAll(pattern)].map(([, found]) => found);

const inScripts = readdirSync(folder).filter((name) => name.endsWith(".js")).flatMap((name) => matches(read(name), /\bt\(("(?:[^"\\]|\\.)*")/g).map((literal) => JSON.parse(literal)));
// Templates are the crew's, and so is whatever is marked as English.
const markup = read("index.html").replace(/^.*<body>|<template.*?<\/template>|<(\w+)[^>]* lang="en".*?<\/\1>/gs, "");
const inMarkup = [...matches(markup, />([^<]+)</g), ...matches(markup, / (?:aria-label|title|placeholder)="([^"]+)"/g)].map((text) => text.trim()).filter((text) => /[a-z]/i.test(text) && text !== "Trunkline");

test("the catalogue has the audience's words, and no others", () => {
  const used = new Set([...inScripts, ...inMarkup]);
  assert.deepEqual([...used].filter((words) => !Object.hasOwn(catalogue, words)), [], "add these to page/catalogue.js");
  assert.deepEqual(Object.keys(catalogue).filter((words) => !used.has(words)), [], "these are no longer shown");
});

test("each language has every word, with the same blanks", () => {
  const blanks = (text) => matches(text, /{(\w+)}/g).sort();
  for (const [words, translations] of Object.entries(catalogue)) {
    for (const tag of pageLanguages.slice(1)) {
      assert.ok(translations[tag], `${tag} lacks "${words}"`);
      assert.deepEqual(blanks(translations[tag]), blanks(words), `${tag} for "${words}"`);
    }
  }
});

test("somebody's name stays as it is", () => {
  assert.equal(t("{part} of {whole}", { part: "{whole} $&", whole: 12000 }), "{whole} $& of 12,000");
});

test("the first wish that is offered wins, in its own region's form if there is one", () => {
  assert.equal(bestOf(["en", "pt-PT", "pt-BR"], ["", "de-DE", "pt-br", "en"]), "pt-BR");
  assert.equal(bestOf(["en", "ja"], ["ja-JP", "en"]), "ja");
  assert.equal(bestOf(["en", "ja"], ["de", undefined]), undefined);
});

import assert from "node:assert/strict";
import { test } from "node:test";

import { tokenIn } from "../page/links.js";
import { stageNews, stageReporter } from "../page/news.js";
import { rateOf } from "../page/rate.js";
import { hasTurned } from "../page/rows.js";
import { pinOf, seatsOf, stageOf } from "../page/seats.js";
import { faultWords } from "../page/words.js";
import { Directory } from "../src/directory.js";
import { withStereo } from "../src/encodings.js";

const source = (participant, kind, since) => ({ participant, kind, since });

test("a token is found in whatever a mail program makes of its link", () => {
  const token = "eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJhZGEifQ-_.c2VhbC1zZWFsLXNlYWwtc2VhbA_-";
  const link = `https://meet.example.com/#token=${token}`;
  const mangled = [
    token, link, `${link}.`, `(${link}).`, `<${link}>`, `"${token}",`, `${link}%20`, `${link}%0D%0A`, `${link}&utm_source=mail`, `${link}/`, `${link}?x=1`, `${link}\u200b`,
    `Join here: ${link} Thanks`, `${link}\nThanks`, link.replace("#token=", "%2523token%253D"), link.replaceAll(".", "%2E"), `${link.slice(0, 50)}\r\n${link.slice(50)}`,
    `${link.slice(0, 50)}%20${link.slice(50)}`, `https://safe.example/?url=${encodeURIComponent(link)}&data=05`, `https://a-very-long-host-name.another-long-domain-name.com/#token=${token}`,
  ];
  for (const text of mangled) assert.equal(tokenIn(text), token, text);
  assert.deepEqual(["", " hello ", "https://x/#token=eyJ.cut"].map(tokenIn), ["", "hello", "eyJ.cut"]);
});

test("a pin shows a screen that its person goes on to share, and not one that it was chosen over", () => {
  const people = [source("a", "camera", 1), source("b", "camera", 2)];
  const withScreen = (participant, since) => seatsOf([...people, source(participant, "screen", since)]);
  const early = pinOf(seatsOf(people), "person:a");
  const late = pinOf(withScreen("a", 3), "person:a");
  const stages = (pin) => [seatsOf(people), withScreen("a", 3), withScreen("a", 4), withScreen("b", 5)].map((seats) => stageOf(seats, pin, "").key);
  assert.deepEqual(stages(early), ["person:a", "screen:a", "screen:a", "person:a"]);
  assert.deepEqual(stages(late), ["person:a", "person:a", "screen:a", "person:a"]);
});

test("those who send nothing have one seat each, behind those who do", () => {
  const seats = seatsOf([source("b", "microphone")], [{ participant: "a", name: "Ada" }, { participant: "b" }, { participant: "a", name: "Ada" }]);
  assert.deepEqual(seats.map(({ name, muted }) => [name, muted]), [["b", false], ["Ada", true]]);
});

test("seats outlast a change of relay until the new one lists its own, or is too old to", () => {
  const directory = new Directory(() => {});
  const after = (...messages) => (messages.forEach((message) => directory.apply(message)), [...directory.seats.keys()]);
  const listed = { type: "sources", full: true };
  assert.deepEqual(after({ type: "seats", full: true, seats: [{ id: 1 }, { id: 2 }] }, { type: "seats", vacated: [1] }, { type: "answer" }), [2]);
  assert.deepEqual(after({ type: "seats", full: true, seats: [{ id: 3 }] }, listed), [3]);
  assert.deepEqual(after({ type: "answer" }, listed), []);
});

test("a screen reader hears of the start, of screens and of the end, and not of each arrival", () => {
  const [ada, bo, screen] = seatsOf([source("Ada", "camera"), source("Bo", "camera"), source("Bo", "screen")]);
  const own = { ...ada, key: "own", own: true };
  const stages = [[], [own], [own, ada], [own, ada, bo], [own, ada, bo, screen], [own, bo], [own]];
  assert.deepEqual(stages.slice(1).map((now, i) => stageNews(stages[i], now)), ["", "Ada is on stage.", "", "Bo is sharing a screen.", "Bo has stopped sharing.", "The stage is empty."]);
});

test("an action has come about when its row shows that, or has gone with the last ruling", () => {
  const muted = { role: "speaker", muted: ["microphone"] };
  assert.deepEqual([hasTurned("microphone", {}, muted), hasTurned("camera", {}, muted), hasTurned("stage", muted, muted)], [true, false, false]);
  assert.deepEqual([hasTurned("remove", { removed: true }, undefined), hasTurned("remove", muted, undefined)], [true, false]);
});

test("devices with one fault are named together, and with two each by itself", () => {
  assert.equal(faultWords([["camera", "absent"], ["microphone", "absent"]]), "No camera or microphone was found.");
  assert.match(faultWords([["camera", "busy"], ["microphone", "blocked"]]), /^The camera did not start.* blocked the microphone\./);
});

test("an offer asks for stereo once", () => {
  const offer = "a=fmtp:111 minptime=10;useinbandfec=1\r\na=fmtp:109 maxplaybackrate=48000;stereo=1;useinbandfec=1\r\n";
  assert.equal(withStereo(offer), offer.replace("fec=1", "fec=1;stereo=1"));
});

test("a stage that is empty for a moment is no news", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const said = [];
  const report = stageReporter((words) => said.push(words));
  const ada = seatsOf([source("Ada", "camera")]);
  for (const [seats, lasts] of [[ada, 0], [ada, 2000], [[], 400], [ada, 2000], [[], 2000]]) {
    report(seats);
    t.mock.timers.tick(lasts);
  }
  assert.deepEqual(said, ["Ada is on stage.", "The stage is empty."]);
});

test("a download that ends in a wait for a lost packet has its line's rate", () => {
  const marks = [23, 44, 60, 75, 85, 104, 118, 130, 144].map((kB, i) => ({ at: Math.min(250 * (i + 1), 2147), bytes: 1000 * kB })); // behind 500 kbps and a queue of 1 s
  assert.equal(Math.round(rateOf(marks, 3000) / 1e5), 5);
  assert.ok(rateOf([{ at: 10, bytes: 50_000 }], 3000) < 300_000, "one that stops at once has not");
  assert.equal(rateOf([], 3000), 0);
});

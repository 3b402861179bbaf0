import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { Activity } from "../src/activity.js";
import { Orders } from "../src/orders.js";
import { storedCursor } from "../src/posts.js";
import { refusalOf } from "../src/protocol.js";

const line = (id, at) => ({ id, at, kind: "chat", text: id });
const texts = (activity) => activity.items("chat").map(({ text }) => text);

/** A relay that notes requests, and replies when the test says. */
function home() {
  const sent = [];
  const request = (message) => new Promise((resolve, reject) => sent.push({ ...structuredClone(message), resolve, reject }));
  return { sent, door: { line: { request, bars: () => false } } };
}

test("a failover announces nothing twice, and ends with the new relay's list", () => {
  const activity = new Activity();
  const fresh = [];
  activity.on("item", ({ id }) => fresh.push(id));
  activity.apply({ begins: true, complete: true, items: [line("old", 1)] });
  activity.apply({ items: [line("b", 3), line("rude", 4), line("lost", 5)], mine: { b: 1 } });
  activity.apply({ gone: ["rude"] });
  activity.apply({ begins: true, items: [line("old", 1), line("late", 2), line("b", 3), line("rude", 4)] });
  assert.deepEqual(texts(activity), ["old", "late", "b", "lost"]);
  activity.apply({ older: true, complete: true });
  assert.deepEqual([texts(activity), fresh, activity.choice("b")], [["old", "late", "b"], ["b", "rude", "lost", "late"], 0]);
});

test("the next relay gets what has no ack, with its key, version and place", async (t) => {
  let now = 100;
  t.mock.method(performance, "now", () => now);
  const [orders, first, second] = [new Orders(), home(), home()];
  let backstage = true;
  const activity = new Activity((request, onsend) => orders.ask(request, undefined, onsend), () => backstage);
  activity.apply({ begins: true, version: 70 });
  now += 2000;
  orders.turnTo(first);
  const posted = activity.post({ kind: "chat", text: "one" });
  void activity.post({ kind: "question", text: "who?", anonymous: true });
  void activity.post({ kind: "chat", text: "two" });
  void activity.vote("p", 1);
  const voted = activity.vote("q", 1);
  await settle();
  first.sent[3].resolve({ item: { id: "a", at: 9 } });
  first.sent[2].resolve({});
  await Promise.all([posted, voted, settle()]);
  backstage = false;
  orders.turnTo(second);
  assert.deepEqual(second.sent.map(({ key }) => key), [0, 1, 4].map((i) => first.sent[i].key));
  assert.deepEqual(second.sent.map(({ after, version, item }) => [after, version, item?.backstage]), [
    [undefined, undefined, true], [undefined, 2071, undefined], [{ id: "a", at: 9 }, undefined, true],
  ]);
});

/** An author who has posted these lines at once, on a first relay. */
async function author(...lines) {
  const [orders, first] = [new Orders(), home()];
  const activity = new Activity((request, onsend) => orders.ask(request, 10_000, onsend), () => false);
  orders.turnTo(first);
  for (const text of lines) activity.post({ kind: "chat", text }).catch(() => {});
  await settle();
  return { orders, first };
}

const posts = ({ sent }) => sent.map(({ item, after }) => (after ? `${item.text} after ${after.id}` : item.text));

/** Replies to a relay's last post, whose text becomes its id. */
function reply({ sent }, reason, applied) {
  const { resolve, reject, item } = sent.at(-1);
  const message = reason === "later" ? { reason: "no_quorum", later: true } : { reason, applied, item: { id: item?.text, at: 1 } };
  if (reason) reject(refusalOf(message));
  else resolve(message);
  return settle();
}

test("each post of a burst names the last that was taken, and an unsaved one goes again", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const { first } = await author("a", "b", "c", "d");
  await reply(first);
  await reply(first, "rate_limited");
  await reply(first, "no_quorum", true);
  assert.deepEqual(posts(first), ["a", "b after a", "c after a", "c after a", "d after c"]);
  assert.deepEqual(first.sent.map(({ version }) => version), [undefined, undefined, undefined, 1, undefined]);
});

for (const reason of ["no_quorum", "rate_limited", "forbidden"]) {
  test(`no post overtakes one that a lost relay may have, and the next refuses as ${reason}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const pass = (milliseconds) => settle(t.mock.timers.tick(milliseconds));
    const [{ orders }, second] = [await author("a", "b"), home()];
    orders.turnTo();
    await pass(10_000);
    orders.turnTo(second);
    await pass(1000);
    await reply(second, reason);
    await pass(1000);
    await reply(second);
    assert.deepEqual(posts(second), reason === "forbidden" ? ["a", "b after a"] : ["a", "a", "b after a"]);
  });
}

function provideStorage(t) {
  const kept = new Map();
  Object.defineProperty(globalThis, "localStorage", { configurable: true, value: { getItem: (key) => kept.get(key), setItem: (key, text) => kept.set(key, text) } });
  t.after(() => delete globalThis.localStorage);
}

test("a reloaded page says which of its posts was last acknowledged", async (t) => {
  provideStorage(t);
  const named = [];
  const relay = async ({ after, acked, item: { text } }) => {
    const at = named.push(JSON.stringify([after?.at, acked && [acked.id, acked.at]]));
    const item = { at, id: String(at).repeat(16) };
    if (text === "unsaved") throw refusalOf({ reason: "no_quorum", applied: true, item });
    return { item };
  };
  for (const text of ["unsaved", "saved", "unsaved", "unsaved", "saved", "saved"]) {
    const page = new Activity(relay, () => false, storedCursor(() => ({ meeting: "m", participant: "bo" })));
    await page.post({ kind: "chat", text }).catch(() => {});
  }
  assert.deepEqual(named, ["[null,null]", "[1,[null,0]]", "[2,null]", '[3,["2222222222222222",2]]', '[4,["2222222222222222",2]]', "[5,null]"]);
});

test("a post counts as acknowledged once its repeat is", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [{ orders, first }, second] = [await author("a", "b"), home()];
  await reply(first, "no_quorum", true);
  await reply({ sent: first.sent.slice(0, -1) });
  orders.turnTo(second);
  assert.deepEqual([first.sent.at(-1).acked, posts(second), second.sent[0].acked], [{}, ["b after a"], { id: "a", at: 1 }]);
});

test("a reloaded page and another tab name the author's last post", async (t) => {
  provideStorage(t);
  const named = [];
  const relay = async ({ after }) => ({ item: { at: named.push(after?.at), id: "0123456789abcdef" } });
  const page = (participant) => new Activity(relay, () => false, storedCursor(() => ({ meeting: "m", participant })));
  const [first, second] = [page("bo"), page("bo")];
  for (const tab of [first, second, first, page("cy")]) await tab.post({ kind: "chat", text: "hello" });
  delete globalThis.localStorage;
  await first.post({ kind: "chat", text: "with no storage" });
  assert.deepEqual(named, [undefined, 1, 2, undefined, 3]);
});

test("a relay that lags announces no line from before the join after its author's next", () => {
  const activity = new Activity();
  const fresh = [];
  const by = (participant, id, at) => ({ ...line(id, at), participant });
  activity.on("item", ({ id }) => fresh.push(id));
  activity.apply({ begins: true, complete: true, version: 100 });
  activity.apply({ items: [by("bo", "second", 101)] });
  activity.apply({ begins: true, complete: true, version: 102, items: [by("bo", "first", 1), by("cy", "beyond the cut", 2)] });
  activity.apply({ items: [by("bo", "second", 101)] });
  assert.deepEqual([fresh, texts(activity)], [["second", "beyond the cut"], ["first", "beyond the cut", "second"]]);
});

test("a withheld caption is not announced after its author's next", () => {
  const activity = new Activity();
  const fresh = [];
  const caption = (id, at) => ({ ...line(id, at), kind: "caption", participant: "cap" });
  activity.on("item", ({ id }) => fresh.push(id));
  activity.apply({ begins: true, complete: true, version: 100 });
  activity.apply({ begins: true, version: 110, items: [caption("second", 109)] });
  activity.apply({ begins: true, complete: true, version: 120, items: [caption("first", 101), caption("second", 109), caption("third", 111)] });
  assert.deepEqual(fresh, ["second", "third"]);
});

test("an anonymous question that a lost relay may have is sent on with its key", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [orders, first, second] = [new Orders(), home(), home()];
  orders.turnTo(first);
  const asked = new Activity((request, onsend) => orders.ask(request, 10_000, onsend), () => false).post({ kind: "question", text: "who?", anonymous: true });
  orders.turnTo();
  await settle(t.mock.timers.tick(10_000));
  orders.turnTo(second);
  await settle(t.mock.timers.tick(1000));
  assert.deepEqual(second.sent.map(({ key, after }) => [key, after]), [[first.sent[0].key, undefined]]);
  second.sent[0].resolve({ item: { id: "a", at: 9 } });
  assert.equal((await asked).id, "a");
});

test("a deleted item that is posted anew after an erasure is shown", () => {
  const activity = new Activity();
  activity.apply({ begins: true, complete: true, items: [line("a", 1)], version: 1 });
  activity.apply({ gone: ["a"], version: 5 });
  activity.apply({ items: [line("a", 1)] });
  assert.deepEqual(texts(activity), []);
  activity.apply({ items: [line("a", 9)] });
  assert.deepEqual(texts(activity), ["a"]);
});

test("what is posted between the join and the first notice is announced", ({ mock }) => {
  const [activity, fresh, clock] = [new Activity(), [], mock.method(performance, "now", () => 50)];
  activity.on("item", (item) => fresh.push([item.id, activity.ageOf(item)]));
  activity.noteAnswer();
  clock.mock.mockImplementation(() => 1050);
  activity.apply({ begins: true, version: 9000, items: [line("old", 7500), line("new", 8500)] });
  clock.mock.mockImplementation(() => 61_050);
  activity.apply({ version: 9100, items: [line("waited", 9000)] });
  assert.deepEqual(fresh, [["new", 500], ["waited", 60_000]]);
});

/** A client with no relay yet, on a clock that the test moves. */
function waiter(t) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const orders = new Orders();
  const activity = new Activity((request, onsend) => orders.ask(request, 10_000, onsend), () => false);
  const pass = async (seconds) => {
    for (let left = seconds; left > 0; left--) await settle().then(() => settle(t.mock.timers.tick(1000)));
  };
  return { orders, activity, pass };
}

test("posts wait out a long outage apart, and each goes once, as anonymous as it was", async (t) => {
  const { orders, activity, pass } = waiter(t);
  const both = Promise.all([activity.post({ kind: "question", text: "who?", anonymous: true }), activity.post({ kind: "question", text: "why?" })]);
  await pass(25);
  assert.deepEqual(activity.waiting.map(({ text }) => text), ["who?", "why?"]);
  const relay = home();
  orders.turnTo(relay);
  await pass(2);
  assert.deepEqual(relay.sent.map(({ item }) => [item.text, Boolean(item.anonymous)]), [["who?", true], ["why?", false]]);
  for (const { resolve } of relay.sent) resolve({});
  await both;
  assert.deepEqual(activity.waiting, []);
});

test("a post that a relay puts off is repeated with its key, and only captions pass it", async (t) => {
  const [{ orders, activity, pass }, relay] = [waiter(t), home()];
  orders.turnTo(relay);
  for (const text of ["a", "b"]) void activity.post({ kind: "chat", text });
  await settle();
  await reply(relay, "later");
  void activity.post({ kind: "caption", text: "said" });
  await settle();
  for (const reason of [undefined, "rate_limited", undefined]) {
    await reply(relay, reason);
    await pass(1);
  }
  assert.deepEqual(posts(relay), ["a", "said", "a after said", "a after said", "b after a"]);
  assert.equal(relay.sent[3].key, relay.sent[0].key);
});

test("a vote waits in sight with its version, and what waits is given back at an ending", async (t) => {
  const [{ orders, activity, pass }, relay] = [waiter(t), home()];
  orders.turnTo(relay);
  const voted = activity.vote("poll", 2, 77);
  assert.deepEqual([activity.waitingChoice("poll"), activity.choice("poll")], [2, 0]);
  await reply(relay, "later");
  await pass(1);
  await reply(relay);
  await voted;
  assert.deepEqual([relay.sent.map(({ version }) => version), activity.waitingChoice("poll"), activity.choice("poll")], [[77, 77], undefined, 2]);
  const outcome = activity.post({ kind: "chat", text: "late" }).catch(({ reason }) => reason);
  await settle();
  await reply(relay, "later");
  orders.end(refusalOf({ reason: "meeting_ended" }));
  await pass(2);
  assert.deepEqual([await outcome, relay.sent.length, activity.waiting], ["meeting_ended", 3, []]);
});

test("a limit on the rate is no verdict on a post that has queued behind one that waits", async (t) => {
  const [{ orders, activity, pass }, relay] = [waiter(t), home()];
  let now = 0;
  t.mock.method(performance, "now", () => now);
  orders.turnTo(relay);
  const outcomes = ["a", "b"].map((text) => activity.post({ kind: "chat", text }).then(({ id }) => id, ({ reason }) => reason));
  await settle();
  for (const reason of ["later", undefined, "rate_limited", undefined]) {
    await reply(relay, reason);
    now += 1000;
    await pass(1);
  }
  assert.deepEqual(await Promise.all(outcomes), ["a", "b"]);
});

test("a vote that a lost relay may have taken is not called uncounted", async (t) => {
  const [{ orders, activity }, first, second] = [waiter(t), home(), home()];
  const vote = () => activity.vote("poll", 1).catch(({ detail }) => detail.includes("may still count"));
  orders.turnTo(first);
  const moved = vote();
  orders.turnTo(second);
  await reply(second, "forbidden");
  const plain = vote();
  await reply(second, "forbidden");
  assert.deepEqual([await moved, await plain], [true, false]);
});

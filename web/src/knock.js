import { Deferred } from "./async.js";
import { Hung } from "./hung.js";
import { Line } from "./line.js";
import { refusalOf } from "./protocol.js";

/** @import { Door } from "./relays.js" */

/** All times are in milliseconds. A near relay is dialled this often, and a far one half as often. */
const knockEvery = 300;
/** Chromium holds each new WebSocket back for up to 5 s after many have failed. */
const knockTimeout = 8000;
/** A relay that is only second best waits this long for a better one. */
const secondPatience = 1200;

/**
 * Waits for a relay when none has answered. Dials follow each other at a steady pace, and none waits for the last.
 * So one is always about to begin, however long the browser holds each back.
 * @param {string[]} near
 * @param {string[]} far
 * @param {(door: Door) => boolean} isBest
 * @param {AbortSignal} signal
 * @returns {Promise<Door>}
 */
export async function knock(near, far, isBest, signal) {
  signal.throwIfAborted();
  /** @type {Deferred<Door>} */
  const outcome = new Deferred();
  /** @type {Set<Line>} */
  const open = new Set();
  let [turn, secondTimer, over] = [0, 0, false];
  const hung = new Hung([...near, ...far], (url) => open.forEach((line) => line.url === url && line.holdsUp(url) && line.close()));

  /** @param {string} url */
  const dial = async (url) => {
    hung.ask(url).then((back) => (back && !over ? dial(url) : undefined)).catch(() => {}); // others follow
    if (hung.has(url)) return;
    const line = new Line(url, knockTimeout);
    open.add(line);
    void line.closed.promise.then(() => open.delete(line));
    const hello = await line.hello.promise;
    if (!hello.relay || !["", "stranded", "overloaded"].includes(hello.reason ?? "")) return outcome.reject(refusalOf(hello));
    const door = { line, relay: hello.relay, hello };
    if (isBest(door) || near.every((one) => hung.has(one))) outcome.resolve(door);
    else secondTimer ||= setTimeout(() => outcome.resolve(door), secondPatience);
  };
  const dialNext = () => {
    const urls = turn % 2 === 1 && far.length > 0 ? [near[turn % near.length], far[(turn >> 1) % far.length]] : [near[turn % near.length]];
    turn++;
    for (const url of urls) if (url) dial(url).catch(() => {}); // others follow
  };

  const timer = setInterval(dialNext, knockEvery);
  const abort = () => outcome.reject(signal.reason);
  signal.addEventListener("abort", abort);
  dialNext();
  try {
    const door = await outcome.promise;
    open.delete(door.line);
    return door;
  } finally {
    over = true;
    signal.removeEventListener("abort", abort);
    clearInterval(timer);
    clearTimeout(secondTimer);
    for (const line of open) line.close();
  }
}

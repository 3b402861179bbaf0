// Tests a person's connection before the day: how media would reach them, and at what rate. Their relay keeps the result for the operator.

import { sleep } from "../src/async.js";
import { Meeting } from "../src/index.js";
import { reasonOf } from "../src/protocol.js";
import { byId, setText, showScreen } from "./dom.js";
import { overHTTP } from "./entry.js";
import { t } from "./language.js";
import { rateOf } from "./rate.js";

/** @import { Entry } from "./entry.js" */
/** @typedef {"udp" | "tcp" | "tls" | "https" | "none"} Way */

/** In milliseconds. A relay waits up to 5 s to save a result. */
const joinPatience = 15_000;
const stepPatience = 8000;
const measureFor = 3000;
const retryWithin = 2000;
const mostRelaysAsked = 3;

/** In bits a second: a speaker at full size beside eight tiles, and a small speaker with sound. */
const fullRate = 3_400_000;
const leastRate = 300_000;

/** @type {Record<Way, () => string>} */
const wayWords = {
  udp: () => t("Video reaches you over UDP, which is the best way."),
  tcp: () => t("UDP is blocked, so video reaches you over TCP. It may stutter on a poor line."),
  tls: () => t("UDP is blocked, so video reaches you over TLS. It may stutter on a poor line."),
  https: () => t("Only HTTPS gets through. You can watch, but you cannot speak or show your camera."),
  none: () => t("Video does not reach this browser. Try another browser or network, or ask your IT team."),
};

/** Counts tests, so that one which the person has left shows nothing. */
let tests = 0;

/**
 * @param {() => Entry | Promise<Entry>} enter
 * @param {() => void} back
 */
export async function testConnection(enter, back) {
  const test = ++tests;
  const show = (/** @type {string} */ id, /** @type {string} */ words) => test === tests && setText(byId(`check-${id}`), words);
  for (const id of ["way", "rate", "note"]) show(id, "");
  show("title", t("Testing your connection…"));
  byId("check-again").hidden = true;
  byId("check-again").onclick = () => testConnection(enter, back);
  byId("check-back").onclick = () => (tests++, back());
  showScreen("check");
  byId("check-title").focus();
  try {
    const entry = await enter();
    const token = await (await ask(entry.relays, "start", { token: entry.token })).text();
    const { way, relays } = await retry(() => findWay({ relays: entry.relays, token }));
    show("way", wayWords[way]());
    const rate = await ask(relays, "download", { token: entry.token }).then(measure).catch(() => 0);
    show("rate", rateWords(rate));
    const sent = await ask(relays, "result", { token: entry.token, way, rate_bps: String(rate) }).then(() => true, () => false);
    show("note", sent ? t("Your organisation has been sent this result.") : t("This result could not be sent to your organisation."));
    show("title", way === "none" || (rate > 0 && rate < leastRate) ? t("You cannot watch from here") : t("You can watch from here"));
  } catch (error) {
    show("title", t("The test could not be made"));
    show("note", error instanceof Refused ? t("Your invitation is no longer valid.") : t("The meeting's servers cannot be reached. Check your connection."));
  }
  if (test === tests) byId("check-again").hidden = false;
}

class Refused extends Error {}

/**
 * @param {string[]} relays Best first.
 * @param {"start" | "download" | "result"} step
 * @param {Record<string, string>} fields
 */
function ask(relays, step, fields) {
  return retry(async () => {
    for (const relay of overHTTP(relays).slice(0, mostRelaysAsked)) {
      const request = { method: "POST", body: new URLSearchParams(fields), signal: AbortSignal.timeout(stepPatience) };
      const response = await fetch(`${relay}/v1/check/${step}`, request).catch(() => undefined);
      if (response?.ok) return response;
      if (response?.status === 403) throw new Refused();
    }
    throw new Error("no relay has answered");
  });
}

/**
 * Outlasts a relay that is busy or starting.
 * @template T
 * @param {() => Promise<T>} step
 */
async function retry(step) {
  for (const end = performance.now() + stepPatience; ; await sleep(retryWithin * Math.random())) {
    try {
      return await step();
    } catch (error) {
      if (error instanceof Refused || performance.now() > end) throw error;
    }
  }
}

/**
 * Joins an empty meeting as a viewer would. It rejects if a relay turns it away, since that says nothing of the network.
 * @param {Entry} entry
 * @returns {Promise<{way: Way, relays: string[]}>} The first relay is the one that this person would use.
 */
async function findWay(entry) {
  for (const transport of /** @type {const} */ (["webrtc", "https"])) {
    if (!((transport === "webrtc" ? "RTCPeerConnection" : "VideoDecoder") in window)) continue;
    const meeting = new Meeting({ ...entry, transport, slots: 1, voices: 1, activity: false });
    const timer = setTimeout(() => meeting.leave().catch(() => {}), joinPatience);
    try {
      await meeting.join();
      return { way: transport === "https" ? "https" : await retry(async () => wayOf(await meeting.stats())), relays: meeting.relays };
    } catch (error) {
      if (!["left", "media_blocked", "unreachable", "needs_webrtc"].includes(reasonOf(error) ?? "")) throw error;
    } finally {
      clearTimeout(timer);
      meeting.leave().catch(() => {}); // the session then expires
    }
  }
  return { way: "none", relays: entry.relays };
}

/** It throws until the statistics have the chosen pair. @param {{values(): Iterable<any>} | undefined} stats @returns {Way} */
function wayOf(stats) {
  const all = [...(stats?.values() ?? [])];
  const chosen = all.find(({ type }) => type === "transport")?.selectedCandidatePairId;
  const pair = all.find(({ id, selected }) => id === chosen || selected); // Firefox marks the pair
  const { relayProtocol, protocol } = all.find(({ id }) => id === pair.localCandidateId);
  return relayProtocol ?? protocol;
}

/**
 * @param {Response} response
 * @returns {Promise<number>} In bits a second.
 */
async function measure({ body }) {
  const reader = /** @type {ReadableStream<Uint8Array>} */ (body).getReader();
  const began = performance.now();
  const timer = setTimeout(() => reader.cancel(), measureFor);
  const marks = [];
  for (let chunk, bytes = 0; !(chunk = await reader.read()).done; ) marks.push({ at: performance.now() - began, bytes: (bytes += chunk.value.length) });
  clearTimeout(timer);
  return rateOf(marks, performance.now() - began);
}

/** @param {number} rate */
function rateWords(rate) {
  const mbps = Number((rate / 1e6).toPrecision(2));
  if (rate === 0) return t("Your line's speed could not be measured.");
  if (rate >= fullRate) return t("Your line carries {mbps} Mbps, which is enough for full quality.", { mbps });
  return rate >= leastRate ? t("Your line carries {mbps} Mbps, so pictures will be less sharp.", { mbps }) : t("Your line carries {mbps} Mbps, which is too little for video.", { mbps });
}

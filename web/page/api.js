// The admin API as an organiser has it, from whichever relay answers.

import { anyOf, sleep } from "../src/async.js";
import { relaysByHTTP } from "./entry.js";

/** In milliseconds: how long a relay has for a request, how long the relays are tried in turn, and the pause between two. */
const patience = 12_000;
const triesFor = 20_000;
const pause = 300;

/** An answer that every relay would give, or the last of those that failed. */
export class APIError extends Error {
  /** @param {number} status Zero with no answer. @param {string} words */
  constructor(status, words) {
    super(words);
    this.status = status;
  }
}

/** @typedef {{body?: unknown, version?: string, sequence?: string, patience?: number}} Options */

/** @type {(kind: "meetings" | "organisers", name: string, rest: string) => string} */
function pathOf(kind, name, rest) {
  if (!/^\.\.?$|\//.test(name)) return `/${kind}/${encodeURIComponent(name)}${rest}`;
  return `/${kind}/-${rest}${rest.includes("?") ? "&" : "?"}${new URLSearchParams({ [kind === "meetings" ? "meeting" : "participant"]: name })}`;
}

export const ofMeeting = (/** @type {string} */ meeting, rest = "") => pathOf("meetings", meeting, rest);
export const ofOrganiser = (/** @type {string} */ organiser, rest = "") => pathOf("organisers", organiser, rest);

export class API {
  #authorization;
  /** The first is in use. */
  #relays = relaysByHTTP();
  #caller = crypto.getRandomValues(new Uint32Array(2)).join("-");
  #count = 0;

  /** @param {string} token */
  constructor(token) {
    this.#authorization = { Authorization: `Bearer ${token}` };
  }

  /** A change that is repeated with the same one is made once. */
  nextSequence() {
    return `${this.#caller}:${++this.#count}`;
  }

  /**
   * @param {string} path
   * @returns {Promise<{body: any, version: string}>}
   */
  get(path) {
    return this.call("GET", path);
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {Options} options
   * @returns {Promise<{body: any, version: string}>}
   */
  call(method, path, { body, version, sequence = this.nextSequence(), patience: wait = patience } = {}) {
    const headers = { ...this.#authorization, ...(method !== "GET" && { "Trunkline-Sequence": sequence }), ...(version && { "If-Match": version }) };
    return this.#atAny(async (relay) => {
      const response = await checked(fetch(relay + path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(wait) }));
      return { body: JSON.parse((await response.text()) || "{}"), version: response.headers.get("ETag") ?? "" };
    });
  }

  /** @param {string} path */
  file(path) {
    return this.#atAny(async (relay) => (await checked(fetch(relay + path, { headers: this.#authorization, signal: AbortSignal.timeout(5 * patience) }))).blob());
  }

  /**
   * Has a relay make a recording's file, and fetches it. If the relay fails, the next begins anew.
   * @param {string} path It has `wait_s`.
   * @param {(step: "making" | "fetching", share: number) => void} tell
   * @param {AbortSignal} signal
   */
  export(path, tell, signal) {
    return this.#atAny(async (relay) => {
      const silent = new AbortController();
      let watch = 0;
      const heard = () => {
        clearTimeout(watch);
        watch = setTimeout(() => silent.abort(), 2 * patience);
      };
      const ask = () => (heard(), checked(fetch(relay + path, { headers: this.#authorization, signal: anyOf(signal, silent.signal) })));
      try {
        tell("making", 0);
        let response = await ask();
        for (; response.status === 202; response = await ask()) {
          const { done_s: done, of_s: whole } = await response.json();
          tell("making", done / whole || 0);
        }
        let fetched = 0;
        const counted = new TransformStream({
          transform(chunk, out) {
            heard();
            tell("fetching", (fetched += chunk.length) / Number(response.headers.get("Content-Length") ?? Infinity));
            out.enqueue(chunk);
          },
        });
        return await new Response(response.body?.pipeThrough(counted)).blob();
      } finally {
        clearTimeout(watch);
      }
    }, signal);
  }

  /**
   * A relay of an earlier release knows no organiser, so a token is bad only if several say so.
   * @template T
   * @param {(relay: string) => Promise<T>} ask
   * @param {AbortSignal} [signal]
   */
  async #atAny(ask, signal) {
    let [failure, until] = [new APIError(0, "the servers cannot be reached"), 0];
    for (let tries = 1; ; tries++) {
      const [relay = ""] = this.#relays;
      try {
        return await ask(`${relay}/api/v1`);
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof APIError) failure = error;
        const status = error instanceof APIError ? error.status : 0;
        const everywhere = [401, 501].includes(status) && tries >= Math.min(this.#relays.length, 4);
        until ||= performance.now() + triesFor;
        if ((status > 401 && status < 500) || status === 400 || everywhere || (tries > 2 && performance.now() > until)) throw failure;
        this.#relays = [...this.#relays.filter((other) => other !== relay), relay];
        await sleep(pause);
      }
    }
  }
}

/** @param {Promise<Response>} asked */
async function checked(asked) {
  const response = await asked;
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  throw new APIError(response.status, error ?? `the server answered ${response.status}`);
}

// A meeting's recordings, from whichever relay answers.

import { relaysByHTTP } from "./entry.js";
import { remember } from "./memory.js";

/**
 * Times are in seconds.
 * @typedef {{from_s: number, to_s?: number, at_s?: number}} Gap It counts from when the recording began, and `at_s` is its place on the player's clock.
 * @typedef {{id: string, started: string, duration: number, live: boolean, missing?: Gap[], interrupted?: Gap[], audience?: "hosts" | "attendees" | "everybody", version?: number}} Summary Only a host is told `audience`, and its `version`.
 * @typedef {{at: number, text: string, language?: string, seen?: number}} Note `seen` is when a chapter's speaker comes on the stage, if that is later.
 * @typedef {Summary & {span: number, tags: number[], windows?: number[], blackouts?: {resumes_s: number, duration_s: number, keyframe_s: number}[], back: number[], faces_back?: number[], scenes?: {at_s: number, shots?: import("../src/index.js").Shot[]}[], languages?: string[], captions: Note[], chapters: Note[]}} Contents
 * @typedef {{at: number, size: number, source?: number, codec?: string, width?: number, height?: number, turns?: number, colour?: number[], name?: string, data: Uint8Array}} Frame `at` is in microseconds. Only a keyframe has a codec, and may have the four bytes of a `colour` space. `name` is that of a speaker who has no camera.
 * @typedef {{head: Uint8Array<ArrayBuffer>, sound: Uint8Array<ArrayBuffer>, frames: Frame[], faces?: Frame[]}} Segment `frames` are the stage's.
 */

/** A relay that has sent nothing for so many milliseconds is asked whether it lives, and has as long again to answer. */
const patience = 2000;
const mostRelaysAsked = 4;

/** An answer that every relay would give. */
export class ArchiveError extends Error {
  /**
   * @param {number} status
   * @param {string} words
   */
  constructor(status, words) {
    super(words.trim());
    this.status = status;
    /** Whether new contents would help. */
    this.outdated = status === 409;
  }
}

/** A relay has answered that it cannot tell. Another may. */
export class UnreachedError extends Error {}

/** @param {string} relay */
const knock = (relay) => fetch(`${relay}/v1/recordings`, { method: "HEAD", signal: AbortSignal.timeout(patience) });

export class Archive {
  #token;
  /** The first is in use. */
  #relays = relaysByHTTP();
  #heardAt = 0;
  /** One of each region. @type {string[]} */
  #regions = [];

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
    this.#relays.push(...this.#relays.splice(1, Math.random() * this.#relays.length)); // so that one relay's viewers do not all go to the same next
  }

  /** @returns {Promise<{title: string, recordings: Summary[], unreached?: number, starting?: boolean}>} So many more recordings are out of reach, and one may have nothing yet. */
  async list() {
    const reply = await new Response(await this.#ask("")).json();
    this.#regions = reply.relays ?? [];
    if (reply.language) remember({ eventLanguage: reply.language }); // which a meeting that has ended gives nowhere else
    return reply;
  }

  /**
   * For a host. By the version, a request that was given up undoes no later one.
   * @param {Summary} recording
   * @param {boolean} published
   * @returns {Promise<{unreached: string[]}>}
   */
  async publish({ id, version = 0 }, published) {
    return new Response(await this.#ask(`/${encodeURIComponent(id)}/published?version=${version}`, { method: published ? "PUT" : "DELETE" })).json();
  }

  /** Goes over to the nearest region, whose cache spares the trunks. */
  async approach() {
    const race = async (/** @type {string} */ relay) => {
      await knock(relay); // opens the connection
      const start = performance.now();
      await knock(relay);
      const time = performance.now() - start;
      if (time < least) [least, this.#relays] = [time, [...new Set([relay, ...this.#relays])]];
    };
    let least = Infinity;
    await Promise.allSettled(this.#regions.map(race));
  }

  /**
   * @param {string} id
   * @returns {Promise<Contents>}
   */
  async contents(id) {
    return new Response(await this.#ask(`/${encodeURIComponent(id)}`)).json();
  }

  /**
   * @param {Contents} contents
   * @param {number} place
   * @param {AbortSignal} signal
   * @param {boolean} withFaces One that only leads up to the stage's picture needs none.
   * @param {string} language Of its interpreter, or empty.
   * @returns {Promise<Segment>}
   */
  async segment({ id, tags }, place, signal, withFaces, language) {
    const bytes = await this.#ask(`/${encodeURIComponent(id)}/${place}?tag=${tags[place]}${withFaces ? "" : "&no_faces"}${language && `&language=${encodeURIComponent(language)}`}`, { signal });
    let offset = 4;
    const take = (/** @type {number} */ size) => new Uint8Array(bytes, (offset += size) - size, size);
    const { head, sound, frames, faces = [] } = JSON.parse(new TextDecoder().decode(take(new DataView(bytes).getUint32(0))));
    const filled = (/** @type {Frame[]} */ some) => some.map((frame) => ({ ...frame, data: take(frame.size) }));
    return { head: take(head), sound: take(sound), frames: filled(frames), faces: withFaces ? filled(faces) : undefined };
  }

  /**
   * Tries some relays in turn. A later call goes on with the next.
   * @param {string} path
   * @param {{method?: string, signal?: AbortSignal}} how
   */
  async #ask(path, how = {}) {
    let unreached;
    for (let left = Math.min(this.#relays.length, mostRelaysAsked); ; ) {
      const [relay = ""] = this.#relays;
      try {
        return await this.#askOne(relay, path, how);
      } catch (error) {
        if (error instanceof ArchiveError || how.signal?.aborted) throw error;
        this.#relays = [...this.#relays.filter((other) => other !== relay), relay];
        if (error instanceof UnreachedError) unreached = error;
        if (--left === 0) throw unreached ?? error;
      }
    }
  }

  /**
   * A piece may wait long behind live media, so only a relay that answers nothing at all is given up.
   * @param {string} relay
   * @param {string} path
   * @param {{method?: string, signal?: AbortSignal}} how
   */
  async #askOne(relay, path, { method, signal }) {
    const asking = new AbortController();
    signal?.addEventListener("abort", () => asking.abort());
    const silent = () => performance.now() - this.#heardAt >= patience;
    const watch = setInterval(() => silent() && knock(relay).catch(() => silent() && asking.abort()), patience);
    try {
      const response = await fetch(`${relay}/v1/recordings${path}`, { method, headers: { Authorization: `Bearer ${this.#token}` }, signal: asking.signal });
      if ([403, 409, 410].includes(response.status)) throw new ArchiveError(response.status, await response.text());
      if (!response.ok) throw new (response.status === 503 ? UnreachedError : Error)(await response.text());
      const noted = new TransformStream({
        transform: (chunk, out) => {
          this.#heardAt = performance.now();
          out.enqueue(chunk);
        },
      });
      return await new Response(response.body?.pipeThrough(noted)).arrayBuffer();
    } finally {
      clearInterval(watch);
    }
  }
}

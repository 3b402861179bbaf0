// Plays a recording. An audio element has the sound and is the clock, so it seeks, stalls and keeps the pitch at any speed.

import { sleep } from "../src/async.js";
import { ArchiveError } from "./archive.js";
import { Faces } from "./faces.js";
import { Projector } from "./projector.js";

/** @import { Archive, Contents, Segment } from "./archive.js" */

/** So many seconds are fetched ahead, which outlasts a relay's failure, and so many are kept behind. */
const ahead = 24;
const behind = 12;
const mostFetches = 4;
/** In milliseconds: how often the contents are fetched near a live end, and elsewhere, which tells of a deletion. And the pause after a failure. */
const refreshNear = 4000;
const refreshFar = 10_000;
const retryAfter = 1000;

const soundType = 'audio/webm; codecs="opus"';

/** An iPhone has only the managed kind. @type {typeof MediaSource} */
const Source = Reflect.get(window, "MediaSource") ?? Reflect.get(window, "ManagedMediaSource");

export const canPlay = () => "VideoDecoder" in window && Source?.isTypeSupported(soundType);

/** Whether pieces have gone or moved. A live one's last may be held back by another relay. @type {(before: Contents, after: Contents) => boolean} */
const isRecut = ({ windows: before }, { windows: after, live }) => Boolean(after && before?.some((window, place) => (place < after.length ? after[place] !== window : !live || before.length - after.length > mostFetches)));

export class Player {
  #archive;
  #sound;
  #projector;
  #faces;
  #closing;
  #media = new Source();
  /** @type {SourceBuffer | undefined} */
  #buffer;
  #hasHead = false;
  /** @type {Map<number, Segment>} */
  #segments = new Map();
  /** @type {Map<number, AbortController>} */
  #fetches = new Map();
  /** The segments whose sound is in the buffer. @type {WeakSet<Segment>} */
  #appended = new WeakSet();
  #refreshedAt = performance.now();
  #refreshes = 0;
  #outdated = false;
  #language;
  /** Whether no relay answered when they were last asked. */
  cutOff = false;
  /** Why it cannot go on. @type {Error | undefined} */
  refusal;

  /**
   * @param {Archive} archive
   * @param {Contents} contents
   * @param {{sound: HTMLAudioElement, canvas: HTMLCanvasElement, frame: HTMLElement}} outlets
   * @param {AbortSignal} signal Closes it.
   * @param {string} language As for `setLanguage`.
   */
  constructor(archive, contents, { sound, canvas, frame }, signal, language) {
    this.#language = language;
    this.#archive = archive;
    this.contents = contents;
    this.#sound = sound;
    this.#closing = signal;
    const source = { now: () => sound.currentTime, segment: (/** @type {number} */ place) => this.#segments.get(place), contents: () => this.contents };
    this.#projector = new Projector(canvas, source);
    this.#faces = new Faces(frame, canvas, source);
    sound.muted = false;
    this.#load();
    sound.addEventListener("error", () => this.#goOnMuted(), { signal });
    sound.addEventListener("seeking", () => this.#stop(), { signal });
    const timer = setInterval(this.#tend, 250);
    const paint = () => {
      if (signal.aborted) return;
      this.#projector.advance();
      this.#faces.advance();
      requestAnimationFrame(paint);
    };
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      this.#drop(() => true);
      this.#projector.stop();
      this.#faces.close();
      sound.removeAttribute("src");
      sound.load();
    });
    for (const event of ["seeking", "timeupdate"]) sound.addEventListener(event, this.#tend, { signal });
    this.#tend();
    paint();
  }

  /** The codec of the pictures, while this browser cannot decode them. */
  get lacks() {
    return this.#projector.lacks || this.#faces.lacks;
  }

  /** Where it stands on the recording's own clock, which no cut moves. */
  get recordedAt() {
    const { span, windows = [] } = this.contents;
    const place = Math.max(0, Math.min(Math.floor(this.#sound.currentTime / span), windows.length - 1));
    return this.#sound.currentTime + ((windows[place] ?? place) - place) * span;
  }

  /** @param {number} time In seconds. */
  seek(time) {
    this.#stop();
    this.#sound.currentTime = Math.max(0, Math.min(time, this.contents.duration - 0.1)); // Firefox never ends a seek to the very end
  }

  /** Goes on from the same place with an interpreter, or with none. Relays mix the sound. @param {string} language */
  setLanguage(language) {
    const { currentTime, paused } = this.#sound;
    this.#language = language;
    this.#stop();
    this.#drop(() => true);
    this.#load();
    this.#sound.currentTime = currentTime;
    if (!paused) this.#sound.play().catch(() => {}); // the button shows a refusal
  }

  #stop() {
    this.#projector.stop();
    this.#faces.stop();
  }

  #load() {
    const media = (this.#media = new Source());
    this.#sound.disableRemotePlayback = true; // or a managed source never opens
    const url = (this.#sound.src = URL.createObjectURL(media));
    [this.#buffer, this.#hasHead, this.#appended] = [undefined, false, new WeakSet()];
    const open = () => {
      URL.revokeObjectURL(url);
      if (media.readyState !== "open") return; // it was closed or replaced while this event was queued
      this.#buffer = media.addSourceBuffer(soundType);
      this.#buffer.onupdateend = this.#tend;
      this.#buffer.addEventListener("bufferedchange", (event) => this.#noteEviction(Reflect.get(event, "removedRanges")));
      this.#tend();
    };
    media.addEventListener("sourceopen", open, { once: true });
  }

  /** A managed source may drop any sound, which is then appended again. @param {TimeRanges | undefined} removed */
  #noteEviction(removed) {
    const { span } = this.contents;
    for (let i = 0; removed && i < removed.length; i++) {
      for (const [place, segment] of this.#segments) if (removed.start(i) < (place + 0.9) * span && removed.end(i) > (place + 0.1) * span) this.#appended.delete(segment);
    }
  }

  /** Firefox fails a sound that it has no device for, unless it is muted. */
  #goOnMuted() {
    const sound = this.#sound;
    const { currentTime, error, muted } = sound;
    if (muted) return void (this.refusal = new Error(`this browser cannot play its sound (${error?.message})`));
    this.#load();
    Object.assign(sound, { muted: true, currentTime }).play().catch(() => {}); // the button shows a refusal
  }

  /** Does whatever the position calls for. */
  #tend = () => {
    if (this.#closing.aborted || this.refusal) return;
    const { span, tags, back, faces_back: facesBack = [], live, duration } = this.contents;
    const { currentTime, playbackRate } = this.#sound;
    const [projector, faces] = [this.#projector, this.#faces];
    const placeOf = (/** @type {number} */ time) => Math.max(0, Math.min(Math.floor(time / span), tags.length - 1));
    const now = placeOf(currentTime);
    const keyed = now - (back[now] ?? 0);
    if (document.hidden || projector.place < keyed) projector.stop();
    const facesKeyed = now - (facesBack[now] ?? 0);
    if (document.hidden || faces.place < facesKeyed) faces.stop();
    const first = document.hidden ? now : Math.min(projector.cued ? Math.min(projector.place, now) : keyed, facesKeyed);
    const hasCome = (/** @type {number} */ place) => (place < facesKeyed ? this.#segments.has(place) : this.#segments.get(place)?.faces);
    const lacking = (/** @type {number} */ from, /** @type {number} */ to) =>
      Array.from({ length: to - from + 1 }, (_, i) => from + i).filter((place) => place < tags.length && !hasCome(place));
    // What the first picture needs has the line to itself.
    const urgent = [...new Set([...lacking(placeOf(currentTime - 0.1), placeOf(currentTime + 0.5)), ...lacking(first, now)])];
    const last = placeOf(currentTime + ahead * Math.max(1, playbackRate));
    const oldest = Math.min(first, placeOf(currentTime - behind));
    this.#drop((place) => place > last || place < oldest);
    for (const place of urgent.length ? urgent : lacking(now, last)) if (this.#fetches.size < mostFetches && !this.#fetches.has(place)) void this.#fetch(place, place >= facesKeyed);
    if (!projector.cued && !document.hidden && !lacking(keyed, now).length) projector.cue(keyed, now);
    faces.cued ||= !document.hidden && !lacking(facesKeyed, now).length;
    projector.advance();
    if (!live && projector.place === tags.length) projector.drain();
    if (!live && faces.place === tags.length) faces.drain();
    this.#feedSound(oldest * span, (last + 1) * span);
    const refreshEvery = this.#outdated ? retryAfter : live && duration - currentTime < 2 * ahead ? refreshNear : refreshFar;
    if (performance.now() - this.#refreshedAt > refreshEvery) void this.refresh();
  };

  /** @param {(place: number) => boolean} unwanted */
  #drop(unwanted) {
    for (const place of this.#segments.keys()) if (unwanted(place)) this.#segments.delete(place);
    for (const [place, fetching] of this.#fetches) if (unwanted(place) && this.#fetches.delete(place)) fetching.abort();
  }

  /** @param {number} place @param {boolean} withFaces */
  async #fetch(place, withFaces) {
    const fetching = new AbortController();
    this.#fetches.set(place, fetching);
    const segment = await this.#archive.segment(this.contents, place, fetching.signal, withFaces, this.#language).catch((error) => (fetching.signal.aborted ? undefined : this.#suffer(error)));
    if (fetching.signal.aborted) return;
    this.#fetches.delete(place);
    if (segment) this.#segments.set(place, segment);
    this.cutOff &&= !segment;
    this.#tend();
  }

  /** @param {unknown} error */
  async #suffer(error) {
    if (!(error instanceof ArchiveError)) this.cutOff = true;
    else if (error.outdated) this.#outdated = true;
    else this.refusal = error;
    await sleep(retryAfter);
    return undefined;
  }

  /** Fetches the contents again. */
  async refresh() {
    this.#refreshedAt = Infinity;
    const refresh = ++this.#refreshes;
    const fetched = await this.#archive.contents(this.contents.id).catch((error) => this.#suffer(error));
    if (refresh !== this.#refreshes || this.#closing.aborted) return;
    const [before, after, at] = [this.contents, fetched ?? this.contents, this.recordedAt];
    [this.contents, this.#refreshedAt, this.#outdated] = [after, performance.now(), false];
    if (isRecut(before, after)) this.#resume(at);
    const changed = (/** @type {number} */ place) => before.tags[place] !== after.tags[place];
    if ([...this.#segments.keys()].some((place) => place <= this.#projector.place && changed(place))) this.#stop();
    this.#drop(changed);
    this.#tend();
  }

  /** Drops all that was fetched, and goes on from a time on the recording's clock, or from the end of its cut. @param {number} at */
  #resume(at) {
    const { span, windows = [], duration } = this.contents;
    const place = windows.findIndex((window) => (window + 1) * span > at);
    const { paused } = this.#sound;
    this.#drop(() => true);
    this.#load();
    this.seek(place < 0 ? duration : place * span + Math.max(0, at - (windows[place] ?? 0) * span));
    if (!paused) this.#sound.play().catch(() => {}); // the button shows a refusal
  }

  /**
   * The buffer takes one thing at a time. Sound far from the wanted stretch is removed, since a browser's own eviction can fail.
   * @param {number} from
   * @param {number} to
   */
  #feedSound(from, to) {
    const [buffer, media, { duration, live, tags }] = [this.#buffer, this.#media, this.contents];
    if (!buffer || buffer.updating || media.readyState === "closed") return;
    if (media.readyState === "open" && duration > 0 && !(media.duration >= duration)) media.duration = duration;
    const [, next] = [...this.#segments].sort(([a], [b]) => a - b).find(([, segment]) => !this.#appended.has(segment)) ?? [];
    const held = buffer.buffered;
    if (held.length && held.start(0) < from - 2 * behind) {
      buffer.remove(0, from - behind);
    } else if (held.length && held.end(held.length - 1) > to + 2 * behind) {
      buffer.remove(to + behind, Infinity);
    } else if (next) {
      buffer.appendBuffer(this.#hasHead ? next.sound : next.head);
      if (this.#hasHead) this.#appended.add(next);
      this.#hasHead = true;
    } else if (!live && media.readyState === "open" && !this.#fetches.size && this.#segments.has(tags.length - 1)) {
      media.endOfStream();
    }
  }
}

// Keeps each speaker's picture and sound together. A browser does that only for one fixed pair of tracks, while
// voices and cameras move between slots. So the relay dates each packet of sound by the picture that was taken
// with it, and whichever of the two would play early is held in its jitter buffer.

/** @import { VideoSlot } from "./slot.js" */

export const captureTimeExtension = "http://www.webrtc.org/experiments/rtp-hdrext/abs-capture-time";

/** All times are in milliseconds. */
const adjustEvery = 200;
/** A voice or a picture that is older than this is not playing. */
const stale = 300;
/** Nobody notices this much, so it is not worth any delay. */
const slack = 20;
/** A greater gap comes of a wrong date, and no conversation would bear its cure. */
const longestHold = 1000;
/** The gap is the middle one of so many readings, since dates and pictures disagree for a moment at a change of layer. */
const readings = 3;
/** A picture's hold also covers its decoding and drawing, which its wait leaves out. */
const drawing = 15;
const videoTicksPerMs = 90;

/**
 * How long media waits in a jitter buffer, and how long it would if it were not held.
 * @typedef {{actual: number, least: number}} Wait
 */

/**
 * How much later a sound was captured than a picture. A video slot's timestamps are dates too, but wrap.
 * @param {number} soundDate
 * @param {number} rtpTimestamp
 */
export const capturedApart = (soundDate, rtpTimestamp) => ((Math.round(soundDate * videoTicksPerMs) - rtpTimestamp) | 0) / videoTicksPerMs;

/**
 * The least wait to ask of each buffer. Sound changes its wait slowly, so the picture follows the wait that it has.
 * It goes by the picture's unheld wait in turn, or each would keep the other held.
 * @param {number} gap How much longer the sound must wait than the picture.
 * @param {Wait} sound
 * @param {Wait} picture
 * @param {number} [floor] The least that the line needs of both.
 */
export function holdsFor(gap, sound, picture, floor = 0) {
  const hold = (/** @type {number} */ wait, /** @type {Wait} */ own) => Math.max(wait - slack > own.least ? Math.min(wait, longestHold) : 0, floor);
  return { sound: hold(Math.max(picture.least, floor - drawing) + gap, sound), picture: hold(sound.actual - gap + drawing, picture) };
}

/** Turns a browser's running totals into recent averages. */
class Averages {
  /** @type {Map<string, any>} */
  #before = new Map();
  /** @type {Map<string, any>} */
  #now = new Map();

  /** @param {RTCStatsReport | undefined} report */
  add(report) {
    this.#before = this.#now;
    this.#now = new Map([...(report?.values() ?? [])].map((stats) => [stats.type === "inbound-rtp" ? stats.trackIdentifier : stats.type, stats]));
  }

  /** @param {RTCRtpReceiver} receiver */
  waitIn({ track: { id } }) {
    const count = "jitterBufferEmittedCount";
    return { actual: this.#mean(id, "jitterBufferDelay", count), least: this.#mean(id, "jitterBufferMinimumDelay", count) };
  }

  /** From the jitter buffer to the loudspeaker. */
  get playout() {
    return this.#mean("media-playout", "totalPlayoutDelay", "totalSamplesCount") || 0;
  }

  /** It is NaN if nothing has been counted. @type {(key: string, seconds: string, count: string) => number} */
  #mean = (key, seconds, count) => {
    const growth = (/** @type {string} */ name) => this.#now.get(key)?.[name] - this.#before.get(key)?.[name];
    return (1000 * growth(seconds)) / growth(count);
  };
}

/** Adjusts the receivers of one connection, until it is closed. */
export class LipSync {
  #connection;
  #cameraOf;
  #averages = new Averages();
  /** The last readings of the microphone that each slot for voices has last played. @type {Map<RTCRtpReceiver, {microphone: number, gaps: number[]}>} */
  #readings = new Map();
  /** The camera for which each slot is held. @type {Map<VideoSlot, number>} */
  #held = new Map();
  #timer = setInterval(() => this.#adjust(), adjustEvery);

  /**
   * @param {{voices: RTCRtpReceiver[], slots: VideoSlot[], playout: {delay: number}, stats: () => Promise<RTCStatsReport | undefined>}} connection
   * @param {(microphone: number) => number | undefined} cameraOf
   */
  constructor(connection, cameraOf) {
    this.#connection = connection;
    this.#cameraOf = cameraOf;
  }

  close() {
    clearInterval(this.#timer);
  }

  async #adjust() {
    for (const [slot, camera] of this.#held) {
      if (slot.frame?.source === camera) continue;
      slot.receiver.jitterBufferTarget = this.#connection.playout.delay;
      this.#held.delete(slot);
    }
    const pairs = this.#connection.voices.flatMap((voice) => this.#pairOf(voice) ?? []);
    this.#averages.add(pairs.length > 0 ? await this.#connection.stats().catch(() => undefined) : undefined);
    for (const { voice, microphone, slot, camera, lead } of pairs) {
      const [sound, picture] = [this.#averages.waitIn(voice), this.#averages.waitIn(slot.receiver)];
      const reading = lead - this.#averages.playout + sound.actual - picture.actual;
      if (!(Math.abs(reading) < longestHold && sound.least + picture.least >= 0)) continue;
      const before = this.#readings.get(voice);
      const gaps = [...(before?.microphone === microphone ? before.gaps : []), reading].slice(-readings);
      this.#readings.set(voice, { microphone, gaps });
      const holds = holdsFor(gaps.toSorted((a, b) => a - b)[gaps.length >> 1] ?? reading, sound, picture, this.#connection.playout.delay);
      voice.jitterBufferTarget = holds.sound;
      slot.receiver.jitterBufferTarget = holds.picture;
      this.#held.set(slot, camera);
    }
  }

  /** Finds the slot that plays a voice's camera, and how far the sound is ahead. @param {RTCRtpReceiver} voice */
  #pairOf(voice) {
    const [played] = /** @type {(RTCRtpContributingSource & {captureTimestamp?: number})[]} */ (voice.getContributingSources());
    const now = performance.now();
    const playedAt = (played?.timestamp ?? 0) - performance.timeOrigin;
    if (!played?.captureTimestamp || now - playedAt > stale) return undefined;
    const camera = this.#cameraOf(played.source);
    const slot = this.#connection.slots.find(({ frame, shownAt }) => frame?.source === camera && now - shownAt < stale);
    if (!camera || slot?.frame?.rtpTimestamp === undefined) return undefined;
    const lead = capturedApart(played.captureTimestamp, slot.frame.rtpTimestamp) + slot.shownAt - playedAt;
    return { voice, microphone: played.source, slot, camera, lead };
  }
}

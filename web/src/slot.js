import { borrowVideo, returnVideo } from "./elements.js";
import { attach, copyPicture, longestLag, pollPictures, watchPictures } from "./playback.js";
import { SkippedFrames } from "./skipped.js";

/** @import { Metadata, Picture } from "./playback.js" */

/**
 * A decoded picture.
 * @typedef {object} Frame
 * @property {number} source
 * @property {Picture} picture Valid until the listener returns.
 * @property {HTMLVideoElement} [video] Plays the slot, except over HTTPS. It may already hold a later picture, of another source.
 * @property {number} [rtpTimestamp]
 * @property {boolean} [late] The video skipped it, and no other has come since.
 */

/**
 * Says whose picture a frame is, or returns zero if that is not certain. Each entry has the timestamp of
 * the last frame that its source had in the slot, and a slot's timestamps only rise. With two entries at
 * or after the frame, the slot has changed source, and the element may hold either one's picture. With
 * none, the entries lag: for a moment in Chromium, and by a whole frame in Firefox.
 * @param {{source: number, rtpTimestamp: number}[]} entries The newest first.
 * @param {number | undefined} rtpTimestamp
 * @param {(source: number) => boolean} stays Whether a source is known to be in its slot still.
 */
export function sourceOfFrame(entries, rtpTimestamp, stays) {
  const newest = entries[0]?.source ?? 0;
  const candidates = entries.filter((entry) => rtpTimestamp !== undefined && ((entry.rtpTimestamp - rtpTimestamp) | 0) >= 0);
  return candidates.length === 1 || (candidates.length === 0 && stays(newest)) ? newest : 0;
}

/**
 * @typedef {object} Watcher
 * @property {(frame: Frame) => void} onframe
 * @property {(source: number) => boolean} watches Whether a source is in the view.
 * @property {(microphone: number) => number | undefined} cameraOf
 */

/**
 * Tells whether a copy of a video's picture is of the frame that a callback described. On a busy machine the
 * video may have moved on meanwhile. Not every browser stamps a copy with its frame's time, so a
 * different stamp counts only while stamps have lately agreed.
 */
export class Stamps {
  #trust = 0;

  /**
   * @param {number} [copy] In microseconds.
   * @param {number} [described] In seconds.
   */
  agree(copy = NaN, described = NaN) {
    const same = Math.abs(copy - described * 1e6) < 500;
    const doubted = this.#trust === 0;
    this.#trust = same ? Math.min(this.#trust + 8, 64) : Math.max(this.#trust - 1, 0);
    return same || doubted;
  }
}

const firstWait = 2;

/** One receiving video section. The relay may put another source into it at any frame. */
export class VideoSlot {
  /** Its last picture. @type {Frame | undefined} */
  frame;
  /** When that was drawn, or zero if it was late. */
  shownAt = 0;
  #video = borrowVideo();
  #spare = document.createElement("canvas");
  #watcher;
  #unwatch;
  #retry = 0;
  #stamps = new Stamps();
  #skipped;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {Watcher} watcher
   */
  constructor(receiver, watcher) {
    this.receiver = receiver;
    this.#watcher = watcher;
    attach(this.#video, receiver);
    this.#unwatch = typeof this.#video.requestVideoFrameCallback === "function"
      ? watchPictures(this.#video, (metadata) => this.#identify(metadata))
      : pollPictures(this.#video, receiver, (frame) => this.#show({ ...frame, video: this.#video }));
    if (!SkippedFrames.possible) return;
    this.#skipped = new SkippedFrames(receiver, () => this.frame?.rtpTimestamp, ({ source, rtpTimestamp }, picture) => {
      this.#show({ source, picture, video: this.#video, rtpTimestamp, late: true });
    });
  }

  close() {
    this.#skipped?.close();
    clearTimeout(this.#retry);
    this.#unwatch();
    if (this.#video.srcObject) returnVideo(this.#video);
    this.frame?.picture.close();
    this.frame = undefined;
  }

  /**
   * @param {Metadata} metadata
   * @param {number} wait Before looking again, in milliseconds.
   */
  #identify(metadata, wait = firstWait) {
    const { rtpTimestamp, mediaTime } = metadata;
    clearTimeout(this.#retry);
    // A relay leaves a source in its slot while it is in the view. That is the last resort, as views take time to arrive.
    const stays = (/** @type {number} */ id) => wait > firstWait && this.#watcher.watches(id);
    const source = sourceOfFrame(this.receiver.getContributingSources(), rtpTimestamp, stays);
    const picture = source ? copyPicture(this.#video, this.#spare) : undefined;
    if (!picture) {
      if (wait < longestLag) this.#retry = setTimeout(() => this.#identify(metadata, 2 * wait), wait);
      return;
    }
    if (!this.#stamps.agree(picture.timestamp, mediaTime)) return picture.close(); // it has a callback of its own to come
    this.#show({ source, picture, video: this.#video, rtpTimestamp });
  }

  /** @param {Frame} frame */
  #show(frame) {
    this.frame?.picture.close();
    this.frame = frame;
    this.shownAt = frame.late ? 0 : performance.now();
    this.#watcher.onframe(frame);
  }
}

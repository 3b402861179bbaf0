/**
 * A decoded picture.
 * @typedef {object} Frame
 * @property {number} source
 * @property {HTMLVideoElement} video Holds the picture, until the listener returns.
 * @property {number} [rtpTimestamp]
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
 */

/** How far the entries may lag behind a picture, in milliseconds. */
const longestLag = 500;
const firstWait = 2;

/** One receiving video section. The relay may put another source into it at any frame. */
export class VideoSlot {
  /** The picture that it holds. @type {Frame | undefined} */
  frame;
  #video = document.createElement("video");
  #receiver;
  #watcher;
  #callback = 0;
  #retry = 0;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {Watcher} watcher
   */
  constructor(receiver, watcher) {
    this.#receiver = receiver;
    this.#watcher = watcher;
    Object.assign(this.#video, { muted: true, playsInline: true, srcObject: new MediaStream([receiver.track]) });
    this.#video.play().catch(() => {}); // a muted video is refused only by being closed first
    this.#await();
  }

  close() {
    clearTimeout(this.#retry);
    this.#video.cancelVideoFrameCallback(this.#callback);
    this.#video.srcObject = null;
    this.frame = undefined;
  }

  #await() {
    this.#callback = this.#video.requestVideoFrameCallback((_, { rtpTimestamp }) => {
      this.#await();
      this.#identify(rtpTimestamp);
    });
  }

  /**
   * @param {number | undefined} rtpTimestamp
   * @param {number} wait Before looking again, in milliseconds.
   */
  #identify(rtpTimestamp, wait = firstWait) {
    clearTimeout(this.#retry);
    // A relay leaves a source in its slot while it is in the view. That is the last resort, as views take time to arrive.
    const stays = (/** @type {number} */ id) => wait > firstWait && this.#watcher.watches(id);
    const source = sourceOfFrame(this.#receiver.getContributingSources(), rtpTimestamp, stays);
    // On a busy machine the first callback can come before the element can be drawn, which would leave a canvas black.
    const drawable = this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    this.frame = source && drawable ? { source, video: this.#video, rtpTimestamp } : undefined;
    if (this.frame) this.#watcher.onframe(this.frame);
    else if (wait < longestLag) this.#retry = setTimeout(() => this.#identify(rtpTimestamp, 2 * wait), wait);
  }
}

/**
 * A decoded picture.
 * @typedef {object} Frame
 * @property {number} source
 * @property {HTMLVideoElement} video Holds the picture, until the listener returns.
 * @property {number} [rtpTimestamp]
 */

/**
 * Says whose picture a frame is, if that is certain. Each entry has the timestamp of the last frame that
 * its source had in the slot, and a slot's timestamps only rise. With no entry at or after the frame, the
 * entries lag. With two, the slot has changed source, and the element may hold either one's picture.
 * @param {{source: number, rtpTimestamp: number}[]} entries The newest first.
 * @param {number | undefined} rtpTimestamp
 */
export function sourceOfFrame(entries, rtpTimestamp) {
  if (rtpTimestamp === undefined) return entries[0]?.source;
  const candidates = entries.filter((entry) => ((entry.rtpTimestamp - rtpTimestamp) | 0) >= 0);
  return candidates.length === 1 ? candidates[0]?.source : undefined;
}

/** How far the entries may lag behind a picture, in milliseconds. */
const longestLag = 500;

/** One receiving video section. The relay may put another source into it at any frame. */
export class VideoSlot {
  /** The picture that it holds. @type {Frame | undefined} */
  frame;
  #video = document.createElement("video");
  #receiver;
  #onframe;
  #callback = 0;
  #retry = 0;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {(frame: Frame) => void} onframe
   */
  constructor(receiver, onframe) {
    this.#receiver = receiver;
    this.#onframe = onframe;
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
  #identify(rtpTimestamp, wait = 2) {
    clearTimeout(this.#retry);
    const source = sourceOfFrame(this.#receiver.getContributingSources(), rtpTimestamp);
    this.frame = source ? { source, video: this.#video, rtpTimestamp } : undefined;
    if (this.frame) this.#onframe(this.frame);
    else if (wait < longestLag) this.#retry = setTimeout(() => this.#identify(rtpTimestamp, 2 * wait), wait);
  }
}

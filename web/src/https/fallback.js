import { hasWebCodecs, hasWebRTC } from "../support.js";

/** @import { Message } from "../protocol.js" */
/** @typedef {"auto" | "webrtc" | "https"} Choice */

/** Once WebRTC has worked, it is given up only after so many connections in a row, since another relay or route may mend it. */
const mostBlocked = 3;
/** The least time before each trial of WebRTC, in milliseconds. They are few, since one that fails is a short break. */
const trialPauses = [20_000, 160_000, 1_200_000];

/**
 * Decides between WebRTC and HTTPS. A viewer falls back soon, and tries WebRTC again if a relay has ever answered its ICE.
 * Only WebRTC can send, so a client with tracks tries that, and loses them only if it has no other way into the meeting.
 */
export class Fallback {
  /** The client can send nothing, and has no tracks. */
  watchOnly;
  #possible;
  #forced;
  #fallen = false;
  #worked = false;
  #blocked = 0;
  #reached = false;
  #trials = 0;
  #timer = 0;

  /**
   * @param {Choice} choice
   * @param {boolean} receives
   */
  constructor(choice, receives) {
    if (!["auto", "webrtc", "https"].includes(choice)) throw new TypeError(`unknown transport "${choice}": use auto, webrtc or https`);
    this.#possible = choice !== "webrtc" && receives && hasWebCodecs();
    if (choice === "https" && !this.#possible) throw new TypeError("the transport https needs a slot or a voice, and a secure page with WebCodecs");
    this.watchOnly = this.#forced = choice === "https" || (this.#possible && !hasWebRTC());
  }

  /** Whether the next connection is a tunnel. @param {boolean} sends */
  tunnels(sends) {
    return this.watchOnly || (this.#fallen && !sends);
  }

  /**
   * Whether a handshake is given up as soon as it is late.
   * @param {Message} hello
   * @param {boolean} sends
   */
  hurries(hello, sends) {
    return this.#possible && Boolean(hello.has_https) && !sends && !this.#worked;
  }

  /** Follows a handshake of WebRTC. */
  noteWorking() {
    [this.#worked, this.#reached, this.#fallen, this.#blocked, this.#trials] = [true, true, false, 0, 0];
  }

  /** Follows each join. @param {() => void} tryWebRTC */
  plan(tryWebRTC) {
    this.stop();
    const pause = trialPauses[this.#trials];
    if (!pause || !this.#fallen || !this.#reached || this.watchOnly) return;
    this.#timer = setTimeout(() => {
      tryWebRTC();
      this.plan(tryWebRTC);
    }, pause * (1 + Math.random()));
  }

  stop() {
    clearTimeout(this.#timer);
  }

  /**
   * Follows a connection whose media did not get through, and reports whether the client now turns to HTTPS.
   * @param {import("../relays.js").Door} door
   * @param {boolean} reached Its ICE was answered.
   * @param {boolean} sends
   * @param {boolean} lastTry A first join would otherwise fail.
   */
  noteBlocked({ hello, trial }, reached, sends, lastTry) {
    this.#reached ||= reached;
    if (trial) this.#trials++;
    const spent = ++this.#blocked >= mostBlocked;
    if (!this.#possible || !hello.has_https || !(lastTry || (sends ? this.#fallen && spent : spent || !this.#worked))) return false;
    [this.watchOnly, this.#fallen, this.#blocked] = [this.watchOnly || sends, true, 0];
    return true;
  }

  /** Follows a search that found only relays of an earlier release. WebRTC is then worth another try. */
  noteNoRelay() {
    [this.watchOnly, this.#fallen] = [this.#forced, false];
  }
}

import { sleep } from "../async.js";
import { playHeld } from "../autoplay.js";
import { PlayoutClock } from "./clock.js";
import { dateId, levelId } from "./rtp.js";

/** @import { Packet } from "./rtp.js" */
/** @import { DecodedSlot } from "./video.js" */

export const opus = { codec: "opus", sampleRate: 48_000, numberOfChannels: 2 };

/** All times are in milliseconds. Sound is handed over this long before it is played. */
const margin = 30;
/** Sound that could be played this much sooner, or must be this much later, is moved: in a pause, and at the second figure anywhere. */
const [early, tooEarly] = [40, 250];
const [late, tooLate] = [15, 50];
/** A packet below this level, from 0 to 1, is a pause. */
const quiet = 0.005;
/** A greater gap between sound and picture comes of a wrong date. */
const longestHold = 1000;
/** A context that may run does so within this. */
const startPatience = 700;

/** One AudioContext serves all tunnels, since a browser may want a click for each. */
class Output {
  context = new AudioContext({ sampleRate: opus.sampleRate });
  onpause = () => {};
  #users = 0;

  constructor() {
    this.context.onstatechange = () => (this.context.state === "running" ? playHeld() : this.onpause());
  }

  /** As a media element's, for autoplay.js. */
  get srcObject() {
    return this.#users > 0 ? this.context : null;
  }

  async play() {
    await Promise.race([this.context.resume(), sleep(startPatience)]);
    if (this.#users > 0 && this.context.state !== "running") throw new DOMException("", "NotAllowedError");
  }

  /** @param {1 | -1} change */
  use(change) {
    this.#users += change;
    if (this.#users === 0) this.context.suspend().catch(() => {}); // it has no device
  }
}

/** @type {Output | undefined} */
let shared;

/** Decodes one slot for voices into a track. To `Voices` it is an RTCRtpReceiver. */
export class DecodedVoice {
  output = (shared ??= new Output());
  counts = { packetsReceived: 0, concealmentEvents: 0 };
  #destination = this.output.context.createMediaStreamDestination();
  track = /** @type {MediaStreamTrack} */ (this.#destination.stream.getTracks()[0]);
  #clock = new PlayoutClock(opus.sampleRate / 1000);
  /** @type {AudioDecoder | undefined} */
  #decoder;
  /** Each gives one output, in order. @type {Packet[]} */
  #decoding = [];
  /** What to add to a time of the stream's for the context's, and where the sound so far ends by that. */
  #shift = 0;
  #endsAt = 0;
  /** @type {{source: number, timestamp: number, audioLevel: number}[]} */
  #heard = [];
  #slotOf;

  /** @param {(microphone: number) => DecodedSlot | undefined} slotOf Finds the one that plays a voice's camera. */
  constructor(slotOf) {
    this.#slotOf = slotOf;
    this.output.use(1);
  }

  getContributingSources() {
    return this.#heard;
  }

  getSynchronizationSources() {
    return this.#heard;
  }

  /** @param {Packet} packet @param {number} now */
  receive(packet, now) {
    this.counts.packetsReceived++;
    this.#heard = [{ source: packet.source, timestamp: performance.timeOrigin + now, audioLevel: levelOf(packet) }];
    if (this.#decoder?.state !== "configured") {
      this.#decoding = [];
      this.#decoder = new AudioDecoder({ output: (sound) => this.#take(sound), error() {} }); // the next packet gets a new one
      this.#decoder.configure(opus);
    }
    this.#decoding.push(packet);
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(1000 * this.#clock.timeOf(packet.timestamp)), data: packet.payload }));
  }

  close() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.track.stop();
    this.output.use(-1);
  }

  /** @param {AudioData} sound */
  #take(sound) {
    const { context } = this.output;
    const packet = this.#decoding.shift();
    const start = packet && context.state === "running" ? this.#place(packet, (1000 * sound.numberOfFrames) / sound.sampleRate) : undefined;
    if (start !== undefined) {
      const buffer = new AudioBuffer({ length: sound.numberOfFrames, numberOfChannels: sound.numberOfChannels, sampleRate: sound.sampleRate });
      for (let i = 0; i < sound.numberOfChannels; i++) sound.copyTo(buffer.getChannelData(i), { planeIndex: i, format: "f32-planar" });
      const node = new AudioBufferSourceNode(context, { buffer });
      node.connect(this.#destination);
      node.start(Math.round((start * opus.sampleRate) / 1000) / opus.sampleRate); // between two samples it would click
    }
    sound.close();
  }

  /**
   * Says when a packet's sound starts on the context's clock, unless it is left out to catch up. Its picture then follows that.
   * @param {Packet} packet
   * @param {number} length
   */
  #place(packet, length) {
    const { context } = this.output;
    const [now, present] = [performance.now(), 1000 * context.currentTime];
    const time = this.#clock.arrive(packet.timestamp, now);
    const own = Math.max(time + this.#clock.offset, now) + margin;
    const [date, latency] = [dateOf(packet), 1000 * (context.outputLatency || 0)];
    const slot = date === undefined ? undefined : this.#slotOf(packet.source);
    const withPicture = (slot?.earliest(date ?? 0) ?? 0) - latency;
    const wanted = present - now + (withPicture < own + longestHold ? Math.max(own, withPicture) : own);

    const [onward, pauses] = [time + this.#shift, levelOf(packet) < quiet];
    const missed = onward < present + margin / 6;
    if (missed && !packet.marker) this.counts.concealmentEvents++;
    if (packet.marker || missed || wanted - onward > (pauses ? late : tooLate) || onward - this.#endsAt > tooEarly) {
      this.#shift = Math.max(wanted, this.#endsAt) - time;
    } else if (onward - wanted > (pauses ? early : tooEarly)) {
      this.#shift -= length;
      return undefined;
    }
    const start = time + this.#shift;
    this.#endsAt = start + length;
    slot?.follow(date ?? 0, start - present + now + latency);
    return start;
  }
}

/** From 0 to 1 (RFC 6464). @param {Packet} packet */
const levelOf = ({ extensions }) => 10 ** (-((extensions.get(levelId)?.getUint8(0) ?? 0) & 0x7f) / 20);

/** The timestamp of the picture that was taken with a packet of sound, if its camera plays. @param {Packet} packet */
function dateOf({ extensions }) {
  const date = extensions.get(dateId);
  return date && Math.round(90_000 * (date.getUint32(0) + date.getUint32(4) / 2 ** 32)) >>> 0;
}

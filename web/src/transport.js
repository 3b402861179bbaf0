import { Deferred } from "./async.js";
import { Effort } from "./effort.js";
import { encodingsFor, videoFormats, withKeyframesByLayer, withoutSentOrientation, withoutStereo, withStereo } from "./encodings.js";
import { captureTimeExtension, LipSync } from "./lips.js";
import { Playout } from "./playout.js";
import { doubleLossySound } from "./redundancy.js";
import { RestingScreen } from "./resting.js";
import { Passage } from "./routes.js";
import { VideoSlot } from "./slot.js";

/** @import { SentKind, Publication } from "./protocol.js" */
/** @import { Watcher } from "./slot.js" */

/**
 * @typedef {object} Shape
 * @property {number} slots
 * @property {number} voices
 * @property {boolean} sends
 * @property {boolean} [screenSound] Whether the relay takes that kind.
 * @property {string} codec
 */

const upkeepEvery = 1000;

/** @type {SentKind[]} */
export const kinds = ["camera", "screen", "microphone", "screen_sound"];

/** @param {SentKind} kind */
export const isSound = (kind) => kind === "microphone" || kind === "screen_sound";

/**
 * The WebRTC connection to one relay. A relay never renegotiates, so it has every section that it
 * may need from the start, and tracks come and go within them.
 */
export class Transport {
  /** @type {Deferred<void>} */
  connected = new Deferred();
  /** @type {VideoSlot[]} */
  slots = [];
  /** @type {RTCRtpReceiver[]} */
  voices = [];
  playout = new Playout();
  /** The client's own line is too thin for its view. */
  thin = false;
  /** Gives the relay's latest counts of packets. @type {() => import("./routes.js").Counts | undefined} */
  counts = () => undefined;

  #connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  /** @type {Map<SentKind, RTCRtpTransceiver>} */
  #uplinks = new Map();
  /** Changes of tracks and descriptions, one after another: a description outdates parameters that were read before it. @type {Promise<unknown>} */
  #changes = Promise.resolve();
  /** A browser never settles what was pending when a connection closed, so that races this. @type {Deferred<undefined>} */
  #closed = new Deferred();
  /** Nobody watches the camera's third layer. */
  #paused = false;
  #effort = new Effort();
  #hasServers = false;
  #reachedAtClose = false;
  #addedStereo = false;
  #lips;
  #restingScreen = new RestingScreen();
  #screenSink = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
  #upkeep = setInterval(() => {
    const microphone = this.#uplinks.get("microphone");
    if (microphone) doubleLossySound(microphone.sender).catch(() => {}); // it is tried again
    this.#readStats().catch(() => {}); // and so is this
    this.#repeatScreen().catch(() => {}); // and these
    this.#weighEffort().catch(() => {});
  }, upkeepEvery);

  /**
   * @param {Shape} shape
   * @param {Watcher} watcher
   * @param {Passage} [passage]
   */
  constructor({ slots, voices, sends, codec, screenSound }, watcher, passage = new Passage("any")) {
    this.passage = passage;
    const connection = this.#connection;
    const decodable = videoFormats(RTCRtpReceiver.getCapabilities("video"), "VP8");
    for (let i = 0; i < slots; i++) {
      const transceiver = connection.addTransceiver("video", { direction: "recvonly" });
      transceiver.setCodecPreferences?.(decodable);
      this.slots.push(new VideoSlot(transceiver.receiver, watcher));
    }
    for (let i = 0; i < voices; i++) this.voices.push(connection.addTransceiver("audio", { direction: "recvonly" }).receiver);
    this.#lips = new LipSync(this, watcher.cameraOf);
    for (const kind of sends ? kinds : []) {
      if (kind === "screen_sound" && !screenSound) continue;
      if (isSound(kind)) {
        this.#uplinks.set(kind, connection.addTransceiver("audio", { direction: "sendonly" }));
      } else {
        const transceiver = connection.addTransceiver("video", { direction: "sendonly", sendEncodings: encodingsFor(kind, {}) });
        transceiver.setCodecPreferences?.(videoFormats(RTCRtpSender.getCapabilities("video"), codec));
        this.#uplinks.set(kind, transceiver);
      }
    }
    for (const transceiver of connection.getTransceivers().slice(slots)) askForCaptureTimes(transceiver); // voices and uplinks
    connection.onconnectionstatechange = () => connection.connectionState === "connected" && this.connected.resolve();
    void this.connected.promise.then(() => this.#repeatScreen()).catch(() => {}); // it is tried again
  }

  get sends() {
    return this.#uplinks.size > 0;
  }

  /** Whether any section has a track. */
  get sending() {
    return [...this.#uplinks.values()].some(({ sender }) => sender.track);
  }

  /** Says that the relay's addresses have stopped answering, or pass nothing but ICE checks. */
  get broken() {
    return this.passage.starved || ["disconnected", "failed"].includes(this.#connection.connectionState);
  }

  /** Whether an ICE check has been answered. */
  get reached() {
    return this.#reachedAtClose || ["connected", "completed"].includes(this.#connection.iceConnectionState);
  }

  /** Whether a TURN server may yet give another way to the relay. */
  get gathering() {
    return this.#hasServers && this.#connection.iceGatheringState !== "complete";
  }

  /** @param {RTCIceServer[]} [iceServers] */
  async offer(iceServers) {
    this.#hasServers = Boolean(iceServers);
    if (iceServers) this.#connection.setConfiguration({ ...this.#connection.getConfiguration(), ...this.passage.configure(iceServers) });
    await this.#inTurn(async () => {
      const { sdp = "" } = await this.#connection.createOffer();
      this.#addedStereo = withStereo(sdp) !== sdp;
      await this.#connection.setLocalDescription({ type: "offer", sdp: withStereo(sdp) });
    });
    return this.#connection.localDescription?.sdp;
  }

  /** @param {string | undefined} sdp */
  accept(sdp) {
    sdp &&= this.passage.restrict(sdp);
    if (sdp && this.#addedStereo) sdp = withoutStereo(sdp, this.#uplinks.get("screen_sound")?.mid);
    if (sdp && this.sends) sdp = withKeyframesByLayer(sdp);
    if (sdp && matchMedia("(pointer: coarse)").matches) sdp = withoutSentOrientation(sdp); // a phone, which is turned
    return this.#inTurn(() => this.#connection.setRemoteDescription({ type: "answer", sdp }));
  }

  /**
   * @param {Map<SentKind, MediaStreamTrack>} tracks
   * @returns {Publication[]}
   */
  publications(tracks) {
    return [...this.#uplinks].flatMap(([kind, { mid }]) => {
      const track = tracks.get(kind);
      if (!track) return [];
      const layers = isSound(kind) ? undefined : encodingsFor(kind, track.getSettings()).filter(({ active }) => active).length;
      return [{ kind, mid: mid ?? "", layers }];
    });
  }

  /**
   * Sends these tracks and no others.
   * @param {Map<SentKind, MediaStreamTrack>} tracks
   */
  send(tracks) {
    return this.#inTurn(() => Promise.all([...this.#uplinks].map(([kind, { sender }]) => this.#sendTrack(sender, kind, tracks.get(kind) ?? null))));
  }

  /**
   * Makes a keyframe of one layer.
   * @param {{mid?: string, rid?: string}} request
   */
  makeKeyframe({ mid, rid }) {
    const sender = [...this.#uplinks.values()].find((uplink) => uplink.mid === mid)?.sender;
    const change = () => {
      const parameters = sender?.getParameters();
      return parameters && sender?.setParameters(parameters, { encodingOptions: parameters.encodings.map((one) => ({ keyFrame: one.rid === rid })) });
    };
    this.#inTurn(change).catch(() => {}); // the relay then asks by RTCP
    if (sender === this.#uplinks.get("screen")?.sender) this.#restingScreen.noteNeed();
  }

  /**
   * Pauses or resumes the camera's third layer, if a message says so.
   * @param {import("./protocol.js").Message} message
   */
  heedPause({ type, rid }) {
    if (rid !== "h" || (type !== "pause_layer" && type !== "resume_layer")) return;
    this.#paused = type === "pause_layer";
    this.#limitCamera().catch(() => {}); // the relay then takes the layer for stopped
  }

  /** Whether makeKeyframe works in this browser. One that knows the option reads it before it refuses the rest. */
  get makesKeyframes() {
    let read = false;
    const options = {
      get encodingOptions() {
        read = true;
        return [];
      },
    };
    const sender = this.#uplinks.get("camera")?.sender;
    sender?.setParameters({ transactionId: "", codecs: [], encodings: [], headerExtensions: [], rtcp: {} }, options).catch(() => {});
    return read;
  }

  stats() {
    return Promise.race([this.#connection.getStats(), this.#closed.promise]);
  }

  /** How many bytes have come from the relay. */
  async received() {
    const all = await this.stats().catch(() => undefined); // it may have closed
    return [...(all?.values() ?? [])].reduce((sum, { type, bytesReceived = 0 }) => sum + (type === "candidate-pair" ? bytesReceived : 0), 0);
  }

  close() {
    clearInterval(this.#upkeep);
    this.#lips.close();
    this.#screenSink.srcObject = null;
    for (const slot of this.slots) slot.close();
    this.#reachedAtClose = this.reached;
    this.#connection.close();
    this.#closed.resolve(undefined);
  }

  /** @param {() => unknown} change */
  #inTurn(change) {
    this.#changes = this.#changes.then(change, change);
    return Promise.race([this.#changes, this.#closed.promise]);
  }

  /**
   * @param {RTCRtpSender} sender
   * @param {SentKind} kind
   * @param {MediaStreamTrack | null} track
   */
  async #sendTrack(sender, kind, track) {
    if (sender.track === track) return;
    if (track && !isSound(kind)) {
      const parameters = sender.getParameters();
      const wanted = this.#encodingsOf(kind, track);
      parameters.encodings.forEach((encoding, index) => Object.assign(encoding, wanted[index]));
      if (kind === "camera") parameters.degradationPreference = wanted[1]?.active ? "maintain-resolution" : "maintain-framerate"; // see effort.js
      await sender.setParameters(parameters);
    }
    await sender.replaceTrack(track);
    if (kind === "screen") this.#restingScreen.noteNeed();
  }

  /**
   * @param {"camera" | "screen"} kind
   * @param {MediaStreamTrack} track
   */
  #encodingsOf(kind, track) {
    const encodings = encodingsFor(kind, track.getSettings());
    if (encodings[2]?.active) Object.assign(encodings[2], this.#effort.limit, this.#paused && { active: false });
    return encodings;
  }

  #limitCamera() {
    const sender = this.#uplinks.get("camera")?.sender;
    return this.#inTurn(() => {
      if (!sender?.track) return undefined;
      const parameters = sender.getParameters();
      Object.assign(parameters.encodings[2] ?? {}, this.#encodingsOf("camera", sender.track)[2]);
      return sender.setParameters(parameters);
    });
  }

  async #weighEffort() {
    const sender = this.#uplinks.get("camera")?.sender;
    if (sender?.track && this.#effort.update([...(await sender.getStats()).values()])) await this.#limitCamera();
  }

  /** A track repeats its last frame for each new sink. */
  async #repeatScreen() {
    const sender = this.#uplinks.get("screen")?.sender;
    const stats = sender?.track ? [...(await sender.getStats()).values()] : [];
    const track = sender?.track;
    const repeats = track && this.#restingScreen.wantsRepeat(stats, this.#screenSink.getVideoPlaybackQuality().totalVideoFrames);
    if (repeats || this.#screenSink.srcObject) this.#screenSink.srcObject = repeats ? new MediaStream([track]) : null;
  }

  async #readStats() {
    const stats = await this.stats();
    if (!stats) return;
    this.passage.look(stats.values(), this.counts());
    if (!this.playout.update(stats.values(), this.thin)) return;
    for (const receiver of [...this.slots.map((slot) => slot.receiver), ...this.voices]) receiver.jitterBufferTarget = this.playout.delay;
  }
}

/** Only Chromium can. @param {any} transceiver */
function askForCaptureTimes(transceiver) {
  /** @type {{uri: string, direction: string}[] | undefined} */
  const all = transceiver.getHeaderExtensionsToNegotiate?.();
  if (all) transceiver.setHeaderExtensionsToNegotiate(all.map((one) => (one.uri === captureTimeExtension ? { ...one, direction: "sendrecv" } : one)));
}

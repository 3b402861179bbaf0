import { Activity } from "./activity.js";
import { Emitter } from "./async.js";
import { playHeld } from "./autoplay.js";
import { Directory } from "./directory.js";
import { stock } from "./elements.js";
import { HostControls } from "./host.js";
import { Pictures } from "./pictures.js";
import { storedCursor } from "./posts.js";
import { MeetingError, reasonOf } from "./protocol.js";
import { Relays } from "./relays.js";
import { Session } from "./session.js";
import { shotsOf } from "./shots.js";
import { Stalls } from "./stalls.js";
import { readToken, Tokens } from "./tokens.js";
import { isSound, kinds, Transport } from "./transport.js";
import { Voices } from "./voices.js";

/** @import { Wish } from "./pictures.js" */
/** @import { FailedHold, Message, Relay, Seat, SentKind, Source, Status } from "./protocol.js" */
/** @import { Frame } from "./slot.js" */

/**
 * @typedef {object} Options
 * @property {string[]} relays Addresses such as `https://east.example.com`. One is enough: it names the others.
 * @property {string | (() => string | Promise<string>)} token A function is called again before its token expires.
 * @property {number} [slots] How many pictures can be shown at once. The default is 10.
 * @property {number} [voices] How many people can be heard at once. The default is 3.
 * @property {string} [language] As for `setLanguage`.
 * @property {"VP8" | "H264"} [codec] What to send video in, if this browser can. The default is VP8.
 * @property {"auto" | "webrtc" | "https"} [transport] By default a viewer whose WebRTC is missing or blocked turns to HTTPS.
 * @property {boolean} [activity] Whether to be sent questions, polls, chat, captions and reactions. The default is true.
 * @property {number} [backstageMark] That of an earlier `Meeting` of this person's, so that a relay which has not heard of the rehearsal keeps them in it.
 * @property {string} [resume] Only for `endSession`.
 */

/** @typedef {"new" | "joining" | "connected" | "reconnecting" | "ended"} State */

/**
 * @typedef {object} Events
 * @property {void} change Something that the meeting's properties or methods tell has changed.
 * @property {void} lowered A host has lowered this client's hand.
 * @property {FailedHold} holdfailed To hosts: somebody who was held is stopped no longer.
 * @property {Frame} frame A picture has been drawn.
 * @property {unknown} ended The meeting is over for this client. The value is why, usually a `MeetingError`.
 */

/** How long a leave may keep the person waiting for `ended`, in milliseconds. */
const farewellPatience = 1000;

/**
 * One person's place in a meeting. It changes relay by itself when one fails.
 * @extends {Emitter<Events>}
 */
export class Meeting extends Emitter {
  #directory = new Directory(() => this.#changeSoon());
  #pictures = new Pictures(this.#directory, () => this.#changeSoon());
  #stalls = new Stalls(() => this.#changeSoon());
  #voices = new Voices(() => this.#changeSoon(), (source) => Boolean(this.sources.get(source)?.language));
  #language = "";
  /** @type {Map<SentKind, MediaStreamTrack>} */
  #tracks = new Map();
  #tokens;
  #relays;
  #session;
  /** The sources in the view. @type {(number | undefined)[]} */
  #watched = [];
  /** Those that are shown and left out of it. @type {(number | undefined)[]} */
  #surplus = [];
  /** A relay refuses a view with more tiles than it allows slots. It has allowed this many. */
  #mostTiles;
  /** The last frame of each source. A slot that it has left keeps an older one. @type {Map<number, Frame>} */
  #lastFrames = new Map();
  #started = false;
  #ended = false;
  #changing = false;
  /** Questions, polls, chat, captions and reactions. @type {Activity} */
  activity = new Activity(
    (request, onsend, patience) => this.#session.request(request, onsend, patience),
    (kind) => this.backstage && (!this.held || kind === "caption"),
    storedCursor(() => this.#claims),
  );
  /** What only a host may do. */
  host = new HostControls((request) => this.#session.request(request), this.#directory);

  /** @param {Options} options */
  constructor({ relays, token, slots = 10, voices = 3, language = "", codec = "VP8", transport = "auto", backstageMark, activity = true, resume }) {
    super();
    this.#directory.standing.backstage = backstageMark;
    this.#noteLanguage(language);
    this.#mostTiles = slots > 0 ? slots + voices : Infinity; // with no slot, a refusal costs no picture
    stock("audio", voices);
    stock("video", 3 * slots); // for the present connection, the next, and one that has lost a race
    this.#tokens = new Tokens(token);
    this.#relays = new Relays(relays, slots + voices === 0);
    this.#session = new Session(this.#relays, this.#tokens, {
      shape: () => ({ slots, voices, codec, sends: this.role !== "audience" || slots + voices === 0 }), // an offer needs a section
      stands: () => ({ backstage: this.backstageMark, language: this.#language || undefined, interprets: Boolean(this.#claims?.language) }),
      tracks: this.#tracks,
      transport,
      receives: slots + voices > 0,
      follows: activity,
      onmessage: (message) => this.#receive(message),
      onframe: (frame) => {
        if (!frame.late) this.#stalls.noteFrame(frame.source);
        this.#lastFrames.set(frame.source, frame);
        this.#pictures.draw(frame);
        this.emit("frame", frame);
      },
      watches: (source) => this.#watched.includes(source),
      cameraOf: (microphone) => this.#directory.cameraOf(microphone),
      onhome: (home) => this.#voices.play(this.#ended ? [] : home.transport.voices),
      onrefused: () => {
        for (const kind of this.#tracks.keys()) if (this.watchOnly || !this.#session.sourceIds.has(kind)) this.#drop(kind);
      },
      onchange: () => this.#changeSoon(),
    }, resume);
  }

  /** @returns {State} */
  get state() {
    const { home, established } = this.#session;
    if (this.#ended) return "ended";
    if (!established) return this.#started ? "joining" : "new";
    return home?.serving ? "connected" : "reconnecting";
  }

  /** Who this client is, once it has a token. Once it has joined, `participant` is as relays list it, which may name the token's issuer. */
  get me() {
    const claims = this.#claims;
    return claims && { ...claims, participant: this.#directory.participant ?? claims.participant };
  }

  get #claims() {
    return this.#tokens.current ? readToken(this.#tokens.current) : undefined;
  }

  /** The token's role, unless a host has changed it. */
  get role() {
    return this.#directory.standing.role ?? this.me?.role;
  }

  /**
   * Whether this client may send a kind. When a host forbids it, its track is dropped, so that
   * nothing is sent again until the next `publish`.
   * @param {SentKind} kind
   */
  mayPublish(kind) {
    if ((this.role === "guest" && kind.startsWith("screen")) || (this.#claims?.language && kind !== "microphone")) return false;
    return this.role !== "audience" && !this.#directory.standing.muted.some((one) => one === kind || (kind === "screen_sound" && one !== "camera"));
  }

  /** Whether this browser or its network can send nothing. Its tracks have been dropped. */
  get watchOnly() {
    return this.#session.watchOnly;
  }

  /** Whether media comes over HTTPS, and not WebRTC. */
  get overHTTPS() {
    return this.#session.home?.transport.passage.route === "https";
  }

  /** Whether this client may send nothing until its relay is in touch with the others again. */
  get offAir() {
    return Boolean(this.#directory.standing.offAir);
  }

  /** Set while the meeting is being recorded. Show that to your user. */
  get recording() {
    return this.#directory.standing.recording;
  }

  /** Whether the meeting is backstage, so that hosts and speakers see and hear only each other. */
  get backstage() {
    return Boolean(this.#directory.standing.backstage);
  }

  /** For the option of that name. */
  get backstageMark() {
    return this.#directory.standing.backstage;
  }

  /** Whether this client waits for the meeting to go live. It gets no source until then. */
  get held() {
    return this.backstage && this.role !== "host" && this.role !== "speaker";
  }

  /** The title and the like, if the meeting has been set up. */
  get event() {
    return this.#directory.standing.event;
  }

  /** Whether the event has been held, and no next time is set. */
  get over() {
    return Boolean(this.#directory.standing.over);
  }

  /** Tells a host that the event has not gone live, so an ending would void no token. */
  get keepsLinks() {
    return Boolean(this.#directory.standing.keepsLinks);
  }

  /** Whether the browser holds the meeting's sound back until the person clicks or presses a key. */
  get soundBlocked() {
    return this.#voices.blocked;
  }

  get handRaised() {
    return this.#session.raised;
  }

  /** @returns {Relay | undefined} */
  get relay() {
    return this.#session.home?.door.relay;
  }

  /** The addresses of the relays that this client knows of, its own first. They suit the option `relays` of a later meeting. */
  get relays() {
    const own = this.#session.home?.connected ? this.relay?.url : undefined;
    return [...new Set([own ?? [], this.#relays.order()].flat())];
  }

  /** Every camera, screen and microphone, this client's too, by id. @returns {ReadonlyMap<number, Source>} */
  get sources() {
    return this.#directory.sources;
  }

  /** Those who are on stage in a browser, this client too, also while they send nothing. @returns {Seat[]} */
  get seats() {
    return [...this.#directory.seats.values()];
  }

  /** The tags of the languages that have an interpreter, who may be muted just now. */
  get languages() {
    return [...new Set([...this.seats, ...this.sources.values()].flatMap(({ language }) => language ?? []))].sort();
  }

  /** The one that is chosen, or empty. */
  get language() {
    return this.#language;
  }

  /** With a token of the same person, it lets `endSession` end this session. */
  get resumeToken() {
    return this.#session.resume;
  }

  /** The source that has the floor. */
  get floor() {
    return this.sources.get(this.#directory.floor);
  }

  /** Whether a host has fixed the floor, so that it does not follow who speaks. */
  get floorPinned() {
    return this.#directory.floorPinned;
  }

  /** What a host has put on air, if anything has been chosen. */
  get scene() {
    return this.#directory.standing.scene;
  }

  /** The pictures that the audience is shown, and where, with or without a scene. */
  get shots() {
    return shotsOf(this.scene, [...this.sources.values()], this.#directory.floor);
  }

  /** How many people are in the meeting, on all relays. */
  get count() {
    return this.#directory.count;
  }

  /** Resolves when media can flow, and rejects with why no relay would have this client. */
  join() {
    if (!this.#started) {
      this.#started = true;
      this.#changeSoon();
      void this.#session.run().then((cause) => this.#end(cause));
    }
    return this.#session.joined.promise;
  }

  /**
   * Ends this client's session for good, and rejects if no relay has confirmed that. The meeting ends either way,
   * so nobody has to wait for the outcome. Its tracks are the caller's to stop.
   */
  leave() {
    const left = new MeetingError("left");
    const timer = setTimeout(() => this.#end(left), farewellPatience);
    const outcome = this.#session.leave(left).finally(() => {
      clearTimeout(timer);
      this.#end(left);
    });
    outcome.catch(() => {});
    return outcome;
  }

  /**
   * Draws a source on a canvas, or whoever has the floor. Give the canvas its size in CSS.
   * When the link is too thin for all, the stage comes first and then those that were shown first.
   * @param {HTMLCanvasElement} canvas
   * @param {Wish} [wish]
   */
  show(canvas, wish = {}) {
    if (this.#pictures.show(canvas, wish)) this.#drawAgain();
  }

  /** @param {HTMLCanvasElement} canvas */
  hide(canvas) {
    this.#pictures.hide(canvas);
  }

  /** The id of the source whose picture a canvas holds, or zero. @param {HTMLCanvasElement} canvas */
  showing(canvas) {
    return this.#pictures.showing(canvas);
  }

  /**
   * Why a source is not sent as asked, if it is not.
   * @param {number} source
   * @returns {Status | undefined}
   */
  status(source) {
    if (this.#surplus.includes(source) && !this.#watched.includes(source)) return { reason: "no_slot" };
    const told = this.#directory.statuses.get(source);
    return this.#stalls.has(source) && (!told || told.layer) ? { reason: "not_arriving" } : told;
  }

  /** The microphones that are heard just now. Ask a few times a second: no event tells. */
  speaking() {
    return this.#voices.speaking().flatMap((id) => this.sources.get(id) ?? []).filter(({ screen }) => !screen);
  }

  /**
   * Sends a track, in place of any other of its kind, or with null stops sending. It may come before the join.
   * It resolves with whether a relay has `confirmed` the change. With no relay that is false at once, and the next is told.
   * A track that a relay refuses is dropped.
   * @param {SentKind} kind
   * @param {MediaStreamTrack | null} track
   */
  async publish(kind, track) {
    if (!kinds.includes(kind)) throw new TypeError(`unknown kind "${kind}": use camera, screen, microphone or screen_sound`);
    if (track && (track.kind === "audio") !== isSound(kind)) throw new TypeError(`a ${kind} cannot send ${track.kind}`);
    if (track && !this.mayPublish(kind)) throw new MeetingError("forbidden", `this client may not send a ${kind}`);
    if (track && this.watchOnly) throw new MeetingError("watch_only", "without WebRTC a client can only watch");
    if (track) {
      if (kind === "screen") track.contentHint ||= "detail";
      track.addEventListener("ended", () => this.#tracks.get(kind) === track && this.#drop(kind));
      this.#tracks.set(kind, track);
      playHeld();
    } else {
      this.#tracks.delete(kind);
    }
    this.#changeSoon();
    try {
      return { confirmed: await this.#session.setTracks() };
    } catch (error) {
      if (track && this.#tracks.get(kind) === track && ["bad_request", "forbidden"].includes(reasonOf(error))) this.#drop(kind);
      throw error;
    }
  }

  /** The track that is being sent. @param {SentKind} kind */
  published(kind) {
    return this.#tracks.get(kind);
  }

  /** Whether a source is this client's own. @param {Source} source */
  owns({ id, kind: listed, screen, participant }) {
    const kind = screen ? "screen_sound" : listed;
    const own = this.#session.sourceIds.get(kind);
    return own ? own === id : this.#tracks.has(kind) && participant === this.me?.participant;
  }

  /** Makes this client's camera the speaker. */
  async takeFloor() {
    await this.#session.takeFloor();
  }

  /** Asks the hosts to be brought on stage, or stops asking. It resolves when a relay knows. @param {boolean} raised */
  async raiseHand(raised) {
    this.#changeSoon();
    await this.#session.setHand(raised).finally(() => this.#changeSoon());
  }

  /** Plays a language's interpreter over the quietened floor, or with none the floor alone. @param {string} language Such as `pt-BR`. */
  async setLanguage(language) {
    if (this.#started) await this.#session.request({ type: "listen", language });
    this.#noteLanguage(language);
    this.#changeSoon();
  }

  /** Plays the meeting's sound on another device. @param {string} deviceId */
  setAudioOutput(deviceId) {
    return this.#voices.setOutput(deviceId);
  }

  /** How loud the meeting's sound is played. @param {number} volume From 0 to 1. */
  setVolume(volume) {
    if (!(volume >= 0 && volume <= 1)) throw new RangeError(`a volume is from 0 to 1, not ${volume}`);
    this.#voices.setVolume(volume);
  }

  /** The browser's statistics of the present connection. */
  async stats() {
    const { home } = this.#session;
    return home && !home.cause ? home.transport.stats() : undefined;
  }

  /** Draws the last frame of a source, or of all. @param {number} [source] */
  #drawAgain(source) {
    for (const { frame } of this.#session.home?.transport.slots ?? []) if (frame && frame === this.#lastFrames.get(source ?? frame.source)) this.#pictures.draw(frame);
  }

  /** @param {string} language */
  #noteLanguage(language) {
    this.#voices.setInterpreted(Boolean((this.#language = language)));
  }

  /** @param {Message} message */
  #receive(message) {
    if (message.activity) return this.activity.apply(message.activity);
    const transport = this.#session.home?.transport;
    if (transport instanceof Transport) transport.heedPause(message);
    if (message.type === "answer") this.activity.noteAnswer();
    const before = this.role;
    const listed = [...this.#lastFrames.keys()].filter((id) => this.sources.has(id));
    this.#directory.apply(message);
    for (const id of listed) if (!this.sources.has(id)) this.#lastFrames.delete(id); // the next share has the same id
    if (message.type === "floor" && message.source && this.#watched.includes(message.source)) this.#drawAgain(message.source); // from its tile
    if (message.type === "hand_lowered") {
      this.raiseHand(false).catch(() => {}); // the next relay says so again
      this.emit("lowered", undefined);
    }
    if (message.type === "hold_ended" && message.reason) this.emit("holdfailed", /** @type {FailedHold} */ (message));
    if (message.type !== "standing") return;
    // A relay lowers the hand only if it saw its owner come on stage.
    if (before === "audience" && this.role !== before && this.handRaised) this.raiseHand(false).catch(() => {});
    for (const kind of this.#tracks.keys()) if (!this.mayPublish(kind)) this.#drop(kind);
  }

  /** @param {SentKind} kind */
  #drop(kind) {
    this.publish(kind, null).catch(() => {}); // a refusal is of another track, whose caller has it
  }

  /** Gathers the changes of one task into one view and one event. */
  #changeSoon() {
    if (this.#changing || this.#ended) return;
    this.#changing = true;
    queueMicrotask(() => {
      this.#changing = false;
      this.emit("change", undefined);
      const view = this.#pictures.view();
      this.#bound(view.tiles);
      this.#watched = [view.stage && (view.stage.source ?? this.#directory.floor), ...view.tiles.map((tile) => tile.source)];
      const own = [...this.#session.sourceIds.values()];
      this.#directory.keepStatuses((source) => this.#watched.includes(source) || own.includes(source));
      this.#session.setView(view);
      this.#stalls.expect(this.#ended ? [] : this.#watched.flatMap((id) => (id && !this.#directory.mayBeStill(id) ? id : [])));
    });
  }

  /** Cuts off the last tiles, and first those whose sources are not listed. @param {import("./protocol.js").Tile[]} tiles */
  #bound(tiles) {
    const unlisted = (/** @type {{source?: number}} */ { source = 0 }) => Number(!this.sources.has(source));
    if (tiles.length > this.#mostTiles) tiles.sort((a, b) => unlisted(a) - unlisted(b));
    const before = this.#surplus;
    this.#surplus = tiles.splice(this.#mostTiles).map(({ source }) => source);
    if (this.#surplus.join() !== before.join()) this.#changeSoon();
  }

  /** @param {unknown} cause */
  #end(cause) {
    if (this.#ended) return;
    this.#changeSoon();
    this.#ended = true;
    this.#pictures.close();
    this.#voices.play([]);
    this.emit("ended", cause);
  }
}

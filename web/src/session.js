import { Deferred, sleep } from "./async.js";
import { FloorClaim } from "./claim.js";
import { GoneList } from "./gone.js";
import { Handover } from "./handover.js";
import { Home } from "./home.js";
import { MeetingError, reasonOf } from "./protocol.js";
import { Rescue } from "./rescue.js";
import { answering, Spare } from "./spare.js";
import { Transport } from "./transport.js";

/** @import { Kind, Message, View } from "./protocol.js" */
/** @import { Door, Relays } from "./relays.js" */
/** @import { Frame } from "./slot.js" */
/** @import { Tokens } from "./tokens.js" */
/** @import { Shape } from "./transport.js" */

/**
 * @typedef {object} Owner
 * @property {() => Shape} shape
 * @property {Map<Kind, MediaStreamTrack>} tracks
 * @property {(message: Message) => void} onmessage
 * @property {(frame: Frame) => void} onframe
 * @property {(source: number) => boolean} watches
 * @property {(microphone: number) => number | undefined} cameraOf
 * @property {(home: Home) => void} onhome Called when a home is to be listened to.
 * @property {() => void} onchange
 */

/** Every relay would say the same. */
const final = ["bad_request", "bad_token", "forbidden", "superseded", "removed", "meeting_ended"];
/** A first join gives up after this many relays have failed it. A client that has been in never does. */
const firstTries = 3;
/** The pause after a failure grows between these, in milliseconds, so that a cluster that is starting again is not flooded. */
const leastPause = 100;
const mostPause = 1000;
/** Every dial adds to the load of a cluster that is short of CPU. */
const mostOverloadedPause = 5000;
/** The wait before stating again what could not be saved. */
const saveRetry = 1000;
/** How long a leave waits for its acknowledgement. Without one, the session expires by itself. */
const leavePatience = 1000;

/** Keeps a client at one relay after another, and tells each what the client wants. */
export class Session {
  /** @type {Home | undefined} */
  home;
  /** @type {Deferred<void>} */
  joined = new Deferred();
  established = false;
  raised = false;
  /** The ids of this session's sources, as far as they are known. @type {Map<Kind, number | undefined>} */
  sourceIds = new Map();

  #relays;
  #spare;
  #tokens;
  #owner;
  #resume = "";
  #again = false;
  #gone = new GoneList();
  /** From the last draining relay that this client has left. @type {Handover | undefined} */
  #handover;
  #floor = new FloorClaim();
  /** @type {View & {version: number}} */
  #view = { version: 1, tiles: [] };
  /** What the home has been told, as JSON. */
  #stated = { view: "", publish: "" };
  /** @type {unknown} */
  #cause;
  /** Resolves at the next change of the home's health. @type {Deferred<void>} */
  #changed = new Deferred();
  #search = new AbortController();

  /**
   * @param {Relays} relays
   * @param {Tokens} tokens
   * @param {Owner} owner
   */
  constructor(relays, tokens, owner) {
    this.#relays = relays;
    this.#spare = new Spare(relays, () => ({ token: tokens.current, resume: this.#resume }));
    this.#tokens = tokens;
    this.#owner = owner;
    // If no relay hears of it now, the next join carries it.
    tokens.onrenew = (token) => void this.request({ type: "renew", token }).then(({ resume }) => (this.#resume = resume ?? this.#resume), () => {});
  }

  /** Runs until the session is over, and returns why. */
  async run() {
    await this.#tokens.renew().catch((error) => this.stop(error));
    for (let failures = 0; !this.#cause; ) {
      try {
        await this.#move();
        failures = 0;
        this.#keepSpare();
        while (this.home?.healthy) await this.#changed.promise;
        if (this.home?.cause) throw this.home.cause;
      } catch (error) {
        await this.#recover(error, failures++);
      }
    }
    return this.#cause;
  }

  /** @param {unknown} cause */
  stop(cause) {
    this.#cause ??= cause;
    this.joined.reject(cause);
    this.#search.abort();
    this.#spare.take()?.line.close();
    this.#tokens.stop();
    this.#handover?.former.close();
    this.home?.close();
  }

  /** @param {unknown} cause */
  async leave(cause) {
    this.#cause ??= cause;
    await Promise.race([this.request({ type: "leave" }).catch(() => {}), sleep(leavePatience)]);
    this.stop(cause);
  }

  async takeFloor() {
    await this.request({ type: "take_floor" });
    this.#floor.renew(performance.now());
  }

  /** @param {View} view */
  setView(view) {
    const { version } = this.#view;
    if (JSON.stringify({ version, ...view }) !== JSON.stringify(this.#view)) this.#view = { version: version + 1, ...view };
    this.#restate();
  }

  /** Sends the owner's tracks, and no others. */
  async setTracks() {
    const { home } = this;
    this.#handover?.silence();
    if (!home || home.cause) return;
    if (!home.transport.sends && this.#owner.tracks.size > 0) return home.leave(); // only a new offer can add sections
    const published = this.#restate();
    await home.transport.send(this.#owner.tracks).catch((error) => home.cause ?? Promise.reject(error));
    const refusal = await published;
    if (refusal) throw refusal;
  }

  /** @param {{type: string} & Record<string, unknown>} request */
  async request(request) {
    if (!this.home?.answered && !this.home?.serving) throw new MeetingError("disconnected", "there is no relay just now");
    return this.home.request(request);
  }

  /** Joins another relay, unless the present one answers again first. */
  async #move() {
    if (this.home?.healthy) return;
    const spare = this.#spare.take();
    if (spare && this.home?.cause) return this.#join(spare);
    if (!this.home?.silent) spare?.line.close();
    if (this.home?.successor) return this.#join(this.home.successor);
    if (this.home?.silent) this.#relays.shun(this.home.door);
    const { signal } = (this.#search = new AbortController());
    const rescue = this.home?.stranded ? new Rescue(this.home) : undefined;
    const displaced = this.established && (!this.home?.serving || Boolean(this.home.moveReason) || this.home.leaving);
    const find = () => this.#relays.find(signal, rescue, displaced).catch((error) => (signal.aborted ? undefined : Promise.reject(error)));
    const door = (await answering(spare)) ?? (await find());
    if (signal.aborted) door?.line.close();
    else if (door) await this.#join(door);
  }

  #keepSpare() {
    if (this.home?.healthy && this.home.connected && !this.#cause) void this.#spare.keep(this.home.door);
  }

  /** Moves as the home advises, if that costs the person nothing. @param {string | undefined} name */
  async #tryPreferred(name) {
    const { home } = this;
    const free = () => home === this.home && home?.healthy && home.connected && !home.thin && !this.#cause && (this.#handover?.former.cause ?? !this.#handover);
    if (!home || !free()) return;
    const door = await this.#relays.preferred(name, home.door.relay, new AbortController().signal);
    if (!door || !free()) return door?.line.close();
    home.successor = door;
    this.#noteChange();
  }

  /** Ends the home's part as a join begins. One that lingers plays on, and the result is its handover. */
  #stepAside() {
    const { home } = this;
    if (home) home.parting = home.serving && !home.silent && (home.leaving || home.lingers);
    if (this.#handover?.asked || this.#handover?.former.cause) {
      this.#handover.former.close();
      this.#handover = undefined;
    }
    if (!this.#handover && home?.lingers && home.connected && !home.cause) this.#handover = new Handover(home);
    else if (home !== this.#handover?.former) home?.close();
    return this.#handover;
  }

  /** @param {Door} door */
  async #join(door) {
    const handover = this.#stepAside();
    this.#relays.drawFallback(door.hello, door.relay);
    const transport = new Transport(this.#owner.shape(), {
      watches: this.#owner.watches,
      cameraOf: this.#owner.cameraOf,
      onframe: (frame) => {
        home.noteFrame();
        if (this.#handover?.admits(home, frame.source) ?? true) this.#owner.onframe(frame);
      },
    });
    /** @type {Home} */
    const home = (this.home = new Home(door, transport, this.home, (message) => this.#receive(message), () => this.#noteChange()));
    if (!handover) this.#owner.onhome(home);
    void transport.connected.promise.then(async () => {
      if (!handover || home.cause) return;
      await handover.finish(home);
      if (!home.cause) this.#owner.onhome(home);
    });
    const wishes = () => {
      const publish = transport.publications(this.#owner.tracks);
      // A resuming join that names no publications gets the session's old ones back, so that is said again.
      const unsaid = this.#resume && transport.sends && publish.length === 0;
      this.#stated = { view: JSON.stringify(this.#view), publish: unsaid ? "" : JSON.stringify(publish) };
      const gone = this.#gone.ids(performance.now());
      return { view: this.#view, publish, standby: true, raised: this.raised, gone, again: this.#again, linger: true, overlap: Boolean(handover) };
    };
    try {
      await transport.send(this.#owner.tracks);
      const saved = await home.join({ token: this.#tokens.current, resume: this.#resume }, wishes);
      if (!saved) this.#stated.view = "";
    } catch (error) {
      const cause = home.cause ?? error;
      home.close();
      this.#relays.shun(door);
      throw cause;
    }
    this.established = true;
    this.joined.resolve();
    this.#owner.onchange();
    this.#restate();
    this.setTracks().catch(() => {}); // its caller has had the outcome of each change
    const claim = this.#floor.restatement(home, performance.now());
    if (claim) this.request(claim).catch(() => {}); // the source may have ended
  }

  /**
   * Ends the session, or prepares for the next try.
   * @param {unknown} error
   * @param {number} failures In a row, before this one.
   */
  async #recover(error, failures) {
    const reason = reasonOf(error);
    if (this.home?.cause && this.home.connected && failures === 0) this.#relays.shun(this.home.door);
    if (reason === "ended") {
      this.#resume = ""; // it expired while the client was away
      this.#again = true;
      this.sourceIds.clear();
    } else if (reason === "bad_token" && failures < firstTries && (await this.#tokens.renew().catch(() => false))) {
      return;
    } else if (final.includes(reason) || (!this.established && failures + 1 >= firstTries)) {
      return this.stop(error);
    }
    if (failures > 0) await sleep(Math.min(leastPause * 2 ** failures, reason === "overloaded" ? mostOverloadedPause : mostPause) * (0.5 + Math.random() / 2));
  }

  #noteChange() {
    if (this.home?.healthy && this.home.connected) this.#search.abort();
    this.#changed.resolve();
    this.#changed = new Deferred();
    this.#owner.onchange();
  }

  /** @param {Message} message */
  #receive(message) {
    if (message.type === "answer" || message.type === "resume_token") this.#resume = message.resume ?? "";
    if (message.type === "sources") this.#gone.note(message, performance.now());
    if (message.type === "relays") this.#relays.learn(message);
    if (message.type === "fallback" && this.home) this.#relays.drawFallback(message, this.home.door.relay);
    if (message.type === "fallback" || message.type === "relays") this.#keepSpare();
    if (message.type === "prefer") void this.#tryPreferred(message.prefer);
    this.#noteSourceIds(message);
    if (message.type === "floor") this.#floor.note(this.home, [...this.sourceIds.values()].find((id) => id === message.source), performance.now());
    this.#owner.onmessage(message);
  }

  /** @param {Message} message */
  #noteSourceIds({ publish = [] }) {
    for (const { kind, source } of publish) this.sourceIds.set(kind, source);
  }

  /** Tells the home what has changed. The result is a refusal of the publications, if there is one. */
  #restate() {
    const { home } = this;
    if (!home?.answered || home.cause) return undefined;
    void this.#state(home, "view", this.#view);
    return this.#state(home, "publish", home.transport.publications(this.#owner.tracks));
  }

  /**
   * @param {Home} home
   * @param {"view" | "publish"} type
   * @param {unknown} value
   */
  async #state(home, type, value) {
    const stated = this.#stated;
    if (stated[type] === JSON.stringify(value)) return undefined;
    stated[type] = JSON.stringify(value);
    try {
      this.#noteSourceIds(await home.door.line.request({ type, [type]: value }));
    } catch (error) {
      if (home.cause) return undefined; // the next home is told
      if (!["no_quorum", "rate_limited"].includes(reasonOf(error))) return error;
      void sleep(saveRetry).then(() => {
        stated[type] = "";
        this.#restate();
      });
    }
    return undefined;
  }
}

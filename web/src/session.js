import { Deferred, sleep } from "./async.js";
import { FloorClaim } from "./claim.js";
import { GoneList } from "./gone.js";
import { Handover } from "./handover.js";
import { Home } from "./home.js";
import { Homing } from "./homing.js";
import { Fallback } from "./https/fallback.js";
import { Tunnel } from "./https/tunnel.js";
import { Orders } from "./orders.js";
import { MeetingError, reasonOf } from "./protocol.js";
import { Rescue } from "./rescue.js";
import { Routes } from "./routes.js";
import { Search } from "./search.js";
import { answering, Spare } from "./spare.js";
import { Statements } from "./statements.js";
import { Transport } from "./transport.js";

/** @import { SentKind, Message, View } from "./protocol.js" */
/** @import { Door, Relays } from "./relays.js" */
/** @import { Frame } from "./slot.js" */
/** @import { State } from "./state.js" */
/** @import { Tokens } from "./tokens.js" */
/** @import { Shape } from "./transport.js" */

/**
 * @typedef {object} Owner
 * @property {() => Shape} shape
 * @property {import("./https/fallback.js").Choice} transport
 * @property {boolean} receives
 * @property {boolean} [follows] The meeting's activity.
 * @property {() => {backstage?: number, language?: string, interprets?: boolean}} stands `backstage` is what a relay last said of that.
 * @property {Map<SentKind, MediaStreamTrack>} tracks
 * @property {(message: Message) => void} onmessage
 * @property {(frame: Frame) => void} onframe
 * @property {(source: number) => boolean} watches
 * @property {(microphone: number) => number | undefined} cameraOf
 * @property {(home: Home) => void} onhome Called when a home is to be listened to.
 * @property {() => void} onrefused Called when a relay will not take the tracks that it was told of after a join, or the client can send none.
 * @property {() => void} onchange
 */

/** Every relay would say the same. */
const final = ["superseded", "removed", "meeting_ended"];
/** These end only a first join. */
const invalid = ["bad_request", "forbidden"];
/** A first join gives up after this many relays have failed it, and any client after this many have refused its newest token. */
const mostTries = 3;
/** The pause after a failure grows between these, in milliseconds, so that a cluster that is starting again is not flooded. */
const leastPause = 100;
const mostPause = 1000;
/** Every dial adds to the load of a cluster that is short of CPU. */
const mostOverloadedPause = 5000;
/** How long the application's server has to give a token in place of a refused one. */
const tokenPatience = 5000;
/** How long a request waits for a relay. Done later, it could undo what somebody else has decided since. */
const requestPatience = 10_000;
const floorPatience = 1500;
/** Covers a failover. If no relay hears of a leave, the session expires by itself. */
const leavePatience = 4000;

/** Keeps a client at one relay after another, and tells each what the client wants. */
export class Session {
  /** @type {Home | undefined} */
  home;
  /** @type {Deferred<void>} */
  joined = new Deferred();
  established = false;
  /** The ids of this session's sources, as far as they are known. @type {Map<SentKind, number | undefined>} */
  sourceIds = new Map();

  #relays;
  #search;
  #spare;
  #tokens;
  #owner;
  #resume = "";
  #again = false;
  /** The dates that its own sources were listed with, or that they wait for room. @type {Map<import("./protocol.js").SentKind, {since?: number, waited?: boolean}>} */
  #places = new Map();
  #routes = new Routes();
  #fallback;
  #homing = new Homing();
  #gone = new GoneList();
  /** From the last draining relay that this client has left. @type {Handover | undefined} */
  #handover;
  #floor = new FloorClaim();
  #answeredAt = 0;
  #frameAt = 0;
  #orders = new Orders();
  #statements = new Statements(
    (ack) => this.#noteSourceIds(ack),
    () => this.#restate(),
  );
  /** How many times in a row a relay has refused the newest token. */
  #tokenRefusals = 0;
  /** Set once the client is leaving. @type {{cause: unknown, outcome: Promise<void>} | undefined} */
  #leaving;
  /** @type {unknown} */
  #cause;
  /** Resolves at the next change of the home's health. @type {Deferred<void>} */
  #changed = new Deferred();
  #round = new AbortController();

  /**
   * @param {Relays} relays
   * @param {Tokens} tokens
   * @param {Owner} owner
   */
  constructor(relays, tokens, owner, resumed = "") {
    this.#resume = resumed;
    this.#relays = relays;
    this.#fallback = new Fallback(owner.transport, owner.receives);
    relays.needsHTTPS = () => this.#fallback.tunnels(owner.tracks.size > 0);
    this.#search = new Search(relays);
    this.#spare = new Spare(relays, this.#search, () => ({ token: tokens.current, resume: this.#resume }), (sick) => void this.home?.weighCall(sick));
    this.#tokens = tokens;
    this.#owner = owner;
    this.#orders.onholdended = (ended) => owner.onmessage(ended);
    // If no relay hears of it now, the next join carries it.
    tokens.onrenew = (token) => void this.request({ type: "renew", token }).then(({ resume }) => (this.#resume = resume ?? this.#resume), () => {});
  }

  /** Runs until the session is over, and returns why. */
  async run() {
    await this.#tokens.renew().catch((error) => this.stop(error));
    for (let failures = 0; !this.#cause; ) {
      try {
        await this.#move(this.established || failures + 1 < mostTries);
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

  /** @returns {State} */
  get state() {
    if (this.#cause) return "ended";
    const state = this.home?.state ?? "homeless";
    return state === "homeless" && !this.established ? "placing" : state;
  }

  get resume() {
    return this.#resume;
  }

  get watchOnly() {
    return this.#fallback.watchOnly;
  }

  get raised() {
    return this.#orders.raised;
  }

  /** @param {unknown} cause */
  stop(cause) {
    this.#cause ??= this.#leaving?.cause ?? cause;
    this.joined.reject(cause);
    this.#orders.end(cause);
    this.#round.abort();
    this.#spare.close();
    this.#homing.stop();
    this.#fallback.stop();
    this.#tokens.stop();
    this.#handover?.former.close();
    this.home?.close();
    this.#noteChange();
  }

  /**
   * Stops sending at once, and tells a relay, after a failover if need be. It rejects if the session may live on.
   * @param {unknown} cause
   */
  leave(cause) {
    if (this.#leaving) return this.#leaving.outcome;
    const begun = this.#resume || (this.home && !this.home.cause);
    const told = begun ? this.#orders.ask({ type: "leave" }, leavePatience) : Promise.resolve();
    const outcome = told
      .catch((error) => (["ended", "removed", "meeting_ended"].includes(reasonOf(error)) ? undefined : Promise.reject(error)))
      .finally(() => this.stop(cause));
    this.#leaving = { cause, outcome: outcome.then(() => {}) };
    this.joined.reject(cause);
    this.#handover?.silence();
    this.home?.transport.send(new Map()).catch(() => {}); // it may have closed
    return this.#leaving.outcome;
  }

  async takeFloor() {
    let sentAt = 0;
    await this.#orders.ask({ type: "take_floor" }, floorPatience, () => (sentAt = performance.now()));
    this.#floor.renew(sentAt, this.home);
  }

  /** The wish stands until a relay replies. @param {boolean} raised */
  setHand(raised) {
    return this.#orders.ask({ type: "hand", raised });
  }

  /** @param {View} view */
  setView(view) {
    this.#statements.setView(view);
    if (this.home?.answered && !this.#leaving) this.#statements.tellView(this.home.door.line);
  }

  /** Sends the owner's tracks, and no others, and returns whether a relay has taken them. With none it does not wait, since each join states them. */
  async setTracks() {
    const { home } = this;
    const { tracks } = this.#owner;
    this.#handover?.silence();
    for (const kind of this.#places.keys()) if (!tracks.has(kind)) this.#places.delete(kind);
    if (!home || home.cause || this.#leaving) return false;
    if (tracks.size > 0) home.hurry(false); // HTTPS is of no use to a sender
    if (!home.transport.sends && tracks.size > 0) {
      this.#orders.turnTo(undefined); // a claim to the floor needs the tracks
      home.leave(); // only a new offer can add sections
      return false;
    }
    this.#leaveForScreen();
    const [taken] = await Promise.all([
      home.answered && this.#statements.tellPublications(home.door.line, home.transport.publications(tracks)),
      home.transport.send(tracks).catch((error) => home.cause ?? Promise.reject(error)),
    ]);
    return taken && !home.leaving; // after an unmute, only the next connection's media is forwarded
  }

  /**
   * @param {{type: string} & Record<string, unknown>} request
   * @param {() => void} [onsend] Called each time that it goes to a relay.
   */
  request(request, onsend, patience = requestPatience) {
    return this.#orders.ask(request, patience, onsend);
  }

  /** Joins another relay, unless the present one answers again first. @param {boolean} mayRetry This is not the last try. */
  async #move(mayRetry) {
    if (this.home?.healthy) return;
    const fellBack = this.home?.blocked && this.home.transport instanceof Transport && this.#relays.needsHTTPS();
    if (this.home && (fellBack || this.home.blameless || (this.home?.blocked && this.#routes.passOver(this.home.transport.passage)))) {
      this.home.close(); // it will not recover
      this.#relays.pardon(this.home.door);
      this.#spare.take()?.line.close();
    } else if (this.home?.blocked) {
      this.#relays.block(this.home.door);
    }
    const spare = this.#spare.take(this.home?.called);
    if (spare && (this.home?.cause || this.home?.called)) return this.#join(spare, mayRetry);
    if (!this.home?.silent && !this.home?.sick) spare?.line.close();
    if (this.home?.successor) return this.#join(this.home.successor, mayRetry);
    if (this.home?.silent && !this.home.transport.passage.failedLate) this.#relays.shun(this.home.door);
    const { signal } = (this.#round = new AbortController());
    const rescue = this.home?.stranded ? new Rescue(this.home) : undefined;
    const find = () => this.#search.find(this.state, signal, rescue).catch((error) => (signal.aborted ? undefined : Promise.reject(error)));
    const answered = await answering(spare);
    if (spare && !answered && this.home?.silent) this.#relays.shun(spare);
    const door = answered ?? (await find());
    if (signal.aborted) door?.line.close();
    else if (door) await this.#join(door, mayRetry);
  }

  #keepSpare() {
    if (this.home && this.state === "settled") this.#spare.keep(this.home.door);
  }

  /** Moves as the home advises. A client on a thin line stays, since it could not move without a gap. @param {Message} advice */
  #tryPreferred({ prefer, office }) {
    return this.#tryMove((home) => !home.thin || Boolean(office), ({ relay }, signal) => this.#search.preferred(prefer, relay, signal));
  }

  /** A sender stays abroad, since its move is a gap for everybody. */
  #tryOwnRegion() {
    return this.#tryMove(() => this.#owner.tracks.size === 0, (door, signal) => this.#search.homeward(door, signal));
  }

  /** Joins the home's own relay again. */
  #tryWebRTC() {
    const dial = async (/** @type {Door} */ { relay }, /** @type {AbortSignal} */ signal) => {
      const door = await this.#search.preferred(relay.name, relay, signal);
      return door && { ...door, trial: true };
    };
    return this.#tryMove((home) => !home.thin, dial);
  }

  /**
   * Leaves a healthy home for the relay that a dial finds, if any.
   * @param {(home: Home) => boolean} may
   * @param {(from: Door, signal: AbortSignal) => Promise<Door | undefined>} dial
   */
  async #tryMove(may, dial) {
    const { home } = this;
    const free = () => home === this.home && home && this.state === "settled" && may(home) && (this.#handover?.former.cause ?? !this.#handover);
    if (!home || !free()) return;
    const door = await dial(home.door, new AbortController().signal);
    if (!door || !free()) return door?.line.close();
    home.successor = door;
    this.#noteChange();
  }

  /** Ends the home's part as a join begins. One that lingers plays on, and the result is its handover. @param {Home} [keptOpen] */
  #stepAside(keptOpen) {
    const { home } = this;
    if (home) home.parting = home.serving && !home.silent && (home.leaving || home.lingers);
    if (this.#handover?.asked || this.#handover?.former.cause) {
      this.#handover.former.close();
      this.#handover = undefined;
    }
    if (!this.#handover && home?.lingers && home.connected && !home.cause) this.#handover = new Handover(home);
    else if (home === keptOpen) home?.transport.send(new Map()).catch(() => {}); // it may have closed
    else if (home !== this.#handover?.former) home?.close();
    return this.#handover;
  }

  /**
   * @param {Door} door
   * @param {boolean} mayRetry
   */
  async #join(door, mayRetry) {
    const { backstage, interprets } = this.#owner.stands();
    if ((backstage && !door.hello.has_backstage) || (interprets && !door.hello.has_languages)) {
      door.line.close();
      this.#relays.shun(door);
      throw new MeetingError("full", "the relay is of a release that has no backstage, or no interpreters");
    }
    if (this.#orders.ending && !this.home?.silent) {
      await this.#orders.ending;
      if (this.#cause) return door.line.close();
    }
    this.#orders.turnTo(undefined);
    this.#spare.close();
    const placeHolder = door.hello.reason === "full" ? this.home : undefined; // closed before the join, its place could go to a newcomer
    const handover = this.#stepAside(placeHolder);
    this.#relays.drawFallback(door.hello, door.relay);
    const [shape, sends] = [{ ...this.#owner.shape(), screenSound: door.hello.has_screen_sound }, this.#owner.tracks.size > 0];
    /** @type {import("./slot.js").Watcher} */
    const watcher = {
      watches: this.#owner.watches,
      cameraOf: this.#owner.cameraOf,
      onframe: (frame) => {
        this.#frameAt = performance.now();
        if (!frame.late) home.noteFrame();
        if (this.#handover?.admits(home, frame.source) ?? true) this.#owner.onframe(frame);
      },
    };
    const tunnels = door.hello.has_https && this.#fallback.tunnels(sends) && !door.trial;
    const transport = tunnels ? new Tunnel(shape, watcher, door.line) : new Transport(shape, watcher, this.#routes.next(this.home?.transport.passage));
    /** @type {Home} */
    const home = (this.home = new Home(door, transport, this.home, (message) => this.#receive(message), () => this.#noteChange()));
    const untried = door.hello.has_turn && !transport.passage.wantsTURN;
    if (mayRetry && (untried || this.#relays.hasRival(door))) home.watchHandshake(this.#relays.suspects(door));
    if (!tunnels && (door.trial || this.#fallback.hurries(door.hello, sends))) home.hurry();
    if (!handover) this.#owner.onhome(home);
    void transport.connected.promise.then(async () => {
      if (!tunnels) this.#fallback.noteWorking();
      if (!handover || home.cause) return;
      await handover.finish(home);
      if (!home.cause) this.#owner.onhome(home);
    });
    /** @type {ReturnType<Statements["forJoin"]> | undefined} */
    let stated;
    const wishes = () => {
      stated = this.#statements.forJoin(transport.publications(this.#owner.tracks), Boolean(this.#resume) && transport.sends);
      const gone = this.#gone.forJoin(performance.now());
      const publish = stated.publish?.map((sent) => ({ ...sent, ...this.#places.get(sent.kind) }));
      // A packet that made no frame was not seen. A hidden page is told of no frames.
      const quiet = handover || !this.#frameAt || globalThis.document?.hidden ? undefined : Math.floor(performance.now() - this.#frameAt);
      return { ...stated, publish, quiet_ms: quiet, standby: true, seated: true, follows: this.#owner.follows, backstage: this.#owner.stands().backstage, language: this.#owner.stands().language, raised: this.raised, ...gone, again: this.#again, linger: true, office: this.#routes.office, overlap: Boolean(handover) };
    };
    try {
      if (!this.#leaving) await transport.send(this.#owner.tracks);
      const saved = await home.join({ token: this.#tokens.current, resume: this.#resume }, wishes);
      if (stated) this.#statements.noteJoined(stated.view, saved);
    } catch (error) {
      const cause = home.cause ?? error;
      home.close();
      if (home.officeFailed) this.#routes.passOverOffice();
      else if (reasonOf(cause) !== "ended") this.#relays.shun(door); // which any relay would say
      throw cause;
    } finally {
      if (placeHolder !== handover?.former) placeHolder?.close();
    }
    this.established = true;
    this.#tokenRefusals = 0;
    this.#homing.plan(home, this.#relays, () => void this.#tryOwnRegion());
    this.#fallback.plan(() => void this.#tryWebRTC());
    this.joined.resolve();
    this.#owner.onchange();
    this.#restate();
    const now = performance.now();
    const claim = this.#floor.restatement(home, now);
    if (claim) home.door.line.request({ ...claim, after_ms: Math.max(1, Math.floor(now - this.#answeredAt)) }).catch(() => {}); // the source may have ended
  }

  /**
   * Ends the session, or prepares for the next try.
   * @param {unknown} error
   * @param {number} failures In a row, before this one.
   */
  async #recover(error, failures) {
    const reason = reasonOf(error);
    if (this.home?.cause && this.home.connected && !this.home.blameless && failures === 0) this.#relays.shun(this.home.door);
    if (this.#cause) return;
    if (reason === "needs_webrtc") this.#fallback.noteNoRelay();
    if (reason === "media_blocked" && this.#fallBack(!this.established && failures + 1 >= mostTries)) return;
    if (reason === "bad_token") return this.#replaceToken(error);
    if (final.includes(reason) || (reason === "ended" && this.#leaving)) return this.stop(error);
    if (reason === "ended") this.#startAfresh(); // it expired while the client was away
    else if (!this.established && (invalid.includes(reason) || failures + 1 >= mostTries)) return this.stop(error);
    if (invalid.includes(reason)) this.#statements.cautious = true;
    if (failures > 0) await pause(Math.min(leastPause * 2 ** failures, reason === "overloaded" ? mostOverloadedPause : mostPause));
  }

  /** Reports whether the next try is over HTTPS. @param {boolean} lastTry */
  #fallBack(lastTry) {
    const { home } = this;
    if (!home || home.transport instanceof Tunnel || !this.#fallback.noteBlocked(home.door, home.transport.reached, this.#owner.tracks.size > 0, lastTry)) return false;
    if (this.watchOnly) this.#owner.onrefused();
    return true;
  }

  /**
   * Follows a refused token. A client that has been in waits for the application's server. It then asks a second relay,
   * since the first may have a wrong clock or old keys, and a third without its resume token.
   * @param {unknown} refusal
   */
  async #replaceToken(refusal) {
    const isNew = await Promise.race([this.#tokens.renew().catch(() => undefined), sleep(tokenPatience)]);
    if (this.established && isNew === undefined) return pause(tokenPatience);
    const left = mostTries - ++this.#tokenRefusals;
    if (left === 0 || (!this.established && !isNew) || (left === 1 && this.#leaving)) this.stop(refusal);
    else if (left === 1 && this.#resume) this.#startAfresh();
  }

  #startAfresh() {
    this.#resume = "";
    this.#again = true;
    this.#places.clear();
    this.sourceIds.clear();
  }

  #noteChange() {
    if (this.state === "settled" || this.home?.called || (this.state === "homeless" && this.#search.metOverloaded)) this.#round.abort();
    this.#changed.resolve();
    this.#changed = new Deferred();
    this.#owner.onchange();
  }

  /** @param {Message} message */
  #receive(message) {
    if (message.type === "answer" || message.type === "resume_token") this.#resume = message.resume ?? "";
    if (message.type === "answer") this.#answeredAt = performance.now();
    if (message.type === "answer") this.#search.heldOn = this.home?.door.relay.name;
    if (message.type === "answer" && this.home) this.#beginRequests(this.home);
    if (message.type === "sources") this.#gone.note(message, performance.now());
    if (message.type === "hold_ended" && message.hold) this.#orders.forgetHold({ ...message.hold, participant: message.participant });
    if (message.type === "relays") this.#relays.learn(message);
    if (message.type === "fallback" && this.home) this.#relays.drawFallback(message, this.home.door.relay);
    if (message.type === "fallback" || message.type === "relays") this.#keepSpare();
    if (message.type === "prefer") void this.#tryPreferred(message);
    this.#noteSourceIds(message);
    for (const { id, kind, since } of message.sources ?? []) if (id === this.sourceIds.get(kind) && this.#owner.tracks.has(kind)) this.#places.set(kind, { since });
    if (message.type === "status" && message.reason === "full") for (const [kind, id] of this.sourceIds) if (id === message.source) this.#places.set(kind, { waited: true });
    if (message.type === "floor") this.#floor.note(this.home, [...this.sourceIds.values()].find((id) => id === message.source), performance.now(), message);
    if (message.type === "standing") this.#floor.noteStanding(message, this.sourceIds);
    if (message.type === "standing") this.#leaveForScreen();
    if (message.type === "standing" && this.home?.leaving) this.#orders.turnTo(undefined); // a claim to the floor needs the tracks
    this.#owner.onmessage(message);
  }

  #leaveForScreen() {
    if (!this.home || this.home.takesScreen || !this.#owner.tracks.has("screen") || this.#leaving) return;
    this.#orders.turnTo(undefined); // a claim to the floor needs the screen
    this.home.leave();
  }

  /** Sends what has waited for a home's answer. A claim to the floor needs the tracks, so they go first. @param {Home} home */
  #beginRequests(home) {
    if (home.leaving && !home.transport.sends) return;
    const publications = home.transport.publications(this.#owner.tracks);
    if (!this.#leaving) this.#statements.tellPublications(home.door.line, publications).catch(() => {}); // #restate hears of a refusal
    this.#orders.turnTo(home);
  }

  /** @param {Message} message */
  #noteSourceIds({ publish = [] }) {
    for (const { kind, source } of publish) this.sourceIds.set(kind, source);
  }

  /** Tells the home what has changed. */
  #restate() {
    if (this.home?.answered && !this.#leaving) this.#statements.tellView(this.home.door.line);
    this.setTracks().catch((error) => invalid.includes(reasonOf(error)) && this.#owner.onrefused());
  }
}

/** Waits for at least half of a time, so that clients do not come back together. @param {number} milliseconds */
const pause = (milliseconds) => sleep(milliseconds * (0.5 + Math.random() / 2));

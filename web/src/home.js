import { Deferred, sleep } from "./async.js";
import { canDeflate, deflate, inflate } from "./deflate.js";
import { Handshake } from "./handshake.js";
import { Tunnel } from "./https/tunnel.js";
import { Arrivals, checkEvery, Liveness } from "./liveness.js";
import { Paths } from "./paths.js";
import { MeetingError, reasonOf } from "./protocol.js";
import { stateAfter } from "./state.js";
import { kinds } from "./transport.js";

/** @import { SentKind, Message } from "./protocol.js" */
/** @import { Door } from "./relays.js" */
/** @import { State } from "./state.js" */
/** @import { Transport } from "./transport.js" */

/** How long a join has to be answered and to bring up media, in milliseconds. ICE may have to fall back to TCP. */
const connectTimeout = 6000;
/** A relay that is busy with handshakes answers slowly, so until media is up its round trip counts as at least this. */
const joiningRoundTrip = 400;
/** An office's relay is on the local network, so it has only this long to answer an ICE check. */
const officePatience = 1200;
/** A viewer that can turn to HTTPS gives ICE this long and `hurriedTrips` round trips, and the whole handshake twice that. */
const hurriedPatience = 800;
const hurriedTrips = 3;
/** With a round trip, this is longer than a relay that has CPU takes to answer a ping. */
const callPatience = 40;
/** A sick relay is worth listening to during a move only if a frame has come this lately. */
const stillPlaying = 150;
const shortStay = 30_000;

/** The one relay that a client has joined, or is joining. */
export class Home {
  /** Why it has ended. @type {MeetingError | undefined} */
  cause;
  /** The client needs a new connection. This one serves on. */
  leaving = false;
  /** It was serving when the client began to leave it, by its own wish or for a handover. */
  parting = false;
  /** The relay that this one has recommended, once it has said hello. @type {Door | undefined} */
  successor;
  /** The client's own line is too thin for its view. */
  thin = false;
  /** What the relay reached when it last said so. */
  company = { relays: 0, regions: 0 };
  /** Another relay has called the client away, and its ping has had no answer in time. */
  called = false;
  /** Its WebSocket works, and its media does not get through. */
  blocked = false;
  /** Once it has answered the join, it takes requests. */
  answered = false;
  /** Its media comes from a relay inside the client's office. */
  office = false;
  /** That relay could not be reached. */
  officeFailed = false;

  #onchange;
  #liveness;
  #paths;
  /** Set while there is another relay to try. @type {Handshake | undefined} */
  #handshake;
  /** For how long a hurried handshake has been watched. It is counted in checks, which stop while the page stands still. @type {number | undefined} */
  #hurriedFor;
  #handshaking = false;
  #arrivals = new Arrivals(() => this.transport.received());
  /** The client is homeless once it has been silent for too long to keep that from the person. @type {"joining" | "settled" | "doubted" | "homeless"} */
  #phase = "joining";
  /** What its last move calls for, or "settled". @type {State} */
  #told = "settled";
  /** It follows a home that was left in good order, so that nothing has been lost while it connects. @type {boolean} */
  #planned;
  #timer = setInterval(() => this.#check(), checkEvery);
  #frameAt = 0;
  #weighsCall = false;
  /** What the client may not send. @type {SentKind[]} */
  #withheld = [];
  #rehearses = false;
  #rehearsed = false;
  #madeAt = performance.now();
  /** How many homes in a row, before this one, went silent after a short stay. @type {number} */
  #silences;
  /** @type {Deferred<Message>} */
  #answer = new Deferred();
  /** A stranded relay replies to a join only when that has timed out, so its move stands in for the reply. @type {Deferred<boolean>} */
  #moved = new Deferred();

  /**
   * @param {Door} door
   * @param {Transport | Tunnel} transport
   * @param {Home | undefined} previous
   * @param {(message: Message) => void} onmessage
   * @param {() => void} onchange Called when `state` may have changed.
   */
  constructor(door, transport, previous, onmessage, onchange) {
    this.#silences = (previous?.silent || previous?.called) && performance.now() - previous.#madeAt < shortStay ? previous.#silences + 1 : 0;
    this.#planned = Boolean(previous?.parting);
    if (previous) previous.#ignore();
    this.#liveness = new Liveness(this.#silences);
    this.#paths = new Paths(door.line, () => transport.stats(), this.#liveness.extra);
    this.door = door;
    this.transport = transport;
    transport.counts = () => door.line.takeCounts();
    this.#onchange = onchange;
    if (door.hello.reason !== "overloaded" && door.hello.reason !== "full") this.#noteStanding(door.hello); // from a stranded last resort the search goes on
    void door.line.ping();
    void door.line.closed.promise.then((cause) => this.close(cause));
    door.line.onmessage = (message) => {
      if (message.type === "move" && message.relay) return; // a call to the spare, which has crossed the join
      if (message.type === "move" || message.type === "stay") {
        this.#noteStanding(message);
        if (this.stranded) this.#moved.resolve(false);
        onchange();
      }
      if (message.type === "keyframe") {
        transport.makeKeyframe(message);
        door.line.tell({ ...message, type: "keyframe_taken" });
      }
      if (message.type === "sequence") door.line.tell({ type: "next_sequence", mid: message.mid });
      if (message.type === "standing") this.#noteWithheld(message);
      if (message.type === "status") this.#noteStatus(message);
      if (message.type === "answer") {
        this.answered = true;
        this.office = Boolean(message.office);
        this.#answer.resolve(message);
      }
      onmessage(message);
    };
  }

  /** The client's, while this is its home. @returns {State} */
  get state() {
    return this.connected || this.cause ? this.#stateOnceJoined : "joining";
  }

  /** @returns {State} */
  get #stateOnceJoined() {
    if (this.cause) return "homeless";
    if (this.silent) return this.#phase;
    return this.leaving || this.successor ? "moving" : this.#told;
  }

  get healthy() {
    return this.#stateOnceJoined === "settled";
  }

  /** Whether its join has succeeded. */
  get connected() {
    return this.#phase !== "joining";
  }

  /** Whether it does not answer, on one path or both, or did not when it ended. */
  get silent() {
    return this.connected ? this.#phase !== "settled" : Boolean(this.#handshake?.cut);
  }

  /** It has ended only for the office's relay, so its own is still better than one abroad. */
  get blameless() {
    return this.officeFailed || (this.office && this.cause?.reason === "timed_out");
  }

  /** It will play on while the client joins the next. */
  get lingers() {
    return this.#told === "draining" || Boolean(this.successor) || (this.sick && performance.now() - this.#frameAt < stillPlaying);
  }

  /** It is to be left for any other relay, since it lags, stalls or has bad links. */
  get sick() {
    return this.#told === "stranded" && this.company.relays === 0 && this.company.regions > 0;
  }

  /** Whether the person is in the meeting, as far as they need to know. */
  get serving() {
    return (this.connected || this.#planned) && this.state !== "homeless";
  }

  /** It serves, and its only fault is that it is cut off. */
  get stranded() {
    return this.#stateOnceJoined === "stranded";
  }

  /**
   * Resolves when media can flow and the join has its reply, with whether the session was saved.
   * @param {{token: string, resume: string}} credentials
   * @param {() => Record<string, unknown>} wishes Called once the offer is made, for the join's other fields.
   */
  async join(credentials, wishes) {
    const { line } = this.door;
    const reply = this.#ask(credentials, wishes).then(
      () => true,
      (error) => (reasonOf(error) === "no_quorum" && this.answered ? false : Promise.reject(error)),
    );
    const media = this.#answer.promise.then(async ({ sdp, deflated }) => this.transport.accept(deflated ? await inflate(deflated) : sdp)).then(() => this.#connect());
    const timer = setTimeout(() => (this.office ? this.#leaveOffice() : this.close(this.answered ? blocked() : new MeetingError("timed_out", "the join was not answered"))), connectTimeout);
    try {
      const [saved] = await Promise.race([Promise.all([Promise.race([reply, this.#moved.promise]), media]), line.closed.promise.then((cause) => Promise.reject(cause))]);
      this.#phase = "settled";
      return saved;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Has a join given up early if none of its ICE checks is answered. @param {boolean} suspect A neighbour's media has just been cut. */
  watchHandshake(suspect) {
    this.#handshake = new Handshake(this.door.line, () => this.transport.stats(), suspect, this.#liveness.extra);
  }

  /** Has a join given up as soon as its media is late, while the relay answers pings. */
  hurry(wanted = true) {
    this.#hurriedFor = wanted ? 0 : undefined;
  }

  /**
   * Takes another relay's word that this one is sick. That cannot tell a partition from sickness, so a prompt pong outweighs it.
   * @param {import("./protocol.js").Relay} sick With no name, its whole region.
   */
  async weighCall({ name }) {
    const { line } = this.door;
    if (!name) return this.connected && !this.cause && this.#liveness.quiet && !line.parting ? this.#followCall() : undefined;
    if (this.#weighsCall || this.state !== "settled" || line.parting) return;
    this.#weighsCall = true;
    const patience = callPatience + this.#liveness.extra + (Number.isFinite(line.roundTrip) ? line.roundTrip : 0);
    const late = await Promise.race([line.ping(), sleep(patience).then(() => true)]);
    this.#weighsCall = false;
    if (late && this.state === "settled" && !line.parting) this.#followCall();
  }

  #followCall() {
    this.called = true;
    this.#noteStanding({ type: "move", reason: "stranded", company: { relays: 0, regions: 1 } });
    this.#onchange();
  }

  /** Counts a frame as a sign of life. */
  noteFrame() {
    this.#frameAt = performance.now();
    this.#paths.noteFrame(this.#frameAt);
  }

  /** A frame of a rehearsal may still be on its way, so afterwards the relay forwards a screen only on a new connection. */
  get takesScreen() {
    return !this.#rehearsed;
  }

  /** It may stay open while the next home joins, but its tokens are no longer the latest. */
  #ignore() {
    this.door.line.onmessage = () => {};
  }

  leave() {
    this.leaving = true;
    this.#onchange();
  }

  close(cause = new MeetingError("disconnected")) {
    if (this.cause) return;
    this.cause = cause;
    this.blocked ||= cause.reason === "media_blocked";
    clearInterval(this.#timer);
    this.door.line.close(cause);
    this.transport.close();
    this.#onchange();
  }

  /**
   * @param {{token: string, resume: string}} credentials
   * @param {() => Record<string, unknown>} wishes
   */
  async #ask(credentials, wishes) {
    const { line, hello } = this.door;
    const described = this.transport instanceof Tunnel ? { https: await this.transport.describe() } : await this.#offer(this.transport, credentials);
    const lastResort = hello.reason === "stranded" || hello.reason === "overloaded";
    return line.request({ type: "join", ...credentials, ...described, last_resort: lastResort, keyframe_messages: this.transport.makesKeyframes, resumes_at_unmute: true, confirms_live: true, heartbeats: true, ...wishes() });
  }

  /**
   * @param {Transport} transport
   * @param {{token: string, resume: string}} credentials
   */
  async #offer(transport, credentials) {
    const { line, hello } = this.door;
    const ownTURN = hello.has_turn && transport.passage.wantsTURN;
    const granted = hello.has_ice_servers || ownTURN ? await line.request({ type: "ice_servers", ...credentials }) : undefined;
    const offer = await transport.offer(ownTURN && granted?.turn ? [...(granted.ice_servers ?? []), granted.turn] : granted?.ice_servers);
    return hello.deflates && offer && canDeflate() ? { deflated: await deflate(offer) } : { offer };
  }

  /** Waits for media, once the browser has the answer. */
  async #connect() {
    if (this.office) void sleep(officePatience).then(() => this.transport.reached || this.#leaveOffice());
    this.#handshaking = true;
    await this.transport.connected.promise;
    this.#handshaking = false;
  }

  #leaveOffice() {
    this.officeFailed = !this.cause;
    this.close(new MeetingError("unreachable", "the office's relay cannot be reached from here"));
  }

  /** @param {Message} message A hello, a move or a stay. */
  #noteStanding({ type, reason, company }) {
    this.#told = type === "move" || (type !== "stay" && reason) ? stateAfter({ reason }) : "settled";
    this.company = company ?? this.company;
  }

  /**
   * A packet of a muted time may still be on its way, so the relay forwards that kind again only on a new connection.
   * @param {Message} standing
   */
  #noteWithheld({ role, muted = [], backstage }) {
    const rehearses = Boolean(backstage) && role !== "audience";
    this.#rehearsed ||= this.#rehearses && !rehearses;
    this.#rehearses = rehearses;
    const before = this.#withheld;
    this.#withheld = role === "audience" ? kinds : muted;
    if (this.transport.sends && before.some((kind) => !this.#withheld.includes(kind))) this.leave();
  }

  /** Each holds until some source is as asked again. @param {Message} message */
  #noteStatus({ reason, layer }) {
    this.transport.thin = this.thin = reason === "last_mile_congested" || (this.thin && Boolean(reason));
    this.#liveness.overloaded = (reason === "overloaded" && !layer) || (this.#liveness.overloaded && Boolean(reason));
    this.#paths.strained = reason === "overloaded" || this.thin || (this.#paths.strained && Boolean(reason));
  }

  /** @param {number} roundTrip */
  #isLate(roundTrip) {
    if (this.#hurriedFor === undefined || !this.#handshaking || this.office || this.door.line.parting) return false;
    if (performance.now() - this.door.line.heardAt >= hurriedPatience / 2) return false; // a stall of the line or the relay does not count
    this.#hurriedFor += checkEvery;
    const patience = (hurriedPatience + hurriedTrips * roundTrip) * (this.transport.reached ? 2 : 1);
    return this.#hurriedFor >= patience;
  }

  #check() {
    const { line } = this.door;
    if (this.connected && this.transport.broken) return this.close(blocked());
    if (!this.connected && this.answered && !this.office && !this.transport.gathering) void this.#handshake?.look(performance.now());
    if (!this.connected && this.silent) return this.close(blocked());
    const measured = Number.isFinite(line.roundTrip) ? line.roundTrip : 0;
    if (this.#isLate(measured)) return this.close(blocked());
    const roundTrip = this.connected ? measured : Math.max(measured, joiningRoundTrip);
    const verdict = this.#liveness.check(performance.now(), Math.max(line.heardAt, this.#frameAt, this.#arrivals.heardAt), roundTrip);
    const path = this.connected && !line.parting ? this.#paths.check(performance.now(), this.transport.sending) : "alive";
    const lost = verdict === "lost" || path === "socket_lost";
    const silent = lost || verdict === "silent" || path !== "alive";
    this.blocked = path === "media_cut";
    if (this.connected && line.overdue() && !this.thin) return this.close(new MeetingError("timed_out", "the relay has not replied to a request"));
    if (verdict === "ping" && !line.pinging) void line.ping();
    if (verdict !== "ping" && verdict !== "alive" && this.connected) void this.#arrivals.look(performance.now());
    if (silent && !this.connected) return this.close(new MeetingError("unreachable", "the relay has gone silent"));
    const phase = lost ? "homeless" : silent ? "doubted" : "settled";
    if (this.connected && this.#phase !== phase) {
      this.#phase = phase;
      this.#onchange();
    }
  }
}

const blocked = () => new MeetingError("media_blocked", "the relay answers, but no media gets through");

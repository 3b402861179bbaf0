import { setImmediate } from "node:timers";

import { Meeting } from "../src/index.js";

export const relayNamed = (name) => ({ name, region: name.split("-")[0], url: `ws://${name}/v1/signal` });
export const relays = ["east-1", "east-2", "east-3"].map(relayNamed);

/** A token that expires so many seconds from now. */
export const tokenFor = (seconds, role) => `header.${btoa(JSON.stringify({ meeting: "all-hands", sub: "viewer", role, exp: Date.now() / 1000 + seconds }))}.seal`;

export const trackOf = (kind) => Object.assign(new EventTarget(), { kind, getSettings: () => ({}) });

/** Follows a call. Its `state` is "pending", "done", or the reason of its error. */
export function outcomeOf(promise) {
  const outcome = { state: "pending" };
  promise.then(() => (outcome.state = "done"), (error) => (outcome.state = error.reason));
  return outcome;
}

/** Three scripted relays and one client, on a clock that `pass` moves. Media comes up as soon as it has its answer. */
export class World {
  relays = relays;
  offline = false;
  down = [];
  paused = [];
  roundTrip = 10;
  /** The relays from which no media comes. */
  noUDP = [];
  /** How long ICE takes to find a way. */
  iceTime = 0;
  /** How long the handshake takes after that. */
  dtlsTime = 0;
  /** Whether the media connection has statistics, as with a video in each direction. */
  streams = false;
  /** The reason in every hello. */
  greeting = undefined;
  /** Gives further fields of a relay's hello. */
  greets = () => ({});
  /** Gives "up" or "unreachable", if a join that asks is given an office relay. */
  office = () => undefined;
  /** Gives the reason to refuse a request, if any. */
  refuses = () => undefined;
  /** Gives further fields of the reply to a request. */
  adds = () => ({});
  /** Gives how much longer the reply to a request takes. */
  delays = () => 0;
  /** Gives how long the browser holds a new WebSocket back. */
  holdsBack = () => 0;
  /** Gives how much longer a dial or a request takes to be answered by a relay that is up. */
  further = () => 0;
  /** Gives the address of a host. */
  resolves = (host) => host;
  /** Whether the page's policy allows requests to the relays. */
  mayFetch = true;
  sockets = new Set();
  dials = [];
  /** Those that reached a relay. */
  requests = [];
  senders = [];
  /** What the cluster holds, and so what others see. */
  held = { muted: {}, publish: [] };

  constructor(mock, token, options = {}) {
    mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
    mock.method(performance, "now", Date.now);
    this.mock = mock;
    installBrowser(this);
    this.meeting = new Meeting({ relays: [relays[0].url], token: () => token(this), slots: 0, voices: 0, ...options });
    this.meeting.on("ended", (cause) => (this.cause = cause));
    this.meeting.join().catch(() => {});
  }

  async pass(milliseconds) {
    for (let passed = 0; passed < milliseconds; passed += 10) {
      await new Promise(setImmediate);
      this.mock.timers.tick(10);
    }
  }

  cut(applies = () => true) {
    for (const socket of [...this.sockets].filter(applies)) socket.onclose?.();
  }

  crash(name = this.meeting.relay.name) {
    this.down.push(name);
    this.cut((socket) => socket.relay.name === name);
  }

  drain() {
    this.down.push(this.held.socket.relay.name);
    this.held.socket.tell({ type: "move", reason: "draining" });
  }

  pause() {
    this.paused.push(this.meeting.relay.name);
  }

  goOffline() {
    this.offline = true;
    this.cut();
  }

  serve(socket, request) {
    const { type, id } = request;
    if (type === "ping") return socket.tell({ type: "pong", id });
    this.requests.push(request);
    const reason = this.refuses(request, socket.relay.name) ?? this.#refusal(socket, request);
    if (!reason || reason === "no_quorum") this.#apply(socket, request);
    const publish = reason ? undefined : request.publish?.map(({ kind }) => ({ kind, source: kind.length }));
    socket.tell({ type: reason ? "refused" : "ack", id, reason, publish, ...this.adds(request) }, this.delays(request));
  }

  #refusal(socket, { type, token, view }) {
    const outlived = type === "join" && 1000 * JSON.parse(atob(token.split(".")[1])).exp < Date.now() - 150_000; // no resume token stands in for that long
    if (outlived) return "bad_token";
    if (view?.tiles.length > 64) return "bad_request";
    if (type === "join") return this.held.left ? "ended" : undefined;
    return socket === this.held.socket || ["reserve", "hand_over"].includes(type) ? undefined : "superseded";
  }

  #apply(socket, request) {
    const { held } = this;
    const { type, id, view, publish, raised, token, participant } = request;
    if (type === "join") {
      held.socket = socket;
      socket.office = request.office ? this.office(socket.relay) : undefined;
      socket.tell({ type: "answer", id, sdp: "", office: Boolean(socket.office), resume: `of ${socket.relay.name}` });
      if (held.role) socket.tell({ type: "standing", role: held.role, participant: held.participant });
    }
    if (view && !(view.version < held.view?.version)) held.view = view;
    if (publish) held.publish = publish.map(({ kind }) => kind);
    if (type === "join" || type === "hand") held.raised = raised;
    if (type === "join" || type === "renew") held.token = token;
    if (type === "mute" || type === "unmute") held.muted[participant] = type === "mute";
    if (type === "pin_floor" || type === "unpin_floor") held.pinned = request.source;
    if (type === "reserve") socket[request.relay ? "abroad" : "reserved"] = true;
    if (type === "leave") held.left = true;
  }
}

function installBrowser(world) {
  globalThis.WebSocket = class {
    readyState = 0;
    #begun = false;
    #held = true;
    constructor(url) {
      this.relay = world.relays.find((relay) => relay.url === url);
      this.address = world.resolves(new URL(url).host);
      world.sockets.add(this);
      world.dials.push(this.relay.name);
      const release = () => {
        this.#held = false;
        this.#beginNext();
      };
      const hold = world.holdsBack();
      if (hold) setTimeout(release, hold);
      else release();
    }
    /** One at a time connects to an address. */
    #beginNext() {
      const connecting = [...world.sockets].filter((other) => other.address === this.address && other.readyState === 0 && !other.#held);
      if (!connecting.some((other) => other.#begun)) connecting[0]?.#begin();
    }
    #begin() {
      this.#begun = true;
      if (world.offline || world.down.includes(this.relay.name)) return void setTimeout(() => this.onclose?.(), 10);
      const opening = 1.5 * world.roundTrip + world.further(this.relay);
      this.#travel(opening, () => {
        this.readyState ||= 1;
        this.#beginNext();
      });
      this.tell({ type: "hello", reason: world.greeting, relay: this.relay, relays: world.relays.filter((relay) => relay !== this.relay && !relay.unlisted), more: world.relays.filter((relay) => relay.unlisted).map(({ url }) => url), ...world.greets(this.relay) }, opening);
    }
    #travel(milliseconds, arrive) {
      if (!world.paused.includes(this.relay.name)) setTimeout(arrive, world.roundTrip / 2 + milliseconds);
    }
    tell(message, delay = 0) {
      this.#travel(delay, () => this.onmessage?.({ data: JSON.stringify(message) }));
    }
    send(text) {
      if (typeof text !== "string") return this.#travel(world.roundTrip / 2, () => this.onmessage?.({ data: text.buffer })); // a tunnel's check
      this.#travel(0, () => world.sockets.has(this) && world.serve(this, JSON.parse(text)));
    }
    close() {
      world.sockets.delete(this);
      this.#beginNext();
    }
  };
  globalThis.fetch = (url, { signal }) =>
    new Promise((answer, fail) => {
      const relay = world.relays.find(({ name }) => url.includes(name));
      signal.addEventListener("abort", fail);
      if (world.offline || !world.mayFetch) fail(new TypeError("failed to fetch"));
      else if (world.down.includes(relay.name)) setTimeout(() => answer({}), world.roundTrip); // from its proxy
      else if (!world.paused.includes(relay.name)) setTimeout(() => answer({}), world.roundTrip + world.further(relay));
    });
  globalThis.RTCRtpReceiver = globalThis.RTCRtpSender = class {
    static getCapabilities = () => ({ codecs: [{ mimeType: "video/VP8" }], headerExtensions: [] });
    getContributingSources() {}
  };
  globalThis.RTCPeerConnection = class {
    localDescription = { sdp: "offer" };
    addTransceiver() {
      const sender = { track: null, getParameters: () => ({ encodings: [] }), setParameters: async () => {}, replaceTrack: async (track) => (sender.track = track) };
      world.senders.push(sender);
      return { mid: String(world.senders.length), setCodecPreferences() {}, sender, receiver: { getContributingSources: () => [], getSynchronizationSources: () => [] } };
    }
    getTransceivers = () => [];
    #pair = { type: "candidate-pair", selected: true, bytesReceived: 0, bytesSent: 0, requestsSent: 0 };
    getStats = async () => {
      if (!world.noUDP.includes(world.held.socket.relay.name)) this.#pair.bytesReceived = Date.now();
      if (this.connectionState === "connecting") this.#pair.requestsSent++;
      this.#pair.bytesSent = 20 * Date.now();
      return new Map(world.streams ? [["pair", { ...this.#pair }]] : []);
    };
    createOffer = async () => this.localDescription;
    setLocalDescription = async () => {};
    setRemoteDescription = async () => {
      this.connectionState = "connecting";
      if (world.noUDP.includes(world.held.socket.relay.name) || world.held.socket.office === "unreachable") return;
      void this.#connect();
    };
    async #connect() {
      if (world.iceTime) await new Promise((pass) => setTimeout(pass, world.iceTime));
      this.iceConnectionState = "connected";
      if (world.dtlsTime) await new Promise((pass) => setTimeout(pass, world.dtlsTime));
      if (this.connectionState === "closed") return;
      this.connectionState = "connected";
      this.onconnectionstatechange();
    }
    close() {
      this.connectionState = this.iceConnectionState = "closed";
    }
  };
  globalThis.document = Object.assign(new EventTarget(), { createElement: () => ({}) });
  globalThis.MediaStream = class {};
  globalThis.Audio = class {
    play = async () => {};
  };
  globalThis.ResizeObserver = class {
    observe() {}
    unobserve() {}
    disconnect() {}
  };
}

import { Deferred } from "./async.js";
import { MeetingError, refusalOf } from "./protocol.js";

/** @import { Message } from "./protocol.js" */

/** Covers TLS from the far side of the world, with a loss. */
const helloTimeout = 3000;
/** A relay replies to every request within this, or loses the client. */
const replyLimit = 3000;
/** Fewer requests than a relay refuses, at its default rate, before it hangs up. */
const mostInFlight = 64;

/** One WebSocket to one relay. It matches replies to requests. */
export class Line {
  /** @type {Deferred<Message>} */
  hello = new Deferred();
  /** Resolves with the cause. @type {Deferred<MeetingError>} */
  closed = new Deferred();
  /** Gets every message but the hello and replies. @type {(message: Message) => void} */
  onmessage = () => {};
  /** Gets the binary messages. @type {(message: ArrayBuffer) => void} */
  onmedia = () => {};
  heardAt = performance.now();
  /** How long the hello took, in milliseconds. */
  dialTime = 0;
  /** In milliseconds. It falls at once and rises slowly, since a busy page inflates samples. */
  roundTrip = Infinity;
  /** The relay's counts of the media connection, from its last pong. @type {Message["packets"]} */
  packets;
  /** Whether the relay sends a heartbeat when it has nothing else to say. */
  heartbeats = false;

  #socket;
  #timer;
  #lastId = 0;
  /** Oldest first. `sentAt` is infinite until then. @type {Map<number, Deferred<Message> & {type: string, parts: boolean, length: number, sentAt: number}>} */
  #waiting = new Map();
  /** The texts of those that wait for room in flight. @type {Map<number, string>} */
  #unsent = new Map();
  #room = mostInFlight;
  #checkedAt = 0;
  #largest = 0;
  /** The client's own name. @type {string | undefined} */
  #participant;
  /** @type {MeetingError | undefined} */
  #cause;

  /**
   * @param {string} url
   * @param {number} [timeout] For the hello.
   */
  constructor(url, timeout = helloTimeout) {
    this.url = url;
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#timer = setTimeout(() => this.close(new MeetingError("unreachable", "the relay did not say hello")), timeout);
    this.#socket.onmessage = ({ data }) => {
      if (typeof data === "string") return this.#receive(JSON.parse(data));
      this.heardAt = performance.now();
      this.onmedia(data);
    };
    this.#socket.onclose = () => this.close(new MeetingError("unreachable", `no connection to ${new URL(url).host}`));
  }

  /**
   * Resolves with the acknowledgement, and rejects with a refusal or the end of the line.
   * @param {{type: string} & Record<string, unknown>} request
   */
  request(request) {
    /** @type {Deferred<Message>} */
    const reply = new Deferred();
    if (this.#cause) {
      reply.reject(this.#cause);
    } else {
      const text = JSON.stringify({ ...request, id: ++this.#lastId });
      this.#waiting.set(this.#lastId, Object.assign(reply, { type: request.type, parts: request.type === "leave" || this.bars(request), length: text.length, sentAt: Infinity }));
      if (request.type === "ping") this.#send(this.#lastId, text);
      else this.#unsent.set(this.#lastId, text);
      this.#sendUnsent();
    }
    return reply.promise;
  }

  /** Whether it holds up a dial. A browser opens one WebSocket at a time to each address (RFC 6455, 4.1). @param {string} url */
  holdsUp(url) {
    return this.#socket.readyState === 0 && new URL(url).host === new URL(this.url).host;
  }

  /** Why the line has ended, if it has. */
  get cause() {
    return this.#cause;
  }

  /** The relay's counts, with the largest packet that it has told of since the last call. */
  takeCounts() {
    const largest = this.#largest;
    this.#largest = 0;
    return this.packets && { ...this.packets, largest };
  }

  /** Whether a ping is in flight. More would only put pongs ahead of notices. */
  get pinging() {
    return [...this.#waiting.values()].some(({ type, sentAt }) => type === "ping" && sentAt >= this.heardAt);
  }

  /** Whether a request that ends the session has yet to be answered. The relay stops media as soon as it is asked. */
  get parting() {
    return [...this.#waiting.values()].some(({ parts }) => parts);
  }

  /** Whether no relay would admit the client after a request. @param {Record<string, unknown>} request */
  bars({ type, participant }) {
    return type === "end_meeting" || (type === "remove" && participant === this.#participant);
  }

  /** Whether a request has had no reply in time. It goes by the last call: if the page itself stood still, the reply is next in its queue. */
  overdue() {
    const before = this.#checkedAt;
    this.#checkedAt = performance.now();
    return [...this.#waiting.values()].some(({ type, sentAt }) => type !== "ping" && before - sentAt >= replyLimit);
  }

  /** Sends a message that gets no reply. @param {Message} message */
  tell(message) {
    if (!this.#cause) this.#socket.send(JSON.stringify(message));
  }

  /** @param {Uint8Array} message */
  sendMedia(message) {
    if (!this.#cause) this.#socket.send(message);
  }

  /** Measures the round trip. */
  async ping() {
    const sentAt = performance.now();
    try {
      await this.request({ type: "ping" });
    } catch {
      return; // the line has ended
    }
    const sample = performance.now() - sentAt;
    this.roundTrip = Math.min(sample, 0.75 * this.roundTrip + 0.25 * sample);
  }

  close(cause = new MeetingError("disconnected")) {
    if (this.#cause) return;
    this.#cause = cause;
    clearTimeout(this.#timer);
    this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    for (const waiter of [this.hello, ...this.#waiting.values()]) waiter.reject(cause);
    this.closed.resolve(cause);
  }

  /** @param {number} id @param {string} text */
  #send(id, text) {
    const waiter = this.#waiting.get(id);
    if (waiter) waiter.sentAt = performance.now();
    this.#unsent.delete(id);
    this.#socket.send(text);
  }

  #sendUnsent() {
    for (const [id, text] of this.#unsent) {
      if (this.#waiting.size - this.#unsent.size >= this.#room) return;
      this.#send(id, text);
    }
  }

  /**
   * Once the connection's rate is spent, the unsent are refused too and later ones begin one at a time,
   * since the relay would hang up on many refusals.
   * @param {Message} reply
   */
  #settle(reply) {
    this.#room = reply.spent ? 1 : Math.min(mostInFlight, this.#room + 1);
    for (const id of [reply.id ?? 0, ...(reply.spent ? this.#unsent.keys() : [])]) {
      if (reply.type === "refused") this.#waiting.get(id)?.reject(refusalOf(reply));
      else this.#waiting.get(id)?.resolve(reply);
      this.#waiting.delete(id);
      this.#unsent.delete(id);
    }
    this.#sendUnsent();
  }

  /** A relay cannot read the id of a message that is too long. @param {Message} closed */
  #refuseLongest(closed) {
    const [longest] = [...this.#waiting.values()].sort((a, b) => b.length - a.length);
    longest?.reject(refusalOf(closed));
  }

  /** @param {Message} message */
  #receive(message) {
    const before = this.heardAt;
    this.heardAt = performance.now();
    if (message.type === "pong") this.packets = message.packets;
    this.#largest = Math.max(this.#largest, message.packets?.largest ?? 0);
    if (message.type === "standing") this.#participant = message.participant;
    if (message.heartbeats) this.heartbeats = true;
    switch (message.type) {
      case "heartbeat":
        return;
      case "hello":
        clearTimeout(this.#timer);
        this.dialTime = this.heardAt - before;
        return this.hello.resolve(message);
      case "closed":
        if (message.reason === "bad_request") this.#refuseLongest(message);
        return this.close(refusalOf(message));
      case "ack":
      case "pong":
      case "refused":
        return this.#settle(message);
      default:
        this.onmessage(message);
    }
  }
}

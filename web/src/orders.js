import { Deferred } from "./async.js";
import { MeetingError, reasonOf } from "./protocol.js";

/** @import { Home } from "./home.js" */
/** @import { Message } from "./protocol.js" */
/** @typedef {{type: string} & Record<string, unknown>} Request */
/** @typedef {{request: Request, reply: Deferred<Message>, onsend?: () => void, sends: number, sentTo?: Home, expired?: boolean}} Order */

/** For each request that undoes another, that other. @type {Record<string, string>} */
const opposites = { unmute: "mute", readmit: "remove", unpin_floor: "pin_floor", clear_scene: "set_scene", go_live: "go_backstage", stop_recording: "start_recording" };

/** What a request decides. @param {Request} request */
const matterOf = ({ type, participant, kind, key }) => JSON.stringify([opposites[type] ?? type, participant, kind, key]);

/** So many sends of a request that relays cannot confirm outlast an election. */
const maxSends = 3;

/** A refusal of a host's repeated request speaks only of its last try. @param {Order} order @param {unknown} error */
function inDoubt({ request, sends }, error) {
  if (!request.sequence || sends < 2 || !(error instanceof MeetingError) || error.applied || !["no_quorum", "rate_limited"].includes(error.reason)) return error;
  return Object.assign(new MeetingError("unconfirmed", `an earlier try may have been done, and of the last: ${error.detail}`), { lifted: error.lifted });
}

/** The requests that are safe to repeat. Each is sent to every home until one replies. */
export class Orders {
  /** Oldest first. @type {Order[]} */
  #waiting = [];
  /** The one that takes requests. @type {Home | undefined} */
  #home;
  /** As last acknowledged. */
  #raised = false;
  /** @type {unknown} */
  #cause;
  /** Set while a home owes the reply to an ending, or to the client's own removal. No other relay would admit the client to give it. @type {Promise<unknown> | undefined} */
  ending;
  /** Told of a hold that a new home would not take over. @type {(ended: Message) => void} */
  onholdended = () => {};

  /** Whether the client wants its hand up. */
  get raised() {
    return Boolean(this.#waiting.findLast(({ request }) => request.type === "hand")?.request.raised ?? this.#raised);
  }

  /**
   * Resolves with the acknowledgement, and rejects with a refusal.
   * @param {Request} request
   * @param {number} [patience] After so many milliseconds it goes to no further relay. It then fails as `disconnected`
   *   if it was never sent, and else as `unconfirmed`.
   * @param {() => void} [onsend] Called each time that it goes to a relay.
   */
  ask(request, patience, onsend) {
    if (this.#cause) return Promise.reject(this.#cause);
    /** @type {Order} */
    const order = { request, reply: new Deferred(), onsend, sends: 0 };
    this.forgetHold(request);
    this.#waiting.push(order);
    if (this.#home) void this.#send(order, this.#home);
    if (patience === undefined) return order.reply.promise;
    const timer = setTimeout(() => {
      order.expired = true;
      this.#dropExpired();
    }, patience);
    return order.reply.promise.finally(() => clearTimeout(timer));
  }

  /** Turns to a home that has answered its join, or with none away from the last, whose replies then count no more. @param {Home} [home] */
  turnTo(home) {
    this.#home = home;
    this.#dropExpired();
    if (home) for (const order of this.#waiting) void this.#send(order, home);
  }

  /** Fails all, from now on too. @param {unknown} cause */
  end(cause) {
    this.#cause ??= cause;
    for (const { reply } of this.#waiting.splice(0)) reply.reject(cause);
  }

  /**
   * @param {Order} order
   * @param {Home} home
   * @returns {Promise<void>}
   */
  async #send(order, home) {
    const { line } = home.door;
    if (line.cause) return;
    order.sentTo = home;
    order.sends++;
    order.onsend?.();
    try {
      const replied = line.request(order.request);
      if (line.bars(order.request)) this.ending = replied.catch(() => {}).then(() => (this.ending = undefined));
      const ack = await replied;
      for (const { reply } of this.#take(order, home, true)) reply.resolve(ack);
    } catch (error) {
      if (error === line.cause) return this.#dropExpired();
      const place = home === this.#home ? this.#waiting.indexOf(order) : -1;
      const stands = place >= 0 && !this.#waiting.slice(place + 1).some(({ request }) => matterOf(request) === matterOf(order.request));
      if (stands && order.request.sequence && reasonOf(error) === "unconfirmed" && order.sends < maxSends && !order.expired) return this.#send(order, home);
      const refusal = error instanceof MeetingError ? error : undefined;
      const tookEffect = order.request.sequence ? Boolean(refusal?.applied && !refusal.held) : refusal?.reason === "no_quorum";
      for (const { reply } of this.#take(order, home, tookEffect)) reply.reject(inDoubt(order, error));
      if (stands && refusal?.held) this.#keepHold({ ...order.request, held: true, version: refusal.version });
    }
  }

  /** A hold lapses with the relay that has it. So each new home is sent its request, until it has ended. @param {Request} request */
  #keepHold(request) {
    /** @type {Order} */
    const order = { request, reply: new Deferred(), sends: 0 };
    this.#waiting.push(order);
    order.reply.promise.catch((error) => {
      const { type, kind, participant, name } = request;
      if (!this.#cause && !error.held) this.onholdended(/** @type {Message} */ ({ type: "hold_ended", participant, name, hold: { type, kind }, reason: reasonOf(error) }));
    });
  }

  /** @param {Request} matter */
  forgetHold(matter) {
    this.#waiting = this.#waiting.filter(({ request }) => !request.held || matterOf(request) !== matterOf(matter));
  }

  /**
   * Takes out the orders that a reply settles. Replies come in any order, so one that took effect also settles
   * the earlier orders on its matter: sent to the next home, they would undo it.
   * @param {Order} order
   * @param {Home} from
   * @param {boolean} tookEffect
   */
  #take(order, from, tookEffect) {
    const { request } = order;
    const upTo = from === this.#home ? this.#waiting.slice(0, this.#waiting.indexOf(order) + 1) : [];
    const settled = upTo.filter((one) => one === order || (tookEffect && matterOf(one.request) === matterOf(request)));
    this.#waiting = this.#waiting.filter((one) => !settled.includes(one));
    if (tookEffect && settled.length > 0 && request.type === "hand") this.#raised = Boolean(request.raised);
    return settled;
  }

  /** One that a live home has still gets its reply. */
  #dropExpired() {
    const live = this.#home?.silent || this.#home?.door.line.cause ? undefined : this.#home;
    const dropped = this.#waiting.filter(({ expired, sentTo }) => expired && (!live || sentTo !== live));
    this.#waiting = this.#waiting.filter((one) => !dropped.includes(one));
    for (const { reply, sentTo } of dropped) {
      reply.reject(sentTo ? new MeetingError("unconfirmed", "the relay was lost before it replied") : new MeetingError("disconnected", "there is no relay just now"));
    }
  }
}

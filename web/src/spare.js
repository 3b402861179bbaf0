import { sleep } from "./async.js";

/** @import { Relay } from "./protocol.js" */
/** @import { Door, Relays } from "./relays.js" */
/** @import { Search } from "./search.js" */

/** A spare is dialled one to two pauses after a join, so that it adds nothing to a rush. Each failure doubles that. */
const pause = 2000;
const mostDoublings = 4;
/** A ping has this long and a round trip before other relays are dialled. All times are in milliseconds. */
const pingPatience = 100;

/**
 * Keeps a WebSocket open to the relay that the client would dial first if its home failed, which saves that dial's round trips.
 * A second one leads abroad, and over that the client is called if its whole region falls silent.
 */
export class Spare {
  #relays;
  #search;
  #credentials;
  #oncall;
  /** @type {{first?: Door, abroad?: Door}} */
  #doors = {};
  /** The one that has brought the last call. @type {Door | undefined} */
  #caller;
  /** The home for which they are being kept. @type {Door | undefined} */
  #home;
  #dialling = new AbortController();

  /**
   * @param {Relays} relays
   * @param {Search} search
   * @param {() => {token: string, resume: string}} credentials
   * @param {(sick: Relay) => void} oncall Called when a spare's relay says that a relay or a region is silent or lags.
   */
  constructor(relays, search, credentials, oncall) {
    this.#oncall = oncall;
    this.#relays = relays;
    this.#search = search;
    this.#credentials = credentials;
  }

  /** Keeps them from now on. One that still leads to the right relay stays. @param {Door} home */
  keep(home) {
    if (this.#home === home && (!this.#doors.first || this.#doors.first.line.url === this.#relays.after(home))) return;
    this.take()?.line.close();
    this.#home = home;
    void this.#hold("first", home, this.#dialling.signal);
    void this.#hold("abroad", home, this.#dialling.signal);
  }

  /** Gives up the first, or the one that has called, and dials no more. The other may still bring a call. */
  take(called = false) {
    const which = called && this.#caller && this.#caller === this.#doors.abroad ? "abroad" : "first";
    const door = this.#doors[which];
    this.#doors[which] = this.#home = undefined;
    this.#dialling.abort();
    this.#dialling = new AbortController();
    return door;
  }

  close() {
    for (const door of [this.take(), this.#doors.abroad]) door?.line.close();
    this.#doors = {};
  }

  /**
   * @param {"first" | "abroad"} which
   * @param {Door} home
   * @param {AbortSignal} signal
   */
  async #hold(which, home, signal) {
    const [doors, relay] = [this.#doors, which === "abroad" ? { region: home.relay.region } : undefined];
    for (let failures = 0; ; failures++) {
      await doors[which]?.line.closed.promise;
      if (signal.aborted) return;
      doors[which] = undefined;
      await sleep(pause * 2 ** Math.min(failures, mostDoublings) * (1 + Math.random()));
      const door = await this.#search.spareAt(relay ? this.#relays.abroad(home) : this.#relays.after(home), signal);
      const reserved = await door?.line.request({ type: "reserve", ...this.#credentials(), relay }).catch(() => undefined);
      if (!door || !reserved || signal.aborted) {
        door?.line.close();
        continue;
      }
      [doors[which], failures] = [door, 0];
      door.line.onmessage = ({ type, relay: sick }) => {
        if (type !== "move" || !sick || this.#doors[which] !== door || (sick.name ? sick.name !== home.relay.name : sick.region !== home.relay.region)) return;
        this.#caller = door;
        this.#oncall(sick);
      };
    }
  }
}

/**
 * Returns a spare if it answers a ping, and else closes it. A home that is only silent may be behind a fault of the client's own line.
 * @param {Door | undefined} door
 */
export async function answering(door) {
  if (!door) return undefined;
  const askedAt = performance.now();
  await Promise.race([door.line.ping(), sleep(pingPatience + door.line.dialTime / 2)]);
  if (door.line.heardAt > askedAt) return door;
  door.line.close();
  return undefined;
}

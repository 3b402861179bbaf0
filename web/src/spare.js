import { sleep } from "./async.js";

/** @import { Door, Relays } from "./relays.js" */
/** @import { Search } from "./search.js" */

/** A spare is dialled one to two pauses after a join, so that it adds nothing to a rush. Each failure doubles that. */
const pause = 2000;
const mostDoublings = 4;
/** A ping has this long and a round trip before other relays are dialled. All times are in milliseconds. */
const pingPatience = 100;

/** Keeps a WebSocket open to the relay that the client would dial first if its home failed. It saves that dial's round trips. */
export class Spare {
  #relays;
  #search;
  #credentials;
  #oncall;
  /** @type {Door | undefined} */
  #door;
  /** The home for which one is being kept. @type {Door | undefined} */
  #home;
  #keeping = new AbortController();

  /**
   * @param {Relays} relays
   * @param {Search} search
   * @param {() => {token: string, resume: string}} credentials
   * @param {() => void} oncall Called when the spare's relay says that the home is silent or lags.
   */
  constructor(relays, search, credentials, oncall) {
    this.#oncall = oncall;
    this.#relays = relays;
    this.#search = search;
    this.#credentials = credentials;
  }

  /** Keeps one from now on. One that still leads to the right relay stays. @param {Door} home */
  async keep(home) {
    if (this.#home === home && (!this.#door || this.#door.line.url === this.#relays.after(home))) return;
    this.take()?.line.close();
    this.#home = home;
    const { signal } = this.#keeping;
    for (let failures = 0; ; failures++) {
      await sleep(pause * 2 ** Math.min(failures, mostDoublings) * (1 + Math.random()));
      const door = await this.#search.spareFor(home, signal);
      const reserved = await door?.line.request({ type: "reserve", ...this.#credentials() }).catch(() => undefined);
      if (door && reserved && !signal.aborted) {
        door.line.onmessage = ({ type, relay }) => type === "move" && relay?.name === home.relay.name && !signal.aborted && this.#oncall();
        [this.#door, failures] = [door, 0];
        await door.line.closed.promise;
        if (signal.aborted) return; // it has been taken
        this.#door = undefined;
      }
      door?.line.close();
      if (signal.aborted) return;
    }
  }

  /** Gives it up to the caller, and keeps none any more. */
  take() {
    const door = this.#door;
    this.#door = this.#home = undefined;
    this.#keeping.abort();
    this.#keeping = new AbortController();
    return door;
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

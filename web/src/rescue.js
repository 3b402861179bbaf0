import { sleep } from "./async.js";
import { MeetingError, refusalOf } from "./protocol.js";

/** @import { Home } from "./home.js" */
/** @import { Message } from "./protocol.js" */

/** How long a stranded home gets to recover before it is left for a relay that is cut off too, in milliseconds. */
const choosySpan = 300;

/** One round of the search for a better place than a stranded home. */
export class Rescue {
  #home;
  #patience = sleep(choosySpan);
  /** A relay of the home's region is waiting out the patience, and no other region goes ahead of it. */
  #neighbourWaits = false;
  /** A relay has refused for another reason than being stranded. */
  #refused = false;

  /** @param {Home} home */
  constructor(home) {
    this.#home = home;
  }

  /** The region to dial first, if the client keeps to it. */
  get region() {
    return this.#home.company.regions > 1 ? this.#home.door.relay.region : undefined;
  }

  /**
   * Resolves once the relay that said this hello is to be joined, and rejects if it is not.
   * @param {Message} hello
   */
  async admit(hello) {
    const { company, stranded, door } = this.#home;
    const near = hello.relay?.region === door.relay.region;
    const lead = (hello.company?.relays ?? 0) - company.relays;
    const reason = hello.reason === "overloaded" ? undefined : hello.reason; // it refuses only new attendees
    if (reason && reason !== "stranded") this.#refused = true;
    if (reason && !(reason === "stranded" && lead > 0)) throw refusalOf(hello);
    if (!stranded) return; // any relay is better than a home that has failed since
    // While the home reaches other regions their senders stay where they are, so the client keeps to its own unless that has no room, or no other relay.
    const hasNeighbour = door.hello.relays?.some(({ region }) => region === door.relay.region);
    if (hello.starting || lead < 0 || (company.regions > 1 && !near && !this.#refused && hasNeighbour)) {
      throw new MeetingError("stranded", "the relay does not reach the cluster either");
    }
    if (hello.apart || (this.#neighbourWaits && !near)) {
      this.#neighbourWaits ||= near;
      await this.#patience;
      // Of those that have waited the first in the home's list goes on, as for all its clients, so that they stay together.
      if (!near) await sleep(1 + (door.hello.relays ?? []).findIndex(({ region }) => region === hello.relay?.region));
    }
  }
}

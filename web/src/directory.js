/** @import { EventDetails, Hand, Kind, Message, Person, Recording, Role, Scene, Seat, Source, Status } from "./protocol.js" */

/** A new relay has counted those who came with this client within so many milliseconds. */
const countTime = 5000;

/** What the relays have said of a meeting. It outlasts a change of relay. */
export class Directory {
  /** Oldest first. @type {Map<number, Source>} */
  sources = new Map();
  /** @type {Map<number, Seat>} */
  seats = new Map();
  /** By the present relay. An older one lists none. */
  #seatsListed = false;
  /** @type {Map<number, Status>} */
  statuses = new Map();
  /** The screens that have nothing new to show. @type {Set<number>} */
  #still = new Set();
  floor = 0;
  floorPinned = false;
  /** The highest version of a ruling or a pin that a host has been told of. */
  version = 0;
  count = 0;
  /** How relays list this client. @type {string | undefined} */
  participant;
  /** This client's own. @type {{role?: Role, muted: Kind[], backstage?: number, event?: EventDetails, recording?: Recording, scene?: Scene, over?: boolean, keepsLinks?: boolean, offAir?: boolean}} */
  standing = { muted: [] };
  /** @type {{listed: Hand[], count: number}} */
  hands = { listed: [], count: 0 };
  /** @type {{listed: Person[], full: boolean, spotlight?: boolean}} */
  people = { listed: [], full: false };

  #onchange;
  /** The newest count, which `count` follows unless it is being held. */
  #counted = 0;
  #countHold = 0;

  /** @param {() => void} onchange */
  constructor(onchange) {
    this.#onchange = onchange;
  }

  /** @param {Message} message */
  apply(message) {
    const { source = 0, reason, layer, thinned } = message;
    switch (message.type) {
      case "answer":
        this.statuses.clear();
        this.#still.clear();
        this.#seatsListed = false;
        if (this.count > 0) this.#holdCount();
        break;
      case "version":
        this.version = Math.max(this.version, message.version ?? 0);
        return;
      case "sources":
        this.#list(message);
        break;
      case "seats":
        if (message.full) this.seats.clear();
        this.#seatsListed = true;
        for (const seat of message.seats ?? []) this.seats.set(seat.id, seat);
        for (const id of message.vacated ?? []) this.seats.delete(id);
        break;
      case "floor":
        this.floor = source;
        this.floorPinned = message.pinned ?? false;
        break;
      case "standing":
        this.participant = message.participant;
        this.standing = { role: message.role, muted: message.muted ?? [], backstage: message.backstage, event: message.event, recording: message.recording, scene: message.scene, over: message.over, keepsLinks: message.keeps_links, offAir: message.off_air };
        if (message.role === "host") break; // whose new relay replaces both lists
        this.hands = { listed: [], count: 0 };
        this.people = { listed: [], full: false };
        break;
      case "hands":
        this.hands = { listed: message.hands ?? [], count: message.count ?? 0 };
        break;
      case "people":
        this.people = { listed: message.people ?? [], full: message.full ?? false, ...(message.pinned && { spotlight: true }) };
        break;
      case "count":
        this.#counted = message.count ?? 0;
        if (!this.#countHold) this.count = this.#counted;
        break;
      case "status":
        if (reason && reason !== "source_still") this.statuses.set(source, { reason, layer, ...(thinned && { thinned }) });
        else this.statuses.delete(source);
        if (reason === "source_still" || reason === "source_unconfirmed") this.#still.add(source);
        else this.#still.delete(source);
        break;
      default:
        return;
    }
    this.#onchange();
  }

  /** The camera of the person whose microphone this is. @param {number} microphone */
  cameraOf(microphone) {
    const { participant, screen } = this.sources.get(microphone) ?? {};
    if (screen) return undefined;
    const cameras = [...this.sources.values()].filter((source) => source.kind === "camera" && source.participant === participant);
    return (cameras.find(({ id }) => id === this.floor) ?? cameras.at(-1))?.id;
  }

  /** A relay gives one reason at a time, so it does not say that a screen is still if it has lowered it. @param {number} source */
  mayBeStill(source) {
    return this.#still.has(source) || (this.sources.get(source)?.kind === "screen" && Boolean(this.statuses.get(source)?.layer));
  }

  /** A status lapses when its source leaves the view. A microphone is heard without being in it. @param {(source: number) => boolean} watched */
  keepStatuses(watched) {
    const lapses = (/** @type {number} */ source) => !watched(source) && this.sources.get(source)?.kind !== "microphone";
    for (const told of [this.statuses, this.#still]) for (const source of told.keys()) if (lapses(source)) told.delete(source);
  }

  /** A change of relay changes no count, but the new relay's first ones lack those who are still on their way. */
  #holdCount() {
    clearTimeout(this.#countHold);
    this.#countHold = setTimeout(() => {
      this.#countHold = 0;
      this.apply({ type: "count", count: this.#counted });
    }, countTime);
  }

  /** @param {Message} message */
  #list({ sources = [], gone = [], full }) {
    if (full) this.sources.clear();
    if (full && !this.#seatsListed) this.seats.clear();
    for (const source of sources) this.sources.set(source.id, source);
    for (const id of gone) this.sources.delete(id);
    for (const source of [...this.sources.values()].sort((a, b) => (a.since ?? 0) - (b.since ?? 0))) {
      this.sources.delete(source.id);
      this.sources.set(source.id, source);
    }
  }
}

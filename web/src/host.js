import { sleep } from "./async.js";

/** @import { Directory } from "./directory.js" */
/** @import { EventDetails, Kind, Message, Person, Scene } from "./protocol.js" */

/**
 * A host's actions. A participant is the subject of a token. Each action resolves when the relay has
 * acknowledged it, and rejects with `forbidden` for anybody else. A ruling resolves with the names of
 * the relays that are `unreached`, where it is not in force yet. An action waits out a failover. If that
 * takes too long, it rejects with `disconnected` if it was not done, and with `unconfirmed` if it may have been.
 * While too few relays are in reach it rejects with `no_quorum`, and is not done. A mute, a removal or a sending back is then `held`.
 */
export class HostControls {
  #request;
  #directory;
  #name = crypto.getRandomValues(new Uint32Array(2)).join("-");
  #sequence = 0;
  /** By the last search. @type {Person[]} */
  #found = [];

  /**
   * @param {(request: {type: string} & Record<string, unknown>) => Promise<Message>} request
   * @param {Directory} directory
   */
  constructor(request, directory) {
    this.#request = request;
    this.#directory = directory;
  }

  /** Those who have asked longest to speak, and how many ask in all. */
  get hands() {
    return this.#directory.hands;
  }

  /** Who is on stage or has raised a hand, and then those on whom a ruling stands. Without `full`, there are more. */
  get people() {
    return this.#directory.people;
  }

  /**
   * Brings someone on stage, or sends them back.
   * @param {string} participant
   * @param {"speaker" | "guest" | "audience"} role A guest has no screen, and gets nothing from backstage.
   */
  setRole(participant, role) {
    return this.#rule(participant, { type: "set_role", role });
  }

  /**
   * Stops someone from sending a kind, or allows it again.
   * @param {string} participant
   * @param {boolean} muted
   * @param {Kind} [kind]
   */
  setMuted(participant, muted, kind = "microphone") {
    return this.#rule(participant, { type: muted ? "mute" : "unmute", kind });
  }

  /** Bars someone, whatever token they hold. @param {string} participant */
  remove(participant) {
    return this.#rule(participant, { type: "remove" });
  }

  /** @param {string} participant */
  readmit(participant) {
    return this.#rule(participant, { type: "readmit" });
  }

  /** Keeps the floor with a source, or with null lets it follow who speaks. @param {number | null} source */
  async pinFloor(source) {
    await this.#send(source ? { type: "pin_floor", source } : { type: "unpin_floor" });
  }

  /** Keeps all but a scene from the audience, or with null puts everybody on stage on air. It replaces any pin. @param {Scene | null} scene */
  setScene(scene) {
    return this.#rule(undefined, scene ? { type: "set_scene", scene } : { type: "clear_scene" });
  }

  /** Takes hosts and speakers out of the audience's sight and hearing. */
  goBackstage() {
    return this.#rule(undefined, { type: "go_backstage" });
  }

  goLive() {
    return this.#rule(undefined, { type: "go_live" });
  }

  /** Records the meeting, unless that is being done, and tells everybody. */
  startRecording() {
    return this.#rule(undefined, { type: "start_recording" });
  }

  stopRecording() {
    return this.#rule(undefined, { type: "stop_recording" });
  }

  /** Replaces the title and the like, or with null deletes them. @param {EventDetails | null} event */
  setEvent(event) {
    return this.#rule(undefined, { type: "set_event", event });
  }

  /** Lowers somebody's hand, or everybody's. @param {string} [participant] */
  lowerHand(participant) {
    return this.#rule(participant, { type: "lower_hand" });
  }

  /** Looks in the whole meeting for those whose name or id has each word. Await one before the next. Without `full`, there are more. @param {string} name */
  async find(name) {
    const { people = [], full = false, unreached = [] } = await this.#request({ type: "find", name });
    this.#found = people;
    return { listed: people, full, unreached };
  }

  /** Ends the meeting for everybody. It resolves after 5 s, since the clock of a token's issuer may be that far ahead. */
  endMeeting() {
    return this.#rule(undefined, { type: "end_meeting", waits: true });
  }

  /**
   * The name goes with a ruling, for the list to show when its bearer has gone.
   * @param {string | undefined} participant
   * @param {{type: string} & Record<string, unknown>} ruling
   */
  async #rule(participant, ruling) {
    const name = [...this.people.listed, ...this.#found].find((person) => person.participant === participant)?.name;
    const { unreached = [], wait_ms: wait } = await this.#send({ ...ruling, participant, name });
    if (wait) await sleep(wait);
    return { unreached };
  }

  /**
   * An action goes above all that this host has seen and done before, whichever relay gets it and whenever.
   * @param {{type: string} & Record<string, unknown>} action
   */
  #send(action) {
    return this.#request({ ...action, version: this.#directory.version, sequence: `${this.#name}:${++this.#sequence}` });
  }
}

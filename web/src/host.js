/** @import { Directory } from "./directory.js" */
/** @import { Kind } from "./protocol.js" */

/**
 * A host's actions. A participant is the subject of a token. Each action resolves when the relay has
 * acknowledged it, and rejects with `forbidden` for anybody else.
 */
export class HostControls {
  #request;
  #directory;

  /**
   * @param {(request: {type: string} & Record<string, unknown>) => Promise<unknown>} request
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

  /**
   * Brings someone on stage, or sends them back.
   * @param {string} participant
   * @param {"speaker" | "audience"} role
   */
  async setRole(participant, role) {
    await this.#request({ type: "set_role", participant, role });
  }

  /**
   * Stops someone from sending a kind, or allows it again.
   * @param {string} participant
   * @param {boolean} muted
   * @param {Kind} [kind]
   */
  async setMuted(participant, muted, kind = "microphone") {
    await this.#request({ type: muted ? "mute" : "unmute", participant, kind });
  }

  /** Bars someone, whatever token they hold. @param {string} participant */
  async remove(participant) {
    await this.#request({ type: "remove", participant });
  }

  /** @param {string} participant */
  async readmit(participant) {
    await this.#request({ type: "readmit", participant });
  }

  /** Keeps the floor with a source, or with null lets it follow who speaks. @param {number | null} source */
  async pinFloor(source) {
    await this.#request(source ? { type: "pin_floor", source } : { type: "unpin_floor" });
  }

  /** Ends the meeting for everybody. */
  async endMeeting() {
    await this.#request({ type: "end_meeting" });
  }
}

import { sleep } from "../src/async.js";
import { failureWords } from "./words.js";

/** @import { Meeting, Person } from "../src/index.js" */

/** Each search asks every relay, so it waits for a pause in the typing. In milliseconds. */
const typingPause = 250;
/** Nothing tells of the audience's coming and going, so a search that is in sight is repeated. */
const repeatEvery = 5000;

const plain = (/** @type {string} */ text) => text.normalize("NFKD").replace(/\p{Mn}/gu, "").toLowerCase();

/** The hosts' search of the whole meeting. */
export class Finder {
  /** What there is to say beside those who were found. */
  note = "";
  #field;
  /** @type {Person[]} */
  #found = [];
  /** The text that they were found by. */
  #foundBy = "";
  #asking = false;
  #timer = 0;

  /**
   * @param {Meeting} meeting
   * @param {HTMLInputElement} field
   * @param {(typed: boolean) => void} onchange
   */
  constructor(meeting, field, onchange) {
    this.#field = field;
    const search = async () => {
      if (this.#asking) return;
      this.#asking = true;
      clearTimeout(this.#timer);
      for (let asked = ""; this.text && this.text !== asked; ) {
        await sleep(typingPause);
        asked = this.text;
        if (asked && field.offsetParent) await this.#ask(meeting, asked);
      }
      this.#asking = false;
      if (this.text && field.isConnected) this.#timer = setTimeout(() => search().then(() => onchange(false)), repeatEvery);
    };
    field.oninput = async () => {
      this.note = "Looking…";
      onchange(true);
      await search();
      onchange(true);
    };
  }

  get text() {
    return this.#field.value.trim();
  }

  /** Those to show. The hosts' list knows more of anybody who is in it, and has all who are not in the audience. @param {Person[]} listed @returns {Person[]} */
  among(listed) {
    if (!this.text) return listed;
    const words = plain(this.text).split(/\s+/);
    this.#found = this.#found.filter(({ participant }) => !listed.some((one) => one.participant === participant && !one.present));
    const named = new Set(this.#foundBy === this.text ? this.#found.map(({ participant }) => participant) : []); // relays know more spellings
    const others = this.#found.filter(({ participant }) => !listed.some((one) => one.participant === participant));
    return [...listed, ...others.map((person) => ({ ...person, role: /** @type {const} */ ("audience") }))]
      .filter(({ name = "", participant }) => named.has(participant) || words.every((word) => plain(`${name} ${participant}`).includes(word)));
  }

  /**
   * @param {Meeting} meeting
   * @param {string} text
   */
  async #ask(meeting, text) {
    try {
      const { listed, full, unreached } = await meeting.host.find(text);
      [this.#found, this.#foundBy] = [listed, text];
      const count = this.among(meeting.host.people.listed).length;
      this.note = !full ? "There are more. Type more of the name." : count === 0 ? "Nobody of that name is here." : `${count} found.`;
      if (unreached.length > 0) this.note += " A server is out of reach.";
    } catch (error) {
      this.note = failureWords(error);
    }
  }
}

import { confirmThen, rest } from "./clicks.js";
import { byId, dress, element, setChildren, setText } from "./dom.js";
import { failureWords } from "./words.js";

/** @import { Meeting } from "../src/index.js" */
/** @import { Seat } from "./seats.js" */

/**
 * What this host has done to someone. Relays tell a host of senders and hands only, so these people
 * stay listed here, where it can be undone.
 * @typedef {{name: string, muted?: boolean, staged?: boolean, removed?: boolean}} Ruling
 */

/** @param {string} name */
const removal = (name) => ({ question: `Remove ${name}?`, consequence: "They cannot join again until a host lets them back in.", yes: "Remove" });

/** The host's list of raised hands and of those on stage, with what can be done to each. */
export class People {
  #meeting;
  #tell;
  /** @type {Seat[]} */
  #seats = [];
  /** @type {Map<string, Ruling>} */
  #rulings = new Map();
  /** @type {Map<string, Row>} */
  #rows = new Map();
  #hands = 0;

  /**
   * @param {Meeting} meeting
   * @param {(words: string) => void} tell
   */
  constructor(meeting, tell) {
    this.#meeting = meeting;
    this.#tell = tell;
    const ending = { question: "End the meeting for everyone?", consequence: "Everybody is put out, and their links stop working. This cannot be undone.", yes: "End it for everyone" };
    byId("end").onclick = () => confirmThen(ending, () => this.#act(meeting.host.endMeeting()));
    byId("open-people").onclick = () => {
      setText(byId("people-problem"), "");
      byId("people", HTMLDialogElement).showModal();
    };
  }

  /** @param {Seat[]} seats */
  draw(seats) {
    const { host, role } = this.#meeting;
    const { listed, count } = host.hands;
    const button = byId("open-people");
    this.#seats = seats;
    button.hidden = role !== "host";
    if (button.hidden) return;
    dress(button, "people", "Host controls");
    if (count > 0) button.dataset.hands = String(count);
    else delete button.dataset.hands;

    /** @type {Map<string, string>} */
    const names = new Map(listed.map(({ participant, name }) => [participant, name || participant]));
    for (const { participant, name, own } of seats) if (!own) names.set(participant, name);
    for (const [participant, { name }] of this.#rulings) names.set(participant, name);
    this.#rows = new Map([...names.keys()].map((participant) => [participant, this.#rows.get(participant) ?? new Row()]));
    for (const [participant, name] of names) this.#drawRow(participant, name);
    setChildren(byId("people-list"), [...this.#rows.values()].map(({ root }) => root));
    const unlisted = count > listed.length ? `${count - listed.length} more hands are raised.` : "";
    setText(byId("people-note"), names.size === 0 ? "Speakers, and people who raise a hand, appear here." : unlisted);

    const more = count > this.#hands;
    this.#hands = count;
    if (more) this.#tell(count === 1 && listed[0] ? `${names.get(listed[0].participant)} has raised a hand.` : `${count} hands are raised.`);
  }

  /**
   * @param {string} participant
   * @param {string} name
   */
  #drawRow(participant, name) {
    const { host, floor, floorPinned } = this.#meeting;
    const ruling = this.#rulings.get(participant) ?? { name };
    const seats = this.#seats.filter((seat) => seat.participant === participant);
    const { video, microphone } = seats.find(({ screen }) => !screen) ?? {};
    const asks = host.hands.listed.some((hand) => hand.participant === participant);
    const staged = seats.length > 0 || (ruling.staged && !asks);
    const muted = !microphone && (ruling.muted ?? true); // another host may have done it
    const spotlit = floorPinned && floor?.participant === participant;
    /** @type {(action: Promise<void>, change: Partial<Ruling>) => void} */
    const rule = (action, change) => this.#act(action.then(() => this.#rulings.set(participant, { ...ruling, ...change })));

    /** @type {Record<string, false | undefined | [string, () => void]>} */
    const actions = ruling.removed
      ? { remove: ["Let back in", () => rule(host.readmit(participant), { removed: false })] }
      : {
          stage: [staged ? "Move to audience" : "Bring on stage", () => rule(host.setRole(participant, staged ? "audience" : "speaker"), { staged: !staged })],
          mute: staged && [muted ? "Allow to unmute" : "Mute", () => rule(host.setMuted(participant, !muted), { staged: true, muted: !muted })],
          floor: video && [spotlit ? "End spotlight" : "Spotlight", () => this.#act(host.pinFloor(spotlit ? null : video.id))],
          remove: ["Remove", () => confirmThen(removal(name), () => rule(host.remove(participant), { removed: true }))],
        };
    const state = ruling.removed ? "Removed" : asks ? "Hand raised" : !staged ? "In the audience" : microphone ? "On stage" : "On stage, muted";
    this.#rows.get(participant)?.draw(name, state, actions);
  }

  /** @param {Promise<unknown>} action */
  #act(action) {
    rest(byId("people-list"));
    setText(byId("people-problem"), "");
    action.then(() => this.draw(this.#seats), (error) => setText(byId("people-problem"), failureWords(error)));
  }
}

/** One person in the list. Its buttons stay the same elements, so that they keep the focus. */
class Row {
  #name = element("bdi");
  #state = element("p", { className: "faint" });
  #buttons = new Map(["stage", "mute", "floor", "remove"].map((key) => [key, element("button", { type: "button" })]));
  root = element("li", {}, element("div", {}, this.#name, this.#state), ...this.#buttons.values());

  /**
   * @param {string} name
   * @param {string} state
   * @param {Record<string, false | undefined | [string, () => void]>} actions
   */
  draw(name, state, actions) {
    setText(this.#name, name);
    setText(this.#state, state);
    for (const [key, button] of this.#buttons) {
      const [label, act] = actions[key] || ["", null];
      Object.assign(button, { hidden: !act, onclick: act, ariaLabel: `${label}: ${name}` });
      setText(button, label);
    }
  }
}

import { MeetingError } from "../src/index.js";
import { Aim, listChanged } from "./aim.js";
import { isOnAir } from "./airing.js";
import { confirmThen, rest } from "./clicks.js";
import { byId, setChildren, setText } from "./dom.js";
import { Finder } from "./finder.js";
import { panel } from "./panel.js";
import { Row } from "./row.js";
import { actionLabels, failedHoldWords, hasTurned, isStaged, stageFirst, stateWords } from "./rows.js";
import { hasSpotlight, isUpstaged, seatsOf } from "./seats.js";
import { endingWords, undecidedWords } from "./words.js";

/** @import { Meeting, Person } from "../src/index.js" */
/** @import { Action } from "./rows.js" */

/** @param {string} name */
const promotion = (name) => ({
  question: `Make ${name} a speaker?`,
  consequence: "A speaker comes backstage, reads all that was written there or for the crew, and can share a screen. To let somebody ask a question, bring them on stage instead.",
  yes: "Make them a speaker",
});

const lowering = { question: "Lower every hand?", consequence: "The queue is lost. People can raise their hands again.", yes: "Lower them" };

const refusalLasts = 6000;

/** @param {string} name */
const removal = (name) => ({ question: `Remove ${name}?`, consequence: "They cannot join again until a host lets them back in.", yes: "Remove" });

/** The host is put out with everybody, so this goes on the last screen. @param {{unreached: string[]}} outcome */
function tellOfUnreached({ unreached }) {
  if (unreached.length === 0) return;
  setText(byId("farewell-problem"), `Some servers are out of reach (${unreached.join(", ")}). Anybody on them stays in the meeting until they are back.`);
}

/** The ending has taken effect, but is not saved, or its reply was lost with a relay. @param {unknown} error */
function tellOfUnconfirmed(error) {
  if (!(error instanceof MeetingError) || (error.reason !== "meeting_ended" && !error.applied)) throw error;
  setText(byId("farewell-problem"), "Some servers may be out of reach. Anybody on them stays in the meeting until they are back.");
}

/** @param {Person} person */
const nameOf = ({ name, participant }) => name || participant;

/** The hosts' list. It shows only what the relay says, and so keeps nothing of what this host has done. */
export class People {
  #meeting;
  #tell;
  #tab = panel.add({ id: "people", label: "People", button: "Host controls", icon: "people", order: 10 });
  /** @type {Map<string, Row>} */
  #rows = new Map();
  #hands = 0;
  #aim;
  #finder;
  /**
   * Why actions failed, by their names, until each is tried again or has come about after all, or the list is closed.
   * @type {Map<string, {words: string, passed: () => boolean}>}
   */
  #problems = new Map();

  /**
   * @param {Meeting} meeting
   * @param {(words: string) => void} tell
   * @param {AbortSignal} signal Says that the meeting is over.
   */
  constructor(meeting, tell, signal) {
    this.#meeting = meeting;
    this.#tell = tell;
    this.#tab.body.append(byId("people-parts", HTMLTemplateElement).content.cloneNode(true));
    this.#tab.button.ariaKeyShortcuts = "P";
    this.#aim = new Aim(this.#tab.body, { refused: () => this.#refuseClick(), idle: () => this.draw() }, signal);
    this.#finder = new Finder(meeting, byId("find", HTMLInputElement), (typed) => {
      if (typed) this.#aim.working = false;
      if (!signal.aborted) this.draw();
    });
    byId("lower-hands").onclick = () => confirmThen(lowering, () => this.#attempt("Lower all hands", meeting.host.lowerHand()));
    byId("end-spotlight").onclick = () => this.#endSpotlight();
    byId("confirm").onsubmit = () => this.#aim.uncover(byId("confirm"));
    byId("end").onclick = () => this.#askToEnd();
    setText(byId("farewell-problem"), "");
    meeting.on("holdfailed", (failed) => this.#report(failed.participant, failedHoldWords(failed), () => false));
    this.#tab.onchange = () => {
      if (!this.#tab.shown) return this.#problems.clear();
      this.#rows.clear();
      this.#drawList();
      rest(byId("people-list"));
    };
  }

  draw() {
    const { host, role } = this.#meeting;
    const { listed, count } = host.hands;
    this.#tab.setAvailable(role === "host");
    this.#tab.setBadge(count);
    if (this.#tab.shown) this.#aim.redraw(() => this.#drawList());

    const more = count > this.#hands;
    this.#hands = count;
    if (more) this.#tell(count === 1 && listed[0] ? `${nameOf(listed[0])} has raised a hand.` : `${count} hands are raised.`);
  }

  #drawList() {
    const { people, hands } = this.#meeting.host;
    const [listed, full] = [this.#finder.among(stageFirst(people.listed)), people.full];
    const names = listed.map(nameOf);
    const ids = listed.map(({ participant }) => participant);
    const order = this.#aim.working ? new Set([...this.#rows.keys(), ...ids]) : ids;
    this.#rows = new Map([...order].map((id) => [id, this.#rows.get(id) ?? new Row()]));
    for (const [id, { root }] of this.#rows) root.classList.toggle("vacant", !ids.includes(id));
    for (const person of listed) this.#drawRow(person, full, names.indexOf(nameOf(person)) !== names.lastIndexOf(nameOf(person)));
    setChildren(byId("people-list"), [...this.#rows.values()].map(({ root }) => root));
    const unlisted = hands.count - listed.filter(({ raised }) => raised).length;
    const awaited = people.spotlight && !people.listed.some(({ spotlit }) => spotlit);
    const notes = [
      awaited && "Somebody who has left has the spotlight when they return.",
      listed.length <= 1 && "Speakers, and people who raise a hand, appear here.",
      unlisted > 0 && (unlisted === 1 ? "1 more hand is raised." : `${unlisted} more hands are raised.`),
      listed.length > 0 && !full && "There are more people than this list can show.",
    ];
    byId("end-spotlight").hidden = !awaited;
    byId("lower-hands").hidden = hands.count < 2;
    setText(byId("people-note"), this.#finder.text ? this.#finder.note : notes.filter(Boolean).join(" "));
    setText(byId("people-problem"), this.#problemWords().join("\n"));
  }

  /** An action that was not confirmed may be in force all the same. Its row then says so. */
  #problemWords() {
    for (const [name, { passed }] of this.#problems) if (passed()) this.#problems.delete(name);
    return [...this.#problems.values()].map(({ words }) => words);
  }

  #refuseClick() {
    const until = performance.now() + refusalLasts;
    setTimeout(() => this.#tab.shown && this.draw(), refusalLasts + 1);
    this.#report("", listChanged, () => performance.now() >= until);
  }

  /** @param {string} participant */
  #isSpotlit(participant) {
    const { floor, floorPinned, host, scene } = this.#meeting;
    return floorPinned && !scene ? floor?.participant === participant : host.people.listed.some((person) => person.spotlit && person.participant === participant);
  }

  /**
   * @param {Person} person
   * @param {boolean} full
   * @param {boolean} hasNamesake
   */
  #drawRow(person, full, hasNamesake) {
    const { sources, me, floor, scene } = this.#meeting;
    const { participant } = person;
    const sent = person.present ? [...sources.values()].filter((source) => source.participant === participant) : [];
    const seats = seatsOf(sent, [], floor);
    const video = seats.find(({ screen }) => !screen)?.video ?? seats.find(({ screen }) => screen)?.video;
    const spotlit = this.#isSpotlit(participant);
    const { language } = [...this.#meeting.seats, ...sent].find((one) => one.language && one.participant === participant) ?? {};
    const context = {
      language,
      full,
      backstage: this.#meeting.backstage,
      self: participant === me?.participant,
      hasMicrophone: sent.some(({ kind, screen }) => kind === "microphone" && !screen),
      hasCamera: video?.kind === "camera",
      hasScreen: sent.some(({ kind }) => kind === "screen"),
      hasVideo: Boolean(video),
      spotlit,
      onAir: language ? undefined : scene && isOnAir(scene, participant),
      shown: hasSpotlight(this.#meeting, participant),
      upstaged: spotlit && isUpstaged(sources.values(), participant),
    };
    this.#rows.get(participant)?.draw(
      person,
      { name: nameOf(person), aside: context.self ? "(you)" : hasNamesake ? `(${participant})` : "", state: stateWords(person, context), spotlit },
      actionLabels(person, context),
      (action, name) => {
        if (action === "floor") this.#attempt(name, this.#meeting.host.pinFloor(spotlit ? null : (video?.id ?? null)), () => this.#isSpotlit(participant) !== spotlit);
        else this.#rule(person, action, name);
      },
    );
  }

  /**
   * @param {Person} person As their row showed them.
   * @param {Exclude<Action, "floor">} action
   * @param {string} name Of its button.
   */
  #rule(person, action, name) {
    const { host } = this.#meeting;
    const { participant, role, muted = [], removed } = person;
    this.#problems.delete(participant);
    const done = () => hasTurned(action, person, host.people.listed.find((one) => one.participant === participant));
    const takeOff = (/** @type {Promise<unknown>} */ ruling) => {
      if (this.#isSpotlit(participant)) this.#endSpotlight();
      this.#attempt(name, ruling, done);
    };
    if (action === "stage" && isStaged(role)) takeOff(host.setRole(participant, "audience"));
    else if (action === "stage") this.#attempt(name, host.setRole(participant, person.invited_to_speak ? "speaker" : "guest"), done);
    else if (action === "crew") confirmThen(promotion(nameOf(person)), () => this.#attempt(name, host.setRole(participant, "speaker"), done));
    else if (action === "hand") this.#attempt(name, host.lowerHand(participant), done);
    else if (action !== "remove") this.#attempt(name, host.setMuted(participant, !muted.includes(action), action), done);
    else if (removed) this.#attempt(name, host.readmit(participant), done);
    else confirmThen(removal(nameOf(person)), () => takeOff(host.remove(participant)));
  }

  /** Asks again if another host has gone live meanwhile, since links are then lost. */
  #askToEnd() {
    const meeting = this.#meeting;
    const { keepsLinks } = meeting;
    confirmThen(endingWords(meeting), () => {
      if (keepsLinks && !meeting.keepsLinks) byId("confirm").addEventListener("close", () => this.#askToEnd(), { once: true });
      else this.#attempt("End the meeting", meeting.host.endMeeting().then(tellOfUnreached, tellOfUnconfirmed));
    });
  }

  #endSpotlight() {
    this.#attempt("End the spotlight", this.#meeting.host.pinFloor(null));
  }

  /**
   * @param {string} name
   * @param {Promise<unknown>} action
   * @param {() => boolean} done Whether the list shows what it was to do.
   */
  #attempt(name, action, done = () => false) {
    for (const outdated of ["", name]) this.#problems.delete(outdated);
    this.draw();
    action.catch((error) => {
      if (error.held) this.#tell(`${name}. That is a hold, in force on the servers in reach. It is saved when more are.`);
      else if (!error.lifted) this.#report(name, `${name}. ${undecidedWords(error)}`, done);
    });
  }

  /**
   * @param {string} name Of the action, or the participant whose hold has failed, or empty for a click that was refused.
   * @param {string} words
   * @param {() => boolean} passed
   */
  #report(name, words, passed) {
    this.#problems.set(name, { words, passed });
    if (this.#tab.shown) this.draw();
    else if (!passed()) this.#tell(this.#problemWords().join(" "));
  }
}

import { isOnAir, lackOf, mostPeople, sceneWords } from "./airing.js";
import { byId, checkbox, element, setChildren, setText } from "./dom.js";
import { panel } from "./panel.js";
import { undecidedWords } from "./words.js";

/** @import { Meeting, Scene } from "../src/index.js" */
/** @typedef {{layout: Scene["layout"] | "", people: string[], from: string}} Draft With no layout, it clears the scene. */

/** The hosts' choice of a scene. It shows what is on air until this host begins the next, and sends nothing until they say so. */
export class Switcher {
  #meeting;
  #tab = panel.add({ id: "scene", label: "Scene", icon: "scene", order: 15 });
  /** @type {Draft | undefined} */
  #next;
  /** @type {Map<string, ReturnType<typeof checkbox> & {name: HTMLElement, state: HTMLElement}>} */
  #rows = new Map();
  /** @type {Map<string, HTMLOptionElement>} */
  #options = new Map();
  /** Of all who have been on stage, since one who leaves stays in the scene. @type {Map<string, string>} */
  #names = new Map();
  #onAir = "";

  /** @param {Meeting} meeting */
  constructor(meeting) {
    this.#meeting = meeting;
    this.#tab.body.append(byId("scene-parts", HTMLTemplateElement).content.cloneNode(true));
    this.#tab.button.ariaKeyShortcuts = "S";
    this.#tab.onchange = () => this.draw();
    byId("scene-form").oninput = ({ target }) => this.#edit(/** @type {HTMLInputElement} */ (target));
    byId("scene-form").onsubmit = (submit) => {
      submit.preventDefault();
      void this.#take();
    };
  }

  /** What is on air, in words. */
  get words() {
    return this.#onAir;
  }

  draw() {
    const { role, scene, backstage, host, sources, seats } = this.#meeting;
    for (const { participant, name } of [...sources.values(), ...seats, ...host.people.listed]) if (name) this.#names.set(participant, name);
    this.#onAir = sceneWords(scene, this.#nameOf);
    this.#tab.setAvailable(role === "host");
    if (!this.#tab.shown) return;
    if (this.#next?.layout === "screen") this.#next.from ||= [...sources.values()].findLast(({ kind }) => kind === "screen")?.participant ?? "";
    const draft = this.#draft;
    const { layout } = draft;
    setText(byId("scene-now"), `${backstage ? "Once live" : "On air"}: ${this.#onAir}`);
    for (const radio of byId("scene-layouts").querySelectorAll("input")) radio.checked = radio.value === layout;
    byId("scene-content").hidden = layout !== "screen" && layout !== "clip";
    byId("scene-cast").hidden = !layout;
    byId("scene-all").hidden = Boolean(layout);
    setText(byId("scene-from-label"), layout === "clip" ? "The feed that plays it" : "Whose screen");
    if (layout) setText(byId("scene-most"), `${byId("scene-content").hidden ? "People" : "Beside it"}, up to ${mostPeople[layout]}`);
    const interprets = (/** @type {string} */ participant) => [...seats, ...sources.values()].some((one) => one.language && one.participant === participant);
    const staged = host.people.listed.filter((person) => person.present && person.role !== "audience" && !interprets(person.participant)).map(({ participant }) => participant);
    const cast = [...new Set([...staged, ...draft.people, ...(scene?.people ?? []), ...(draft.from ? [draft.from] : [])])];
    cast.sort((a, b) => this.#nameOf(a).localeCompare(this.#nameOf(b)) || a.localeCompare(b));
    this.#drawSenders(cast, draft);
    this.#drawCast(cast.filter((participant) => layout !== "clip" || participant !== draft.from), staged, draft);
  }

  /** @returns {Draft} */
  get #draft() {
    return this.#next ?? { layout: "", people: [], from: "", ...this.#meeting.scene };
  }

  #nameOf = (/** @type {string} */ participant) => this.#names.get(participant) ?? participant;

  /** Namesakes also have their ids. @type {(participant: string, cast: string[]) => string} */
  #labelOf = (participant, cast) => this.#nameOf(participant) + (cast.some((other) => other !== participant && this.#nameOf(other) === this.#nameOf(participant)) ? ` (${participant})` : "");

  /** @type {(participant: string, kind: string) => boolean} */
  #sends = (participant, kind) => [...this.#meeting.sources.values()].some((source) => source.participant === participant && source.kind === kind);

  /** @param {string[]} cast @param {Draft} draft */
  #drawSenders(cast, { layout, from }) {
    const list = byId("scene-from", HTMLSelectElement);
    this.#options = new Map(["", ...cast].map((value) => [value, this.#options.get(value) ?? element("option", { value })]));
    for (const [value, option] of this.#options) {
      const lack = layout === "clip" ? !this.#sends(value, "camera") && " (no picture yet)" : !this.#sends(value, "screen") && " (not sharing yet)";
      setText(option, value ? this.#labelOf(value, cast) + (lack || "") : "Choose…");
    }
    setChildren(list, [...this.#options.values()]);
    list.value = from;
  }

  /** @param {string[]} cast @param {string[]} staged @param {Draft} draft */
  #drawCast(cast, staged, { people }) {
    const { scene } = this.#meeting;
    this.#rows = new Map(cast.map((participant) => [participant, this.#rows.get(participant) ?? newRow(participant)]));
    for (const [participant, { box, name, state }] of this.#rows) {
      box.checked = people.includes(participant);
      setText(name, this.#labelOf(participant, cast));
      const lack = !staged.includes(participant) ? "not on stage" : !this.#sends(participant, "camera") && "camera off";
      setText(state, [scene && isOnAir(scene, participant) && "on air", lack].filter(Boolean).join(", "));
    }
    setChildren(byId("scene-people"), [...this.#rows.values()].map(({ label }) => label));
  }

  /** People are shown in the order that they were ticked. @param {HTMLInputElement} field */
  #edit({ name, value, checked }) {
    const next = (this.#next = { ...this.#draft });
    if (name === "person") next.people = [...next.people.filter((one) => one !== value), ...(checked ? [value] : [])];
    if (name === "from") next.from = value;
    if (name === "layout") Object.assign(next, { layout: value, from: "" });
    setText(byId("scene-outcome"), "");
    this.draw();
  }

  async #take() {
    const draft = this.#draft;
    const { layout, from, people } = draft;
    const scene = layout ? { layout, people: people.filter((one) => layout !== "clip" || one !== from), ...(from && { from }) } : null;
    const outcome = byId("scene-outcome");
    const lack = scene && lackOf(scene);
    setText(outcome, lack || "Switching…");
    if (lack) return;
    try {
      const { unreached } = await this.#meeting.host.setScene(scene);
      if (this.#next === draft) this.#next = undefined;
      setText(outcome, unreached.length > 0 ? `Some servers are out of reach (${unreached.join(", ")}). Any people on them still have the last scene.` : "");
    } catch (error) {
      setText(outcome, undecidedWords(error));
    }
    if (outcome.isConnected) this.draw();
  }
}

/** @param {string} participant */
function newRow(participant) {
  const { box, label } = checkbox("");
  const [name, state] = [element("bdi"), element("span", { className: "faint" })];
  Object.assign(box, { name: "person", value: participant });
  label.append(name, " ", state);
  return { box, label, name, state };
}

// An organiser's page: their own events, and the one that they have chosen.

import { sleep } from "../src/async.js";
import { claimsOf } from "../src/tokens.js";
import { API, APIError, ofOrganiser } from "./api.js";
import { byId, element, setChildren, setText } from "./dom.js";
import { askEvery } from "./entry.js";
import { memory, remember } from "./memory.js";
import { Organised, stateWords } from "./organised.js";
import { finishOrganising, framed, signIn } from "./signin.js";
import { button, hint, Outcome, problemWords } from "./tasks.js";

/** @import { Entry } from "./organised.js" */

/** The claims of the organiser's token, while it is in date. */
function organiser() {
  try {
    const { sub, name, exp } = claimsOf(memory.organiser);
    return 1000 * Number(exp) > Date.now() ? { id: String(sub), name: String(name ?? sub) } : undefined;
  } catch {
    return undefined;
  }
}

/** Takes the place of the meeting page. */
export async function organise() {
  const main = element("main", { id: "organiser", lang: "en" });
  document.title = "Your events";
  const given = new URLSearchParams(location.hash.slice(1)).get("organiser");
  if (given) remember({ organiser: given });
  const outcome = new Outcome();
  const interrupted = Boolean(memory.signingIn) || framed || location.search !== "?organise"; // they have been to the provider, or must press to go there
  await outcome.run("", async () => {
    await finishOrganising();
    if (!organiser() && !interrupted) await signIn();
  });
  byId("loading").replaceWith(main);
  const who = organiser();
  if (who) return new Events(main, new API(memory.organiser), who).follow();
  main.className = "card";
  main.append(element("h1", {}, "Your events"), outcome.node, button("Sign in", () => outcome.run("", signIn), "primary"));
  main.querySelector("button")?.focus();
}

class Events {
  #api;
  #path;
  #id;
  #heading = element("h1", { tabIndex: -1 }, "Your events");
  #list = element("nav", { ariaLabel: "Your events" });
  #none = hint("You have no events yet.");
  #problem = element("p", { className: "problem", role: "alert" });
  #place = element("div");
  /** @type {Map<string, HTMLElement>} */
  #buttons = new Map();
  /** @type {Entry[]} */
  #entries = [];
  #signsIn = false;
  /** @type {Organised | undefined} */
  #chosen;
  #loads = 0;

  /**
   * @param {HTMLElement} main
   * @param {API} api
   * @param {{id: string, name: string}} who
   */
  constructor(main, api, { id, name }) {
    this.#api = api;
    this.#id = id;
    this.#path = ofOrganiser(id, "/events");
    const signOut = button("Sign out", () => {
      remember({ organiser: "" });
      location.replace("?organise=left");
    });
    main.append(
      element("header", {}, this.#heading, element("bdi", { className: "faint" }, name), signOut),
      element("aside", {}, this.#creator(), this.#problem, this.#list),
      this.#place,
    );
  }

  #creator() {
    const title = element("input", { required: true, pattern: ".*\\S.*", maxLength: 200, autocomplete: "off", dir: "auto" });
    const outcome = new Outcome();
    let sequence = this.#api.nextSequence(); // until one is made, so that a second press makes no twin
    const create = async () => {
      const { body } = await this.#api.call("POST", this.#path, { body: { title: title.value.trim(), record: true }, sequence });
      [sequence, title.value] = [this.#api.nextSequence(), ""];
      this.#loads++;
      this.#entries = [body, ...this.#entries.filter(({ meeting }) => meeting !== body.meeting)];
      this.#choose(body.meeting);
    };
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      void outcome.run("Creating…", create);
    };
    return element("form", { onsubmit }, element("label", {}, "Title of a new event", title), element("button", { className: "primary" }, "Create"), outcome.node);
  }

  async follow() {
    for (; ; await sleep(askEvery)) {
      if (!document.hidden || this.#loads === 0) await this.#load();
    }
  }

  #load = async () => {
    const load = ++this.#loads;
    try {
      const { body } = await this.#api.get(this.#path);
      if (load !== this.#loads) return;
      [this.#entries, this.#signsIn] = [body.events, body.sign_in];
      setText(this.#problem, "");
      this.#draw();
      await this.#chosen?.load();
    } catch (error) {
      if (error instanceof APIError && error.status === 401) remember({ organiser: "" });
      if (load === this.#loads) setText(this.#problem, problemWords(error));
    }
  };

  /** @param {string} meeting */
  #choose(meeting) {
    remember({ organised: meeting });
    this.#draw();
    this.#chosen?.heading.focus();
    void this.#load();
  }

  #draw() {
    const entry = this.#entries.find(({ meeting }) => meeting === memory.organised) ?? this.#entries[0];
    const buttons = this.#entries.map((one) => {
      const node = this.#buttons.get(one.meeting) ?? element("button", { type: "button", onclick: () => this.#choose(one.meeting) }, element("bdi"), element("span", { className: "faint" }));
      this.#buttons.set(one.meeting, node);
      [one.event?.title || one.meeting, stateWords(one)].forEach((words, i) => setText(/** @type {HTMLElement} */ (node.children[i]), words));
      node.ariaCurrent = one === entry ? "true" : null;
      return node;
    });
    setChildren(this.#list, buttons.length ? buttons : [this.#none]);
    if (entry?.meeting !== this.#chosen?.meeting) {
      const focused = this.#place.contains(document.activeElement);
      this.#place.replaceChildren(); // its form has ids
      this.#chosen = entry && new Organised(this.#place, this.#api, { meeting: entry.meeting, organiser: this.#id, signsIn: this.#signsIn, changed: this.#load });
      if (focused) this.#heading.focus();
    }
    if (entry) remember({ organised: entry.meeting });
    if (entry) this.#chosen?.draw(entry);
  }
}

// One of an organiser's events: its set-up, its rehearsal, and what it leaves behind.

import { APIError, ofMeeting, ofOrganiser } from "./api.js";
import { confirmThen } from "./clicks.js";
import { byId, element, setText } from "./dom.js";
import { Replays } from "./replays.js";
import { fillEvent, readEvent } from "./setup.js";
import { button, hint, linkField, Outcome, row, save, section } from "./tasks.js";

/** @import { EventDetails } from "../src/index.js" */
/** @import { API } from "./api.js" */

/** @typedef {{meeting: string, event?: EventDetails, live: boolean, over: boolean}} Entry */

/** An ending alone takes 6 s. In milliseconds. */
const endingPatience = 45_000;

const roles = { hosts: "Hosts", speakers: "Speakers", interpreters: "Interpreters, as ja=kenji@example.com", captioners: "Captioners", audience: "Audience" };

/** @param {Entry} entry */
export function stateWords({ event, live, over }) {
  if (over) return "Ended";
  if (live) return event?.open === true || !event ? "Open" : "Live";
  return event?.starts ? new Date(event.starts).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" }) : "No date yet";
}

/** A form for a part of the set-up. It follows the relays until it is edited, and warns before it replaces somebody else's change. */
class Document {
  #api;
  #path;
  #fill;
  #edited = false;
  /** As JSON, what the fields were filled from. */
  #base = "";
  #saves = 0;

  /**
   * @param {API} api
   * @param {string} path
   * @param {HTMLFormElement} form
   * @param {{fill: (body: any) => void, read: () => object, saved: () => void}} fields
   */
  constructor(api, path, form, { fill, read, saved }) {
    this.#api = api;
    this.#path = path;
    this.#fill = fill;
    const outcome = new Outcome();
    form.querySelector(".actions")?.append(outcome.node);
    form.oninput = () => {
      this.#edited = true;
      outcome.say("");
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      void outcome.run("Saving…", async () => {
        const [body, now, base] = [read(), await api.get(path), this.#base || "{}"];
        this.#base = JSON.stringify(now.body);
        if (this.#base !== base) throw new Error("somebody else has changed this meanwhile. Save again to replace that, or reload to see it");
        await api.call("PUT", path, { body: { ...now.body, ...body }, version: now.version });
        [this.#edited, this.#saves] = [JSON.stringify(read()) !== JSON.stringify(body), this.#saves + 1];
        const { body: stored } = await api.get(path);
        this.#base = JSON.stringify(stored);
        if (!this.#edited) fill(stored); // as the relay has read it
        saved();
        return "Saved.";
      });
    };
  }

  /** @param {unknown} body */
  show(body) {
    if (this.#edited || JSON.stringify(body) === this.#base) return;
    this.#base = JSON.stringify(body);
    this.#fill(body);
  }

  async load() {
    const saves = this.#saves;
    const { body } = await this.#api.get(this.#path);
    if (saves === this.#saves) this.show(body);
  }
}

export class Organised {
  heading = element("h2", { tabIndex: -1, dir: "auto" });
  #state = hint("");
  #api;
  #changed;
  #question = "";
  #event;
  #access;
  #replays;

  /**
   * @param {HTMLElement} place
   * @param {API} api
   * @param {{meeting: string, organiser: string, signsIn: boolean, changed: () => Promise<void>}} whose
   */
  constructor(place, api, { meeting, organiser, signsIn, changed }) {
    this.meeting = meeting;
    this.#api = api;
    this.#changed = changed;
    this.#replays = new Replays(api, meeting, () => this.heading.textContent);
    const link = linkField("Link for everybody");
    link.field.value = new URL(`m/${encodeURIComponent(meeting)}`, location.href).href;
    const lists = Object.entries(roles).map(([role, words]) => ({ role, words, field: element("textarea", { rows: 3, spellcheck: false }) }));
    const accessForm = element("form", {},
      hint("One on each line: ada@example.com, *@example.com, or group:NAME. Nobody else can sign in. You can always join from this page."),
      element("div", { className: "lists" }, ...lists.map(({ words, field }) => element("label", {}, words, field))),
      element("div", { className: "actions" }, element("button", { className: "primary" }, "Save the lists")));
    place.append(element("article", {},
      element("div", {}, this.heading, this.#state),
      section("Set-up", /** @type {Node} */ (byId("event-parts", HTMLTemplateElement).content.cloneNode(true))),
      section("Who may come", ...(signsIn ? [accessForm, link.node] : []), this.#guests()),
      this.#rehearsal(),
      section("Recordings", this.#replays.node),
      this.#results(),
      this.#deletion(organiser)));
    for (const part of [byId("event-backstage").closest("label"), byId("event-outcome")]) part?.setAttribute("hidden", "");
    const saved = () => void changed();
    this.#event = new Document(api, this.#path("/event"), byId("event-form", HTMLFormElement), { fill: fillEvent, read: readEvent, saved });
    this.#access = new Document(api, this.#path("/access"), accessForm, {
      fill: (body) => lists.forEach(({ role, field }) => (field.value = (body[role] ?? []).join("\n"))),
      read: () => Object.fromEntries(lists.map(({ role, field }) => [role, rulesIn(field.value)])),
      saved,
    });
  }

  #path(rest = "") {
    return ofMeeting(this.meeting, rest);
  }

  /** @param {Entry} entry */
  draw(entry) {
    if (!this.heading.textContent) this.#event.show(entry.event ?? { open: true });
    this.#question = entry.over ? "This event has been held. Reset it all the same?" : entry.live ? "This event is live. End it and reset it?" : "Reset this event?";
    setText(this.heading, entry.event?.title || entry.meeting);
    setText(this.#state, stateWords(entry));
  }

  async load() {
    await Promise.all([this.#event.load(), this.#access.load(), this.#replays.load()]);
  }

  #guests() {
    const name = element("input", { required: true, maxLength: 32, autocomplete: "off", dir: "auto" });
    const role = element("select", {}, new Option("Audience", "audience"), new Option("Speaker", "speaker"), new Option("Host", "host"), new Option("Interpreter", "interpreter"));
    const language = element("input", { required: true, disabled: true, placeholder: "ja, or pt-BR", autocomplete: "off" });
    const spoken = element("label", { hidden: true }, "Their language", language);
    role.onchange = () => (spoken.hidden = language.disabled = role.value !== "interpreter");
    const [link, outcome] = [linkField("Personal link"), new Outcome()];
    link.node.hidden = true;
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      void outcome.run("", async () => {
        const { body } = await this.#api.call("POST", this.#path("/ticket"), { body: { name: name.value.trim(), role: role.value, language: language.disabled ? undefined : language.value.trim() } });
        [link.field.value, link.node.hidden] = [pageWith(body.token), false];
        link.field.focus();
        return `It works until ${new Date(body.expires).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" })}, or until the event has gone live and been ended.`;
      });
    };
    return element("form", { onsubmit },
      row(element("label", {}, "Somebody who cannot sign in", name), element("label", {}, "Their role", role), spoken, element("button", {}, "Make a link")), link.node, outcome.node);
  }

  #rehearsal() {
    const outcome = new Outcome();
    const join = () => {
      const tab = open(); // now, while the press allows it
      void outcome.run("", async () => {
        if (!tab) throw new Error("your browser has blocked the new tab. Allow pop-ups for this page");
        const { body } = await this.#api.call("POST", this.#path("/ticket")).catch((error) => (tab.close(), Promise.reject(error)));
        tab.location.replace(pageWith(body.token));
      });
    };
    const reset = async () => {
      const { version } = await this.#api.get(this.#path("/generation"));
      await this.#api.call("POST", this.#path("/reset"), { version, patience: endingPatience });
      await this.#changed();
      return "It is as new, and waits backstage.";
    };
    const ask = () => confirmThen({
      question: this.#question,
      consequence: "Everybody is put out. Its questions, polls, chat and report are erased for good, and its recordings are hidden. If it has gone live, personal links stop working.",
      yes: "Reset it",
    }, () => void outcome.run("Resetting…", reset));
    return section("Rehearse and hold it",
      hint("You begin backstage, where the audience neither sees nor hears you. Going live, and ending it, are done there."),
      row(button("Join as a host", join, "primary"), button("Reset after a rehearsal", ask)), outcome.node);
  }

  #results() {
    const outcome = new Outcome();
    /** @type {(words: string, path: string, name: string) => HTMLElement} */
    const offer = (words, path, name) => button(words, () => outcome.run("Fetching…", async () => {
      const file = await this.#api.file(this.#path(path)).catch((error) => Promise.reject(error instanceof APIError && error.status === 404 ? new Error("nobody has attended yet") : error));
      save(file, `${this.meeting}-${name}`);
      return `Saved as ${this.meeting}-${name}.`;
    }));
    return section("Report and questions",
      hint("The report counts those who came, and those who watched the replay. It is kept for 30 days, and the questions for 7."),
      row(offer("Get the report", "/report.html", "report.html"), offer("Get the attendance list", "/report.csv", "attendance.csv"), offer("Get the questions", "/activity.csv", "questions.csv")), outcome.node);
  }

  /** It leaves the list last, so that what a failure has left can still be deleted. @param {string} organiser */
  #deletion(organiser) {
    const outcome = new Outcome();
    const remove = async () => {
      for (const part of ["/access", "", "/event", ""]) await this.#api.call("DELETE", this.#path(part), { patience: endingPatience });
      const { body } = await this.#api.get(this.#path("/recordings"));
      for (const part of [...body.recordings.map((/** @type {{id: string}} */ { id }) => `/recordings/${id}`), "/activity", "/report"]) {
        await this.#api.call("DELETE", this.#path(part), { patience: endingPatience });
      }
      await this.#api.call("DELETE", ofOrganiser(organiser, `/events/${encodeURIComponent(this.meeting)}`));
      await this.#changed();
    };
    const words = { question: "Delete this event?", consequence: "Everybody is put out, and its links stop working. Its recordings, questions and report are deleted for good.", yes: "Delete it all" };
    return row(button("Delete this event", () => confirmThen(words, () => void outcome.run("Deleting…", remove)), "danger"), outcome.node);
  }
}

const pageWith = (/** @type {string} */ token) => new URL(`./#token=${token}`, location.href).href;

/** Takes a spreadsheet's column, or the recipients of a mail, as they are pasted. @param {string} text */
export function rulesIn(text) {
  return text.split(/\r?\n/).map((line) => line.replace(/^[\s\p{Cf}"]+|[\s\p{Cf}"]+$/gu, "")).flatMap((line) => {
    if (/^(group|id):/.test(line) || !line.includes("@")) return line || [];
    return line.match(/[^\s,;<>"]+@[^\s,;<>"]+/g) ?? line;
  });
}

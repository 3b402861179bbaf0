// An organiser's recordings of one event.

import { APIError, ofMeeting } from "./api.js";
import { Archive } from "./archive.js";
import { confirmThen } from "./clicks.js";
import { Cutter } from "./cutter.js";
import { element, setChildren, setText } from "./dom.js";
import { audiences, publishing } from "./publishing.js";
import { clockWords, dateWords, watch } from "./replay.js";
import { button, hint, Outcome, row, save } from "./tasks.js";

/** @import { API } from "./api.js" */
/** @import { Gap } from "./archive.js" */

/** @typedef {{id: string, state: string, started: string, duration_s: number, audience: keyof typeof audiences, cuts?: Gap[]}} Listing */

/** @type {Record<string, string>} */
const states = { live: "being recorded", finishing: "being finished", incomplete: "a part is missing", unreached: "out of reach just now" };

const deleting = { question: "Delete this recording?", consequence: "It cannot be brought back.", yes: "Delete it" };
const partial = { question: "Download what there is?", consequence: "A part of this recording is missing, so the file would not be whole.", yes: "Download it" };

export class Replays {
  node = element("div", { className: "replays" });
  #none = hint("There are none yet.");
  /** @type {Map<string, Replay>} */
  #replays = new Map();
  #loads = 0;

  /**
   * @param {API} api
   * @param {string} meeting
   * @param {() => string} title The event's.
   */
  constructor(api, meeting, title) {
    this.api = api;
    this.meeting = meeting;
    this.title = title;
  }

  async load() {
    const load = ++this.#loads;
    /** @type {{body: {recordings: Listing[]}}} */
    const { body } = await this.api.get(ofMeeting(this.meeting, "/recordings"));
    if (load !== this.#loads) return;
    const nodes = body.recordings.reverse().map((listing) => {
      const replay = this.#replays.get(listing.id) ?? new Replay(this, listing);
      this.#replays.set(listing.id, replay);
      return replay.draw(listing);
    });
    const focused = this.node.contains(document.activeElement);
    setChildren(this.node, nodes.length ? nodes : [this.#none]);
    if (focused && !this.node.contains(document.activeElement)) Object.assign(this.node, { tabIndex: -1 }).focus();
  }
}

class Replay {
  #of;
  #listing;
  #heading = element("h4");
  #audience = hint("");
  #outcome = new Outcome();
  #publish = button("Publish", () => confirmThen(publishing, () => this.#change("PUT", "/published")));
  #hide = button("Hide", () => this.#change("DELETE", "/published"));
  #download = new Outcome();
  #progress = element("progress", { ariaLabel: "The download" });
  #cancel = button("Cancel", () => this.#downloading.abort());
  #downloading = new AbortController();
  #meter = row(this.#progress, this.#cancel);
  #node;

  /** @param {Replays} of @param {Listing} listing */
  constructor(of, listing) {
    this.#of = of;
    this.#listing = listing;
    this.#meter.hidden = true;
    this.#node = element("div", { role: "group" }, this.#heading, this.#audience,
      row(button("Preview and cut", () => this.#preview()), this.#publish, this.#hide, button("Download MP4", () => this.#fetch("mp4")), button("Download WebM", () => this.#fetch("webm")),
        button("Delete", () => confirmThen(deleting, () => this.#change("DELETE", "")))),
      this.#outcome.node, this.#meter, this.#download.node);
  }

  /** @param {Listing} listing */
  draw(listing) {
    const { duration_s: duration, state, audience, cuts = [] } = (this.#listing = listing);
    const cutWords = cuts.length > 0 && `${cuts.length} ${cuts.length === 1 ? "cut" : "cuts"}`;
    setText(this.#heading, [dateWords(listing), clockWords(duration), cutWords, states[state]].filter(Boolean).join(" · "));
    this.#node.ariaLabel = this.#heading.textContent;
    setText(this.#audience, audiences[audience]);
    const focused = document.activeElement;
    [this.#publish.hidden, this.#hide.hidden] = [audience === "everybody", audience === "hosts"];
    if (focused instanceof HTMLElement && focused.hidden) (focused === this.#hide ? this.#publish : this.#hide).focus();
    return this.#node;
  }

  #path(rest = "") {
    return ofMeeting(this.#of.meeting, `/recordings/${this.#listing.id}${rest}`);
  }

  /** @param {string} method @param {string} part */
  #change(method, part) {
    void this.#outcome.run("Saving…", async () => {
      await this.#of.api.call(method, this.#path(part));
      await this.#of.load();
    });
  }

  /** The player is a viewer's, so it shows just what they would get. */
  #preview() {
    void this.#outcome.run("", async () => {
      const { api, meeting, title } = this.#of;
      const { body } = await api.call("POST", ofMeeting(meeting, "/ticket"));
      await watch(new Archive(body.token), title(), this.#listing, (player, signal) => new Cutter(api, this.#path("/cuts"), player, signal));
      this.#of.load().catch(() => {}); // a wait for it would drop the next press, and the page's own next load tells of a failure
    });
  }

  /** @param {"mp4" | "webm"} format */
  #fetch(format, whatThereIs = false) {
    const name = `${this.#of.meeting}-${this.#listing.id}.${format}`;
    /** @type {(step: string, share: number) => void} */
    const tell = (step, share) => {
      this.#progress.value = share;
      this.#download.say(`${step === "making" ? "Making the file" : "Downloading"}: ${Math.floor(20 * share) * 5}%. Keep this page open.`);
    };
    void this.#download.run("", async () => {
      [this.#downloading, this.#meter.hidden] = [new AbortController(), false];
      try {
        save(await this.#of.api.export(this.#path(`/export?format=${format}&partial=${whatThereIs}&wait_s=1`), tell, this.#downloading.signal), name);
        return `Saved as ${name}.`;
      } catch (error) {
        if (this.#downloading.signal.aborted) return "Cancelled.";
        if (whatThereIs || !(error instanceof APIError) || !error.message.includes("partial=true")) throw error;
        return confirmThen(partial, () => this.#fetch(format, true));
      } finally {
        if (this.#meter.contains(document.activeElement)) this.#node.querySelector("button")?.focus();
        this.#meter.hidden = true;
      }
    });
  }
}

import { byId, setText } from "./dom.js";
import { panel } from "./panel.js";
import { undecidedWords } from "./words.js";

/** @import { EventDetails, Meeting } from "../src/index.js" */

const texts = /** @type {const} */ (["title", "message", "logo", "slide", "language"]);

const field = (/** @type {string} */ name) => byId(`event-${name}`, HTMLInputElement);

/** As a field for a local time takes it. @param {Date} date */
const localText = (date) => new Date(date.getTime() - 60_000 * date.getTimezoneOffset()).toISOString().slice(0, 16);

/**
 * @param {EventDetails} event
 * @param {Set<EventTarget | null>} [edited] The fields to leave alone.
 */
export function fillEvent(event, edited) {
  const fill = (/** @type {string} */ name, /** @type {{value?: string, checked?: boolean}} */ state) => edited?.has(field(name)) || Object.assign(field(name), state);
  for (const name of texts) fill(name, { value: event[name] ?? "" });
  if (document.activeElement !== field("starts")) fill("starts", { value: event.starts ? localText(new Date(event.starts)) : "" }); // half a date is no input yet
  fill("backstage", { checked: !event.open });
  fill("record", { checked: Boolean(event.record) });
  fill("publish", { checked: Boolean(event.publish) });
}

export function readEvent() {
  const { value } = field("starts");
  return { ...Object.fromEntries(texts.map((name) => [name, field(name).value.trim()])), starts: value ? new Date(value).toISOString() : undefined, open: !field("backstage").checked, record: field("record").checked, publish: field("publish").checked };
}

/** The hosts' form for the event. It follows the relay, but for the fields that this host has changed and not yet saved. */
export class Setup {
  #meeting;
  #tab = panel.add({ id: "event", label: "Event", icon: "settings", order: 90 });
  /** @type {Set<EventTarget | null>} */
  #edited = new Set();

  /** @param {Meeting} meeting */
  constructor(meeting) {
    this.#meeting = meeting;
    this.#tab.body.append(byId("event-parts", HTMLTemplateElement).content.cloneNode(true));
    const outcome = byId("event-outcome");
    byId("event-form").oninput = ({ target }) => {
      this.#edited.add(target);
      setText(outcome, "");
    };
    byId("event-form").onsubmit = (submit) => {
      submit.preventDefault();
      setText(outcome, "Saving…");
      void this.#save().then(() => "Saved.", undecidedWords).then((words) => setText(outcome, words));
    };
  }

  draw() {
    const { role, event = { open: !this.#meeting.backstage } } = this.#meeting;
    this.#tab.setAvailable(role === "host");
    fillEvent(event, this.#edited);
  }

  async #save() {
    const { host, backstage, event: before = { open: true } } = this.#meeting;
    const event = readEvent();
    if (event.open !== Boolean(before.open)) await (backstage ? host.goBackstage() : host.goLive()); // so that it is only the next meeting that begins otherwise
    await host.setEvent(event);
    this.#edited.clear();
  }
}

import { Composer, Problem, textOf } from "./composer.js";
import { byId, dress, element } from "./dom.js";
import { bestOf, sameLanguage, t, wishes } from "./language.js";
import { memory, remember } from "./memory.js";
import { panel } from "./panel.js";
import { languageOption } from "./translate.js";

/** @import { Item, Meeting } from "../src/index.js" */

/** How many captions show at once, and for how many milliseconds each. */
const mostLines = 3;
const lineLasts = 10_000;
/** One that comes so late, as after a sleep, is no longer what is being said. */
const staleAfter = 30_000;
/** A captioner who has written only in another region's form for so many milliseconds has changed to that. */
const changedAfter = 30_000;
const sizes = { [t("Small")]: 0.8, [t("Medium")]: 1, [t("Large")]: 1.4, [t("Very large")]: 1.9 };

/** The language that the person has chosen, or else that their browser likes best, or else the host's default. @param {string[]} all */
export function favourite(all) {
  return bestOf(all, [memory.captions.language, ...wishes(), ...all]) ?? "";
}

/** The captions over the pictures, their button, and their part of the settings. */
export class Captions {
  #meeting;
  #lines = element("div", { id: "caption-lines", role: "log", ariaLabel: t("Captions") });
  #button = element("button", { id: "captions", className: "round", type: "button", ariaKeyShortcuts: "C" });
  #language = element("select", { name: "caption-language" });
  #size = element("select", { name: "caption-size" }, ...Object.entries(sizes).map(([words, size]) => new Option(words, String(size))));
  #settings = element("div", { id: "caption-settings" }, element("label", {}, t("Language of captions"), this.#language), element("label", {}, t("Size of captions"), this.#size));
  /** All that have come, with when each was first written, and its last caption. @type {Map<string, {since: number, last: Item}>} */
  #languages = new Map();

  /**
   * @param {Meeting} meeting
   * @param {AbortSignal} signal
   */
  constructor(meeting, signal) {
    this.#meeting = meeting;
    const choose = (/** @type {Partial<typeof memory.captions>} */ change) => {
      remember({ captions: { ...memory.captions, ...change } });
      this.draw();
    };
    this.#button.onclick = () => choose({ on: !memory.captions.on });
    this.#size.onchange = () => choose({ on: true, size: Number(this.#size.value) });
    this.#language.onchange = () => {
      this.#lines.replaceChildren();
      choose({ on: true, language: this.#language.value });
    };
    this.#size.value = String(memory.captions.size);
    byId("pictures").append(this.#lines);
    byId("tab-buttons").before(this.#button);
    byId("output-offer").after(this.#settings);
    signal.addEventListener("abort", () => [this.#lines, this.#button, this.#settings].forEach((node) => node.remove()));
  }

  /** @param {Item} item */
  note(item) {
    if (item.kind !== "caption") return;
    this.#learn(item);
    if (!this.#isChosen(item) || this.#meeting.activity.ageOf(item) > staleAfter) return;
    const line = this.#lines.appendChild(Object.assign(textOf(item), { lang: item.language }));
    line.dataset.id = item.id;
    if (this.#lines.children.length > mostLines) this.#lines.firstElementChild?.remove();
    setTimeout(() => line.remove(), lineLasts);
  }

  draw() {
    const { on, size } = memory.captions;
    for (const item of this.#meeting.activity.items("caption")) this.#learn(item);
    for (const line of [...this.#lines.children]) if (this.#meeting.activity.isDeleted(line.getAttribute("data-id") ?? "")) line.remove();
    const eventLanguage = this.#meeting.event?.language ?? "";
    if (eventLanguage !== memory.eventLanguage) {
      remember({ eventLanguage });
      this.#chooseAnew();
    }
    this.#button.hidden = this.#settings.hidden = this.#languages.size === 0;
    dress(this.#button, "captions", on ? t("Hide captions") : t("Show captions"), on ? "on" : "");
    this.#lines.hidden = !on || this.#languages.size === 0;
    byId("pictures").style.setProperty("--size", String(size));
  }

  /** Whether a caption is in the chosen language, or in a region's form of it to which its captioner has changed. @param {Item} caption */
  #isChosen({ language = "", participant, at }) {
    const chosen = this.#language.value;
    const [last, since = at] = [this.#languages.get(chosen)?.last, this.#languages.get(language)?.since];
    const changed = last && participant && last.participant === participant && last.at < Math.max(since, at - changedAfter);
    return language === chosen || (changed && sameLanguage(language, chosen));
  }

  /** @param {Item} caption */
  #learn(caption) {
    const { language = "", at } = caption;
    const known = this.#languages.get(language);
    this.#languages.set(language, { since: Math.min(known?.since ?? at, at), last: caption });
    if (known) return;
    this.#language.add(languageOption(language));
    this.#chooseAnew();
  }

  #chooseAnew() {
    const best = favourite([...this.#languages.keys()]);
    if (!sameLanguage(best, this.#language.value)) this.#lines.replaceChildren();
    this.#language.value = best;
  }
}

/** The tab in which a captioner types. @param {Meeting} meeting */
export function addCaptionDesk(meeting) {
  const tab = panel.add({ id: "caption-desk", label: t("Captions"), button: "Write captions", icon: "pen", order: meeting.me?.role === "audience" ? 19 : 29 });
  const problem = new Problem();
  const language = element("input", { name: "language", value: memory.captions.written || (navigator.language.split("-")[0] ?? "en"), autocomplete: "off" });
  language.onchange = () => remember({ captions: { ...memory.captions, written: language.value } });
  const sent = element("div", { className: "scroller faint", role: "region", ariaLabel: "Your captions", tabIndex: 0 }, element("p", {}, "Each line goes out when you press Enter."));
  const composer = new Composer(meeting, { kind: "caption", label: "Write a caption", button: "Send the caption" }, problem, {
    details: () => ({ language: language.value.trim() }),
    sent: ({ text }) => sent.appendChild(element("p", { className: "said", dir: "auto" }, text)).scrollIntoView({ block: "nearest" }),
  });
  tab.body.append(element("label", {}, "Language, such as en or pt-BR", language), sent, problem.node, composer.form, composer.outbox.aside.label);
}

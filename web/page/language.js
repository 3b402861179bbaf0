// The language of the page's own words. The audience's are all in catalogue.js; the crew's are in English.

import { catalogue } from "./catalogue.js";
import { memory } from "./memory.js";

/** @typedef {keyof typeof catalogue} Words */

export const pageLanguages = /** @type {const} */ (["en", "ja", "pt-BR"]);

/** @type {(a: string, b: string) => boolean} */
export const sameLanguage = (a, b) => a.split("-")[0]?.toLowerCase() === b.split("-")[0]?.toLowerCase();

/**
 * Of some languages, the one that suits the first wish that any suits. Another region's form will do.
 * @template {string} Tag
 * @param {readonly Tag[]} offered
 * @param {readonly (string | undefined)[]} wishes
 */
export function bestOf(offered, wishes) {
  const suited = (wish = "") => offered.find((tag) => tag.toLowerCase() === wish.toLowerCase()) ?? offered.find((tag) => sameLanguage(tag, wish));
  return wishes.map(suited).find(Boolean);
}

/** What the person reads, best first, and then the defaults. */
export const wishes = () => [memory.language, ...(globalThis.document ? navigator.languages : []), memory.eventLanguage, "en"];

/** As the page was loaded. */
export const language = bestOf(pageLanguages, wishes()) ?? "en";

/** For dates. The browser's own, unless the person has chosen. */
export const locale = memory.language || undefined;

/**
 * Words in the page's language, with each `{name}` filled in.
 * @param {Words} words
 * @param {Record<string, unknown>} [values]
 */
export function t(words, values = {}) {
  const fill = (/** @type {unknown} */ value) => (typeof value === "number" ? value.toLocaleString(language) : String(value));
  return (language === "en" ? words : catalogue[words][language]).replace(/{(\w+)}/g, (_, name) => fill(values[name]));
}

/** A language's name in that language. @param {string} tag */
export function nameOf(tag) {
  try {
    return new Intl.DisplayNames([tag, "en"], { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag; // relays check only its form
  }
}

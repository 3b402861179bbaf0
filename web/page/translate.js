// Puts index.html into the page's language, and lets the person choose another.

import { catalogue } from "./catalogue.js";
import { element } from "./dom.js";
import { bestOf, language, nameOf, pageLanguages, t, wishes } from "./language.js";
import { remember } from "./memory.js";

/** @import { Words } from "./language.js" */

/** @param {string} text */
const translated = (text) => (Object.hasOwn(catalogue, text.trim()) ? text.replace(text.trim(), t(/** @type {Words} */ (text.trim()))) : text);

/** Call it before anybody's own text is on the page. */
export function translatePage() {
  if (language !== "en") {
    document.documentElement.lang = language;
    for (const node of document.body.querySelectorAll("*")) {
      for (const text of node.childNodes) if (text instanceof Text) text.data = translated(text.data);
      for (const attribute of node.attributes) if (["aria-label", "title", "placeholder"].includes(attribute.name)) attribute.value = translated(attribute.value);
    }
  }
  for (const place of document.querySelectorAll(".page-language")) {
    const select = element("select", { name: "page-language" }, ...pageLanguages.map((tag) => languageOption(tag, tag === language)));
    select.onchange = () => (remember({ language: select.value }) ? location.reload() : place.remove()); // without storage the choice would not last
    place.append(element("label", {}, t("Language of this page"), select));
    if (language !== "en") place.append(element("p", { className: "faint" }, t("Translated by a language model, so it may have mistakes.")));
  }
}

/** Takes the host's default, and says whether the page is being loaded anew in it. @param {string} [eventLanguage] */
export function followEvent(eventLanguage = "") {
  const turns = remember({ eventLanguage }) && bestOf(pageLanguages, wishes()) !== language;
  if (turns) location.reload();
  return turns;
}

/** @param {string} tag */
export const languageOption = (tag, selected = false) => Object.assign(new Option(nameOf(tag), tag, false, selected), { lang: tag });

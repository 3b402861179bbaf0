// The list from which a person picks an interpreter's language, and an interpreter's own note.

import { byId, icon, setText } from "./dom.js";
import { nameOf, t } from "./language.js";
import { memory, remember } from "./memory.js";
import { languageOption } from "./translate.js";
import { failureWords } from "./words.js";

/** @import { Meeting } from "../src/index.js" */

/**
 * @param {Meeting} meeting
 * @param {(words: string) => void} tell Shows a notice.
 * @param {AbortSignal} signal
 */
export function addInterpretation(meeting, tell, signal) {
  const [field, list] = [byId("interpretation"), byId("heard-language", HTMLSelectElement)];
  /** Those that the person has been told of. @type {Set<string>} */
  const announced = new Set();
  const draw = () => {
    // The choice stays while its interpreter is away.
    const offered = [...new Set([...meeting.languages, memory.heard])].filter(Boolean).sort();
    if (["", ...offered].join() !== [...list.options].map(({ value }) => value).join() || list.length === 0) {
      list.replaceChildren(new Option(t("Original sound"), ""), ...offered.map((tag) => languageOption(tag)));
    }
    if (list.value !== memory.heard) list.value = memory.heard;
    field.hidden = offered.length === 0;
    field.classList.toggle("on", Boolean(memory.heard));
    setText(byId("interpreter-note"), ownWords(meeting) || (memory.heard && !meeting.held && !meeting.languages.includes(memory.heard) ? t("Nobody interprets into {language} just now.", { language: nameOf(memory.heard) }) : ""));
    const isNews = meeting.languages.some((tag) => !announced.has(tag));
    for (const tag of meeting.languages) announced.add(tag);
    if (isNews && !memory.heard && meeting.role === "audience") tell(t("You can listen to an interpreter: {languages}.", { languages: offered.map(nameOf).join(", ") }));
  };
  list.onchange = () => {
    const heard = list.value;
    remember({ heard });
    draw();
    meeting.setLanguage(heard).catch((error) => {
      if (memory.heard !== heard || signal.aborted) return;
      remember({ heard: meeting.language });
      draw();
      tell(failureWords(error));
    });
  };
  if (!field.querySelector("svg")) field.prepend(icon("globe"));
  signal.addEventListener("abort", meeting.on("change", draw));
  draw();
}

/** Tells an interpreter whether it is their turn. @param {Meeting} meeting */
function ownWords(meeting) {
  const { language, participant } = meeting.me ?? {};
  if (!language || meeting.role === "audience") return "";
  const others = [...meeting.sources.values()].filter((source) => source.language === language && source.participant !== participant);
  const into = { language: nameOf(language), name: others.map((other) => other.name || other.participant).join(", ") };
  if (meeting.published("microphone")) return others.length > 0 ? t("You and {name} are both heard in {language}.", into) : t("You are heard by those who choose {language}.", into);
  return others.length > 0 ? t("{name} is interpreting into {language}. Unmute to take over.", into) : t("Nobody is interpreting into {language}. Unmute to begin.", into);
}

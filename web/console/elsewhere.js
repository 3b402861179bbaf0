// Looks in the other meetings for somebody whom the chosen one lacks. Each question goes to every relay, so a text is looked for once.

import { getRanking } from "./api.js";
import { html, show } from "./dom.js";

const mostMeetings = 200, mostFound = 6;
let sought = "";
let round = 0;

/** @type {(text: string, chosen: string, meetings: string[]) => Promise<void>} An empty text ends the search. */
export async function seekElsewhere(text, chosen, meetings) {
  if (sought === JSON.stringify([text, chosen])) return;
  sought = JSON.stringify([text, chosen]);
  const own = ++round, others = text ? meetings.filter((name) => name !== chosen) : [];
  /** @type {Element[]} */
  const found = [];
  let searched = 0;
  show("elsewhere", others.length ? "Looking in the other meetings…" : "");
  for (const meeting of others.slice(0, mostMeetings)) {
    const ranking = await getRanking(meeting, text, mostFound).catch(() => undefined);
    if (own !== round) return;
    if (ranking) searched++;
    for (const { name, participant } of ranking?.people ?? []) found.push(html("button", { "data-meeting": meeting, "data-participant": participant }, `${name || participant}, in ${meeting}`));
    if (found.length >= mostFound) break;
  }
  const rest = searched < others.length ? `${others.length - searched} more meetings were not searched.` : others.length && !found.length ? "Nor in any other meeting." : "";
  show("elsewhere", ...found, rest);
}

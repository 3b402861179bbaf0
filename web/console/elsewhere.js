// Those in the other meetings who match the search.

/** @import { Ranking } from "./api.js" */
import { searchElsewhere } from "./api.js";
import { html, show } from "./dom.js";

const mostFound = 6;

/** A click on a place asks who is there in the chosen meeting. @type {(text: string, chosen: string) => Promise<Ranking | undefined> | undefined} */
export const seekElsewhere = (text, chosen) => (text && !/^(region|office):\S+$/.test(text) ? searchElsewhere(chosen, text, mostFound) : undefined);

/** @type {(found: Ranking | undefined, here: Ranking | undefined) => void} */
export function drawElsewhere(found, here) {
  const none = found && !found.people.length && !found.unreached.length && !here?.people.length;
  show("elsewhere",
    ...(found?.people ?? []).map(({ name, participant, meeting = "" }) =>
      html("button", { "data-key": JSON.stringify([meeting, participant]), "data-meeting": meeting, "data-participant": participant }, `${name || participant}, in ${meeting}`)),
    ...(found?.more ? ["More match in other meetings."] : none ? ["Nor in any other meeting."] : []));
}

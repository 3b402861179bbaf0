// Who in a meeting has it worst: its regions, offices and people.

/** @import { Group, Person, Ranking, Sum, Trouble } from "./api.js" */
import { byId, html, show } from "./dom.js";
import { count, seconds, why } from "./format.js";

/** @param {Sum} sum */
const mainReason = ({ causes, relays_lost: lost }) => [causes?.[0] && why(causes[0].reason), lost && "Their relay failed"].filter(Boolean).join(". ");

/** @type {(group: Group, kind: string) => Element} */
function groupRow(group, kind) {
  /** @type {(number: number | undefined, style: string) => Element} */
  const cell = (number, style) => html("td", { class: number ? style : "" }, count(number ?? 0));
  return html("tr", { "data-key": `${kind}:${group.name}` },
    html("td", {}, html("button", { class: "link", "data-find": `${kind}:${group.name}` }, group.name), html("span", { class: "faint" }, ` ${kind}`)),
    cell(group.people, ""), cell(group.frozen_now, "bad"), cell(group.downgraded_now, "warning"), cell(group.troubled, "warning"),
    html("td", { class: "text prose" }, mainReason(group)));
}

/** @param {Trouble} now */
const present = ({ kind, reason }) => html("p", { class: kind === "freeze" ? "bad" : "warning" }, `${kind === "freeze" ? "Frozen" : "Lowered"} now. ${why(reason)}`);

/** @type {(person: Person, chosen: string) => Element} */
function personRow(person, chosen) {
  const { participant, name, region, office, now, lost_at: lostAt, frozen_s: frozen, downgraded_s: lowered } = person;
  return html("li", { "data-key": participant },
    html("button", { "data-participant": participant, "aria-pressed": participant === chosen, title: participant }, name || participant),
    html("span", { class: "faint" }, [office ?? region, frozen && `frozen ${seconds(frozen)}`, lowered && `lowered ${seconds(lowered)}`].filter(Boolean).join(", ")),
    lostAt ? html("p", { class: "bad" }, `Their own connection has been lost since ${new Date(lostAt).toLocaleTimeString()}`) : now ? present(now) : html("p", { class: "faint" }, mainReason(person)));
}

/** @type {(ranking: Ranking | undefined, chosen: string, canGrow: boolean) => void} */
export function drawRanking(ranking, chosen, canGrow) {
  const { regions = [], offices = [], people = [], unreached = [], more = false } = ranking ?? {};
  show("places", ...regions.map((group) => groupRow(group, "region")), ...offices.map((group) => groupRow(group, "office")));
  show("places-lack", unreached.length ? `This lacks those on ${unreached.length > 4 ? `${unreached.length} relays` : unreached.join(", ")}.` : "");
  show("attendees", ...people.map((person) => personRow(person, chosen)));
  byId("more").hidden = !more || !canGrow;
  const end = more && !canGrow ? "Search to find the rest." : "";
  show("attendees-end", people.length ? end : "Nobody found in this meeting now.");
}

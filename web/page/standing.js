// What hosts have done to this person, and what they send from elsewhere, in words. Nothing here touches the page.

import { language, t } from "./language.js";
import { hasSpotlight, isUpstaged } from "./seats.js";
import { kindWords } from "./words.js";

/** @import { Kind, Meeting } from "../src/index.js" */

/** @type {[Kind, string, string][]} The words while a kind is forbidden, and when it is allowed again. */
const bans = [
  ["microphone", t("A host has muted you."), t("You may unmute again.")],
  ["camera", t("A host has turned off your camera."), t("You may turn on your camera again.")],
  ["screen", t("A host has stopped you from sharing your screen."), t("You may share your screen again.")],
];

/** @typedef {{onStage: boolean, held?: boolean, offAir?: boolean, watchOnly?: boolean, invitedToSpeak: boolean, wasStaged: boolean, forbidden: Kind[], spotlit: boolean, upstaged: boolean, sends: boolean, elsewhere: Kind[]}} Standing */

/**
 * @param {Meeting} meeting
 * @param {boolean} wasStaged Whether a host has had the person on stage before.
 * @returns {Standing}
 */
export function standingIn(meeting, wasStaged) {
  const onStage = meeting.role !== "audience";
  const others = [...meeting.sources.values()].filter((source) => source.participant === meeting.me?.participant && !source.screen && !meeting.owns(source));
  return {
    onStage,
    held: meeting.held,
    offAir: meeting.offAir,
    watchOnly: meeting.watchOnly,
    wasStaged,
    invitedToSpeak: meeting.me?.role === "host" || meeting.me?.role === "speaker",
    forbidden: bannedOf(meeting.role, bans.map(([kind]) => kind).filter((kind) => onStage && !meeting.mayPublish(kind) && (kind === "microphone" || !meeting.me?.language))),
    spotlit: hasSpotlight(meeting, meeting.me?.participant),
    upstaged: isUpstaged(meeting.sources.values(), meeting.me?.participant),
    sends: bans.some(([kind]) => meeting.published(kind)),
    elsewhere: bans.map(([kind]) => kind).filter((kind) => others.some((source) => source.kind === kind)),
  };
}

/** @param {Kind[]} kinds */
function elsewhereWords(kinds) {
  const devices = new Intl.ListFormat(language === "en" ? "en-GB" : language).format(kinds.map(kindWords));
  return kinds.length > 1 ? t("Your {devices} are on in another tab, or on another device.", { devices }) : t("Your {device} is on in another tab, or on another device.", { device: devices });
}

/** A guest's lack of a screen is no ban. @type {(role: string | undefined, withheld: Kind[]) => Kind[]} */
export const bannedOf = (role, withheld) => withheld.filter((kind) => role !== "guest" || kind !== "screen");

/** @param {Kind[]} forbidden */
export const banWords = (forbidden) => bans.flatMap(([kind, words]) => (forbidden.includes(kind) ? words : [])).join(" ");

/** What is said for as long as it holds. @param {Standing} standing */
export function lastingWords({ onStage, held, offAir, watchOnly, invitedToSpeak, wasStaged, forbidden, spotlit, upstaged, sends, elsewhere = [] }) {
  const sentences = [
    elsewhere.length > 0 && elsewhereWords(elsewhere),
    !onStage && (invitedToSpeak || (wasStaged && !held)) && t("A host has moved you to the audience."),
    onStage && !invitedToSpeak && t("You are on stage."),
    onStage && watchOnly && t("Nobody can see or hear you from this browser or network."),
    onStage && !watchOnly && !invitedToSpeak && !sends && forbidden.length === 0 && t("Turn on your microphone and camera when you are ready."),
    spotlit && (upstaged ? t("A shared screen has the stage. The spotlight is yours when that ends.") : t("You are in the spotlight, for everybody.")),
    offAir ? t("Part of the network is out of reach. You can watch, but not be seen or heard until it is back.") : banWords(forbidden),
  ];
  return sentences.filter(Boolean).join(" ");
}

/**
 * What is said once, when a host has put something back as the invitation had it.
 * @param {Standing} before
 * @param {Standing} now
 */
export function passingWords(before, now) {
  if (before.onStage === now.onStage) {
    return bans.flatMap(([kind, , words]) => (before.forbidden.includes(kind) && !now.forbidden.includes(kind) ? words : [])).join(" ");
  }
  if (!now.onStage || !now.invitedToSpeak) return "";
  return `${t("You are on stage again.")} ${now.forbidden.length > 0 ? "" : t("Turn on your microphone and camera when you are ready.")}`.trim();
}

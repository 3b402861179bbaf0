// The protocol's reasons, for people.

import { MeetingError } from "../src/index.js";
import { t } from "./language.js";

/** @import { Kind, Meeting, Source, Status } from "../src/index.js" */

/** For each reason: the words when a lower layer is sent, and when none is. @type {Record<string, [string, string]>} */
const statuses = {
  last_mile_congested: [t("Lower quality: your connection is slow"), t("Video paused: your connection is too slow")],
  trunk_congested: [t("Lower quality: the link between regions is busy"), t("Video paused: the link between regions is full")],
  overloaded: [t("Lower quality: the meeting's server is busy"), t("Video paused: the meeting's server is too busy")],
  layer_not_sent: [t("Lower quality: this is the best that they send"), t("They are sending no video")],
  source_stalled: [t("Waiting for a sharper picture"), t("Waiting for their video")],
  source_unconfirmed: [t("This may not be their latest picture"), t("Waiting for their video")],
  source_unreachable: ["", t("Their connection is interrupted")],
  source_unknown: ["", t("Their video has ended")],
  not_arriving: ["", t("Their video is not reaching you")],
  no_slot: ["", t("Too many pictures at once")],
};

/**
 * @param {Status | undefined} status
 * @param {Source} source
 */
export function statusWords(status, source) {
  if (!status) return "";
  if (status.reason === "codec_unsupported") return t("Your browser cannot play their video ({codec})", { codec: source.codec });
  return statuses[status.reason]?.[status.layer ? 0 : 1] || t("Their video is not available");
}

export const forbiddenWords = t("A host has not allowed that.");
const busy = t("The meeting's servers are busy. Try again in a moment.");

/** @type {Record<string, string>} */
const failures = {
  bad_token: t("This invitation is not valid, or has expired. Ask for a new link."),
  forbidden: forbiddenWords,
  removed: t("A host has removed you from this meeting."),
  meeting_ended: t("A host has ended this meeting."),
  superseded: t("You have joined this meeting somewhere else."),
  unreachable: t("The meeting's servers cannot be reached. Check your connection."),
  media_blocked: t("Your network lets no sound or video through. Try another network, or ask its administrator."),
  needs_webrtc: t("Your browser or network allows no WebRTC, and the meeting's servers are too old to play without it. Try another browser or network."),
  watch_only: t("You can only watch: your browser or network lets no camera, microphone or screen through."),
  disconnected: t("That did not work, because the connection was lost. Try again."),
  unconfirmed: t("That may not have worked, because a connection was lost. Try again."),
  full: t("The meeting's servers are full. Try again in a moment."),
  overloaded: busy,
  draining: busy,
  stranded: busy,
  no_quorum: busy,
  timed_out: busy,
};

/** Whether an error says that an invitation is of no use, at any relay. @param {unknown} error */
export const bars = (error) => error instanceof MeetingError && ["bad_token", "removed", "meeting_ended"].includes(error.reason);

/** Whether an error may pass by itself. @param {unknown} error */
export const passes = (error) => error instanceof MeetingError && (["unreachable", "full"].includes(error.reason) || failures[error.reason] === busy);

/** @param {unknown} error */
export const isRemoval = (error) => error instanceof MeetingError && error.reason === "removed";

/** Why somebody is not signed in, in words for them. */
export class SignInError extends Error {}

export const readmittedWords = t("A host has let you back in.");
export const refusedLinkWords = t("The link that you have just opened is not valid, or has expired. Your earlier invitation stands.");

/** @param {unknown} error */
export function failureWords(error) {
  const local = ["localhost", "127.0.0.1", "[::1]"].includes(location.hostname);
  if (error instanceof MeetingError && error.reason === "media_blocked" && local && navigator.userAgent.includes("Firefox")) {
    return "Firefox sends no media to its own machine. Turn on media.peerconnection.ice.loopback in about:config, and have it remember the camera permission.";
  }
  if (error instanceof MeetingError && error.reason === "bad_token" && error.detail.includes("access list")) return t("The list of who is invited has changed. If you are still on it, sign in again.");
  if (error instanceof SignInError) return error.message;
  if (error instanceof MeetingError && error.applied) return t("That is done, though not yet saved: a server is out of reach.");
  if (error instanceof MeetingError) return failures[error.reason] ?? t("That did not work ({why}).", { why: error.message });
  return t("That did not work ({why}).", { why: error instanceof Error ? error.message : error });
}

/** Why a host's action is not done. @param {unknown} error */
export function undecidedWords(error) {
  const notDone = error instanceof MeetingError && error.reason === "no_quorum" && !error.applied;
  return notDone ? "Nothing was done, because too few of the meeting's servers are in reach. Try again in a moment." : failureWords(error);
}

/** What a host is asked before an ending. @param {Pick<Meeting, "keepsLinks" | "event">} meeting */
export function endingWords({ keepsLinks, event }) {
  const yes = "End it for everyone";
  if (keepsLinks) return { question: "End the rehearsal for everyone?", consequence: "Everybody is put out, and its chat, questions and polls are cleared. It has not gone live, so invitations still work, except for anybody who is still removed.", yes };
  const sentences = [
    "Everybody is put out, and every personal link that has been sent stops letting people in. This cannot be undone.",
    event && "If this was a rehearsal, go backstage and leave instead.",
    "A recording that has not been published is then for hosts alone.",
  ];
  return { question: "End the meeting for everyone?", consequence: sentences.filter(Boolean).join(" "), yes };
}

/** Why a device is not on. @typedef {"insecure" | "unsupported" | "blocked" | "system" | "declined" | "absent" | "busy" | "unplugged" | "paused"} Fault */

/** @param {unknown} error @returns {Fault} */
export function deviceFault(error) {
  if (!navigator.mediaDevices?.getUserMedia) return isSecureContext ? "unsupported" : "insecure";
  const { name = "", message = "" } = /** @type {Partial<Error>} */ (error);
  if (name === "NotAllowedError") return /by system/.test(message) ? "system" : /by user|dismissed/.test(message) ? "declined" : "blocked";
  return ["NotFoundError", "OverconstrainedError"].includes(name) ? "absent" : "busy";
}

/** @type {Record<Fault, (devices: string) => string>} */
const faults = {
  insecure: (devices) => t("A browser allows the {devices} only on a page with an https address.", { devices }),
  unsupported: (devices) => t("Your browser does not let any page use the {devices}.", { devices }),
  blocked: (devices) => t("Your browser has blocked the {devices}. Change that in the site's settings.", { devices }),
  system: (devices) => t("Your system does not let this browser use the {devices}. Change that in its privacy settings.", { devices }),
  declined: (devices) => t("The {devices} will start only when you allow that.", { devices }),
  absent: (devices) => t("No {devices} was found.", { devices }),
  busy: (devices) => t("The {devices} did not start. Another program may be in the way.", { devices }),
  paused: (devices) => t("Your system has paused the {devices}, perhaps for a call or by a switch.", { devices }),
  unplugged: (devices) => t("The {devices} stopped working. Check the plug, or try again.", { devices }),
};

/** @param {Kind} kind */
export const kindWords = (kind) => ({ camera: t("camera"), microphone: t("microphone"), screen: t("screen") })[kind];

/** Names together the kinds that have one fault. @param {[Kind, Fault][]} failed */
export function faultWords(failed) {
  const kindsWith = (/** @type {Fault} */ fault) =>
    failed.filter((one) => one[1] === fault).map(([kind]) => kindWords(kind)).reduce((one, other) => (fault === "absent" ? t("{one} or {other}", { one, other }) : t("{one} and the {other}", { one, other })));
  // Firefox finds no screen where the system hides them.
  const words = failed.map(([kind, fault]) => faults[kind === "screen" && fault === "absent" ? "system" : fault](kindsWith(fault)));
  return [...new Set(words)].join(" ");
}

/** @param {number} count */
export const peopleWords = (count) => (count === 0 ? "" : count === 1 ? t("1 person") : t("{count} people", { count }));

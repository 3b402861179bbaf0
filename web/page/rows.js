// What the hosts' list says of a person, and offers to do. Nothing here touches the page.

/** @import { FailedHold, Kind, Person } from "../src/index.js" */

/** @type {Record<Kind, [string, string]>} The words for a ban, and for lifting it. */
const bans = {
  microphone: ["muted by a host", "Allow to unmute"],
  camera: ["camera turned off by a host", "Allow camera"],
  screen: ["screen sharing stopped by a host", "Allow screen sharing"],
};

/**
 * What is known of a person beside their row.
 * @typedef {object} Context
 * @property {boolean} self
 * @property {boolean} hasMicrophone
 * @property {boolean} hasVideo
 * @property {boolean} hasCamera
 * @property {boolean} hasScreen
 * @property {boolean} spotlit
 * @property {boolean} shown Whether viewers know of that. It takes a picture, or a seat.
 * @property {boolean} upstaged By somebody else's screen.
 * @property {boolean} [onAir] Set only while there is a scene.
 * @property {string} [language] An interpreter's.
 * @property {boolean} [backstage]
 * @property {boolean} full Whether the list has everybody who is present.
 */

/** @typedef {"stage" | "crew" | "hand" | Kind | "floor" | "remove"} Action */

/** Whether a host can move somebody to the audience. @param {Person["role"]} role */
export const isStaged = (role) => role === "speaker" || role === "guest";

/** In the order of their buttons. @type {Action[]} */
export const actions = ["hand", "floor", "screen", "camera", "microphone", "crew", "stage", "remove"];

/**
 * @param {Person} person
 * @param {Context} context
 */
export function stateWords({ present, role, raised, muted = [], removed }, { hasMicrophone, hasVideo, spotlit, shown, upstaged, full, backstage, onAir, language }) {
  if (removed) return "Removed";
  const onStage = role !== undefined && role !== "audience";
  const place = language && onStage ? `Interpreter (${language})` : role === "host" ? "Host" : role === "guest" ? (backstage ? "Guest, once live" : "Guest") : onStage ? "On stage" : "In the audience";
  const words = [
    present ? place : full ? "Not in the meeting" : "Perhaps not in the meeting",
    !present && onStage && "may speak",
    present && onStage && onAir !== undefined && (onAir ? "on air" : "off air"),
    raised && "hand raised",
    spotlit && (!hasVideo && !shown ? "in the spotlight once their camera is on" : upstaged ? "in the spotlight after the shared screen" : "in the spotlight"),
    present && onStage && !hasMicrophone && !muted.includes("microphone") && "microphone off",
    ...muted.map((kind) => bans[kind]?.[0]),
  ];
  return words.filter(Boolean).join(", ");
}

/**
 * The label of each action that would change something.
 * @param {Person} person
 * @param {Context} context
 * @returns {Partial<Record<Action, string | false>>}
 */
export function actionLabels({ present, role, raised = false, muted = [], removed }, { self, hasVideo, hasCamera, hasScreen, spotlit, onAir }) {
  if (removed) return { remove: "Let back in", ...(spotlit && { floor: "End spotlight" }) };
  return {
    stage: isStaged(role) ? "Move to audience" : role === "audience" && "Bring on stage",
    crew: (role === "guest" || role === "audience") && "Make a speaker",
    microphone: Boolean(present) && role !== "audience" && !self && "Mute",
    camera: hasCamera && !self && "Turn off camera",
    screen: hasScreen && !self && "Stop screen sharing",
    hand: raised && "Lower hand",
    ...Object.fromEntries(muted.map((kind) => [kind, bans[kind]?.[1]])),
    floor: spotlit ? "End spotlight" : hasVideo && onAir === undefined && "Spotlight",
    remove: !self && "Remove",
  };
}

/**
 * Whether what a button stands for has changed since a row was shown. Somebody with no row has no ruling on them.
 * @param {Exclude<Action, "floor">} action
 * @param {Person} shown
 * @param {Person | undefined} now
 */
export function hasTurned(action, shown, now) {
  const holds = (/** @type {Partial<Person>} */ { role, raised = false, muted = [], removed = false } = {}) =>
    action === "stage" ? isStaged(role) : action === "crew" ? role === "speaker" : action === "remove" ? removed : action === "hand" ? raised : muted.includes(action);
  return holds(shown) !== holds(now);
}

/** What a row warns of. @param {Person} person */
export function cautionOf({ holds = [], unconfirmed }) {
  if (holds.length > 0) return { words: "On hold, until more servers are in reach", why: "It is in force on the servers in reach, and is saved once most of them agree. You can undo it." };
  return unconfirmed ? { words: "Not yet in force everywhere", why: "A server is out of reach." } : undefined;
}

/** @param {FailedHold} failed */
export function failedHoldWords({ participant, name, hold: { type, kind = "microphone" }, reason }) {
  const state = type === "remove" ? "may join again" : type === "set_role" ? "is on stage again" : `may turn on their ${kind} again`;
  return `${name || participant} ${state}: ${reason === "superseded" ? "another host has decided otherwise" : "the hold could not be kept"}.`;
}

/** Those on stage come first, by name, so that a queue of hands neither hides nor moves them. @param {Person[]} people */
export function stageFirst(people) {
  const onStage = people.filter(({ present, role }) => present && (role === "host" || isStaged(role)));
  onStage.sort((a, b) => (a.name || a.participant).localeCompare(b.name || b.participant) || a.participant.localeCompare(b.participant));
  return [...new Set([...onStage, ...people])];
}

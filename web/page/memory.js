// What this tab keeps across a reload. Where storage is blocked, it lasts only as long as the page.

/**
 * @typedef {object} Memory
 * @property {string} token The invitation, linked or pasted.
 * @property {{state: string, verifier: string} | null} signingIn While the page is at the identity provider.
 * @property {boolean} checking The link asks for a test of the connection, which waits for the sign-in.
 * @property {string} organiser An organiser's token.
 * @property {string} organised The meeting that they have chosen.
 * @property {string} name In the demo.
 * @property {string} room In the demo.
 * @property {import("./entry.js").Entry | null} inside How the person came in, until they leave or are put out.
 * @property {import("./former.js").Former | null} former Their session, while they are on stage.
 * @property {string} raisedAs The role in which their hand is up, if it is.
 * @property {Record<string, import("./outbox.js").Writing>} writing By the kind of item.
 * @property {import("./votes.js").Ballot[]} voting Those on their way.
 * @property {boolean} anonymous Whether they ask so.
 * @property {boolean} aside Whether they chat to the stage only.
 * @property {boolean} sawLive
 * @property {boolean} sharing Whether their screen was shared when the page went.
 * @property {number} wentAt When the page went, until the next has begun.
 * @property {string} stagedWith The token with which they were last on stage.
 * @property {boolean} camera
 * @property {boolean} microphone
 * @property {{camera: string, microphone: string, output: string}} chosen Device ids.
 * @property {string} language Of the page, if they have chosen one.
 * @property {string} eventLanguage The host's default, as last told.
 * @property {string} heard The language of the interpreter whom they have chosen.
 * @property {boolean} shortcuts
 * @property {number} volume
 * @property {{on: boolean, language: string, size: number, written: string}} captions `written` is a captioner's language.
 * @property {import("./seats.js").Pin} pin
 * @property {boolean} even Whether the gallery has no stage.
 * @property {string[]} relays All that the page has heard of.
 */

/** Several clusters may share an origin, each under a folder. */
const storageKey = `trunkline:${globalThis.location?.pathname}`;

const outside = { inside: null, former: null, raisedAs: "", pin: { key: "" }, writing: {}, voting: [], aside: false, sawLive: false, sharing: false, wentAt: 0 };

/** @type {Readonly<Memory>} */
export const memory = {
  token: "", signingIn: null, name: "", room: "", ...outside, stagedWith: "", camera: true, microphone: true, shortcuts: true, volume: 1, even: false, relays: [],
  anonymous: false, checking: false, organiser: "", organised: "", language: "", eventLanguage: "", heard: "",
  chosen: { camera: "", microphone: "", output: "" },
  captions: { on: false, language: "", size: 1, written: "" },
  ...recall(),
};

/** Drops what holds only while the person is in a meeting. */
export const forget = () => remember(outside);

function recall() {
  try {
    return JSON.parse(sessionStorage.getItem(storageKey) ?? "{}");
  } catch {
    return {};
  }
}

/**
 * @param {Partial<Memory>} change
 * @returns {boolean} Whether it will outlast a reload.
 */
export function remember(change) {
  Object.assign(memory, change);
  try {
    sessionStorage.setItem(storageKey, JSON.stringify(memory));
    return true;
  } catch {
    return false;
  }
}

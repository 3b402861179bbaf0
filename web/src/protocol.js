// The shapes of docs/protocol.md.

/** @typedef {"low" | "medium" | "high"} Layer */
/** @typedef {"camera" | "screen" | "microphone"} Kind */
/** @typedef {Kind | "screen_sound"} SentKind A screen's sound is listed as a microphone. */
/** @typedef {"host" | "speaker" | "guest" | "audience"} Role */
/** @typedef {{name: string, region: string, url: string}} Relay */
/** @typedef {{source?: number, layer: Layer}} Tile */
/** @typedef {{stage?: Tile, tiles: Tile[]}} View */
/** @typedef {{mid: string, kind: SentKind, source?: number, layers?: number, since?: number, waited?: boolean}} Publication */
/** @typedef {{source: number, origin: number, playing?: boolean}} Mark */
/** @typedef {{participant: string, name?: string}} Hand */
/** @typedef {{id: number, participant: string, name?: string, spotlit?: boolean, off_air?: boolean, language?: string}} Seat A session that is on stage, whether or not it sends. */

/**
 * How a meeting is presented. All of it is untrusted text.
 * @typedef {object} EventDetails
 * @property {string} [title]
 * @property {string} [starts] A date and time, as in RFC 3339.
 * @property {string} [message] For while the audience waits.
 * @property {string} [logo] A picture's URL.
 * @property {string} [slide] Another, for while the audience waits.
 * @property {string} [language] That of the captions and the page, for somebody whose browser asks for none that there is.
 * @property {boolean} [open] The meeting begins live, and not backstage.
 * @property {boolean} [record] Going live starts a recording.
 * @property {boolean} [publish] Each recording begins as published. Otherwise it is for hosts alone once its meeting has ended.
 */

/**
 * What a host has put on air. The audience neither gets nor hears of anything else.
 * @typedef {object} Scene
 * @property {"speaker" | "panel" | "screen" | "clip"} layout
 * @property {string[]} [people] The participants whose cameras and microphones are on air: up to 12 for a speaker, and else 4.
 * @property {string} [from] The participant who sends the screen or the clip.
 */

/**
 * @typedef {object} Recording
 * @property {string} id
 * @property {number} [copies] For a host, on how many disks it is being written: 0, 1, or 2 for two or more.
 */

/**
 * A row of the hosts' list.
 * @typedef {object} Person
 * @property {string} participant
 * @property {string} [name] Untrusted text.
 * @property {boolean} [present]
 * @property {Role} [role] Of somebody who is not present, only if a host has set it.
 * @property {boolean} [raised]
 * @property {Kind[]} [muted]
 * @property {boolean} [removed]
 * @property {boolean} [invited_to_speak] Their token is a speaker's, and a host has sent them back.
 * @property {boolean} [spotlit] The pin is on their camera, whether that is on or off.
 * @property {boolean} [unconfirmed] Some relay may not have a ruling on them yet.
 * @property {Hold[]} [holds] What of the above is only a hold: it is not decided yet, and is in force on the relays in reach.
 */

/** @typedef {{type: "mute" | "remove" | "set_role", kind?: Kind}} Hold The request that a hold stands in for. */

/**
 * A hold that has ended with no ruling in its place, and that no host has lifted.
 * @typedef {object} FailedHold
 * @property {string} participant
 * @property {string} [name] Untrusted text.
 * @property {Hold} hold
 * @property {string} reason `superseded` if somebody else has decided otherwise.
 */

/**
 * Something that can be watched or heard.
 * @typedef {object} Source
 * @property {number} id
 * @property {Kind} kind
 * @property {string} participant The subject of its sender's token.
 * @property {string} [name] Untrusted text.
 * @property {string} codec
 * @property {Layer[]} layers Those that are live.
 * @property {boolean} [screen] It is no microphone, but the sound of its sender's screen.
 * @property {string} [language] It is an interpreter's microphone, which has no place in the picture.
 * @property {number} [rotation] In degrees clockwise. Pictures on canvases have been turned already.
 * @property {number} [since] When it began to be sent, in milliseconds since 1970.
 */

/**
 * Why a source is not sent as asked.
 * @typedef {object} Status
 * @property {string} reason
 * @property {Layer} [layer] What is sent instead, if anything.
 * @property {boolean} [thinned] It is sent at a lower frame rate.
 */

/**
 * A message from a relay. Its type says which fields it has.
 * @typedef {object} Message
 * @property {string} type
 * @property {number} [id]
 * @property {string} [reason]
 * @property {string} [detail]
 * @property {Relay} [relay]
 * @property {Relay[]} [relays]
 * @property {string[]} [more]
 * @property {boolean} [starting]
 * @property {boolean} [apart]
 * @property {boolean} [shut]
 * @property {string} [prefer]
 * @property {boolean} [office]
 * @property {boolean} [thinned]
 * @property {string} [mid]
 * @property {string} [rid]
 * @property {Record<string, number>} [shares]
 * @property {{relays: number, regions: number}} [company]
 * @property {string} [sdp]
 * @property {string} [deflated]
 * @property {boolean} [deflates]
 * @property {string} [resume]
 * @property {number} [wait_ms]
 * @property {Publication[]} [publish]
 * @property {Source[]} [sources]
 * @property {number[]} [gone]
 * @property {Record<number, number>} [gone_in]
 * @property {boolean} [again]
 * @property {boolean} [full]
 * @property {Mark[]} [marks]
 * @property {number} [source]
 * @property {Layer} [layer]
 * @property {number} [count]
 * @property {boolean} [pinned]
 * @property {number} [version]
 * @property {boolean} [applied]
 * @property {boolean} [later]
 * @property {boolean} [held]
 * @property {boolean} [lifted]
 * @property {Hold} [hold]
 * @property {string} [name]
 * @property {boolean} [spent]
 * @property {import("./activity.js").Notice} [activity]
 * @property {import("./activity.js").Item} [item]
 * @property {number} [claim]
 * @property {{sent: number, received: number, largest?: number}} [packets]
 * @property {boolean} [heartbeats]
 * @property {string} [participant]
 * @property {Role} [role]
 * @property {Kind[]} [muted]
 * @property {number} [backstage]
 * @property {boolean} [has_backstage]
 * @property {boolean} [over]
 * @property {boolean} [keeps_links]
 * @property {boolean} [off_air]
 * @property {Recording} [recording]
 * @property {EventDetails} [event]
 * @property {Scene} [scene]
 * @property {Seat[]} [seats]
 * @property {number[]} [vacated]
 * @property {Hand[]} [hands]
 * @property {Person[]} [people]
 * @property {string[]} [unreached]
 * @property {boolean} [has_screen_sound]
 * @property {boolean} [has_ice_servers]
 * @property {RTCIceServer[]} [ice_servers]
 * @property {boolean} [has_languages]
 * @property {boolean} [has_https]
 * @property {boolean} [has_turn]
 * @property {RTCIceServer} [turn]
 */

/** Where a relay serves the WebSocket. */
export const signalPath = "/v1/signal";

/** Why a request failed or a meeting ended. */
export class MeetingError extends Error {
  /** Nothing was done, and the relay will judge the request once it is in touch and has caught up. */
  later = false;
  /** A host's action is in force as a hold. Its relay retries it. */
  held = false;
  /** It has lifted a hold. */
  lifted = false;
  /** That which a hold is retried on. @type {number | undefined} */
  version;

  /**
   * @param {string} reason One of the protocol's reasons, or `unreachable`, `media_blocked`, `needs_webrtc`, `watch_only`, `disconnected`, `unconfirmed` or `left`.
   * @param {string} [detail]
   * @param {boolean} [applied] A host's action is in force all the same, though it is not saved yet.
   * @param {{id: string, at: number}} [item] The post that was refused.
   */
  constructor(reason, detail, applied = false, item = undefined) {
    super(detail ? `${reason}: ${detail}` : reason);
    this.name = "MeetingError";
    this.reason = reason;
    this.detail = detail ?? "";
    this.applied = applied;
    this.item = item;
  }
}

/** @param {Message} message */
export function refusalOf({ reason = "bad_request", detail, applied, item, later = false, held = false, lifted = false, version }) {
  return Object.assign(new MeetingError(reason, detail, applied, item), { later, held, lifted, version });
}

/** @param {unknown} error */
export const reasonOf = (error) => (error instanceof MeetingError ? error.reason : "");

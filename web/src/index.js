export { checkToken } from "./check.js";
export { endSession } from "./ending.js";
export { Meeting } from "./meeting.js";
export { MeetingError } from "./protocol.js";
export { isMain, shotsOf } from "./shots.js";
export { missingFeature } from "./support.js";
export { readToken } from "./tokens.js";

/** @typedef {import("./activity.js").Item} Item */
/** @typedef {import("./activity.js").Reaction} Reaction */
/** @typedef {import("./activity.js").Rules} Rules */
/** @typedef {import("./meeting.js").Options} Options */
/** @typedef {import("./meeting.js").State} State */
/** @typedef {import("./pictures.js").Wish} Wish */
/** @typedef {import("./protocol.js").EventDetails} EventDetails */
/** @typedef {import("./protocol.js").Recording} Recording */
/** @typedef {import("./protocol.js").Hand} Hand */
/** @typedef {import("./protocol.js").Hold} Hold */
/** @typedef {import("./protocol.js").FailedHold} FailedHold */
/** @typedef {import("./protocol.js").Kind} Kind */
/** @typedef {import("./protocol.js").Layer} Layer */
/** @typedef {import("./protocol.js").Person} Person */
/** @typedef {import("./protocol.js").Relay} Relay */
/** @typedef {import("./protocol.js").Role} Role */
/** @typedef {import("./protocol.js").Scene} Scene */
/** @typedef {import("./shots.js").Shot} Shot */
/** @typedef {import("./protocol.js").Seat} Seat */
/** @typedef {import("./protocol.js").SentKind} SentKind */
/** @typedef {import("./protocol.js").Source} Source */
/** @typedef {import("./protocol.js").Status} Status */
/** @typedef {import("./slot.js").Frame} Frame */
/** @typedef {import("./tokens.js").Claims} Claims */

import { MeetingError } from "./protocol.js";

/** @import { Role } from "./protocol.js" */
/** @typedef {{meeting: string, participant: string, name: string, role: Role, captioner?: true, language?: string, expires: number}} Claims An interpreter is a speaker with a language. */

/** A token is renewed when this share of its remaining life has passed. */
const renewAt = 0.75;
/** The least wait between renewals, in milliseconds, and the most. The upper bound also covers a wrong clock. */
const leastWait = 2000;
const mostWait = 3_600_000;

/**
 * Reads what a token says. Only a relay can tell whether it is genuine.
 * @param {string} token
 * @returns {Claims} Times are in milliseconds since 1970.
 */
export function readToken(token) {
  const claims = claimsOf(token);
  /** @param {string} name */
  const only = (name) => {
    const [text, ...more] = texts(claims[name]);
    if (text && more.length === 0) return text;
    throw new MeetingError("bad_token", `the token's ${name} claim ${text ? "has several values" : "is missing"}`);
  };
  const [meeting, participant, expires] = [only("meeting"), only("sub"), 1000 * Number(only("exp"))];
  if (Number.isNaN(expires)) throw new MeetingError("bad_token", "the token's exp claim is not a number");
  const listed = ["host", "speaker", "interpreter", "guest"].find((role) => texts(claims.role).includes(role));
  const captioner = claims.meeting_captions === true || texts(claims.role).includes("captioner");
  const stated = (typeof claims.role === "string" && claims.role !== "captioner" && claims.role) || listed || "audience";
  const role = /** @type {Role} */ (stated === "interpreter" ? "speaker" : stated);
  const language = stated === "interpreter" && only("meeting_language");
  return { meeting, participant, name: texts(claims.name)[0] ?? "", role, ...(captioner && { captioner }), ...(language && { language }), expires };
}

/** The detail of the error for a text that is no whole token. */
export const malformed = "the token is malformed";

/**
 * @param {string} token
 * @returns {Record<string, unknown>}
 */
export function claimsOf(token) {
  try {
    const bytes = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const claims = JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (c) => c.charCodeAt(0))), keepDigits);
    if (claims instanceof Object) return claims;
  } catch {
    // Reported below, without quoting the token.
  }
  throw new MeetingError("bad_token", malformed);
}

/** A numeric id can be too long for a Number. @type {(key: string, value: unknown, context?: {source?: string}) => unknown} */
const keepDigits = (_, value, context) => (typeof value === "number" ? (context?.source ?? String(value)) : value);

/** Identity providers give a claim as a text, a number or a list. Relays read it the same way. @param {unknown} claim */
const texts = (claim) => /** @type {string[]} */ ([claim].flat().filter((item) => typeof item === "string" && item !== ""));

/** Keeps a valid token at hand, so that a failover never waits for the application's server. */
export class Tokens {
  current = "";
  /** Called with each token that replaces another. @type {(token: string) => void} */
  onrenew = () => {};
  #source;
  #timer = 0;
  #stopped = false;

  /** @param {string | (() => string | Promise<string>)} source */
  constructor(source) {
    if (!source) throw new TypeError("give a token, or a function that fetches one");
    this.#source = source;
  }

  /** Fetches a token, and reports whether it is a new one. */
  async renew() {
    const before = this.current;
    const token = typeof this.#source === "string" ? this.#source : await this.#source();
    const { expires } = readToken(token);
    this.current = token;
    this.#plan(renewAt * (expires - Date.now()));
    if (before && token !== before) this.onrenew(token);
    return token !== before;
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }

  /** @param {number} wait */
  #plan(wait) {
    clearTimeout(this.#timer);
    if (this.#stopped || typeof this.#source === "string") return;
    wait = Math.min(Math.max(wait, leastWait), mostWait);
    // After a failure the old token stays: a session can resume with it even when it has expired.
    this.#timer = setTimeout(() => this.renew().catch(() => this.#plan(Math.min(2 * wait, 30 * leastWait))), wait);
  }
}

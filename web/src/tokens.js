import { MeetingError } from "./protocol.js";

/** @import { Role } from "./protocol.js" */
/** @typedef {{meeting: string, participant: string, name: string, role: Role, expires: number}} Claims */

/** A token is renewed when this share of its remaining life has passed. */
const renewAt = 0.75;
/** The least wait between renewals, in milliseconds, and the most. The upper bound also covers a wrong clock. */
const leastWait = 2000;
const mostWait = 3_600_000;

/**
 * Reads what a token says. Only a relay can tell whether it is genuine.
 * @param {string} token
 * @returns {Claims} `expires` is in milliseconds since 1970.
 */
export function readToken(token) {
  try {
    const bytes = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const claims = JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (c) => c.charCodeAt(0))));
    const { meeting, sub, exp } = claims;
    const [name, role] = [claims.name ?? "", (claims.role ?? "") === "" ? "audience" : claims.role]; // as a relay reads them
    if ([meeting, sub, name, role].every((text) => typeof text === "string") && typeof exp === "number") {
      return { meeting, participant: sub, name, role: /** @type {Role} */ (role), expires: 1000 * exp };
    }
  } catch {
    // Reported below, without quoting the token.
  }
  throw new MeetingError("bad_token", "the token is malformed");
}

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

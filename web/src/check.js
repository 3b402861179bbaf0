import { Line } from "./line.js";
import { MeetingError } from "./protocol.js";
import { signalURL } from "./relays.js";
import { readToken } from "./tokens.js";

/** @import { Kind, Role } from "./protocol.js" */

/** Covers the hello and one more round trip, in milliseconds. */
const checkTimeout = 5000;

/**
 * Asks a relay what a token is good for, without joining. It rejects as a join would: with `bad_token`,
 * `removed` or `meeting_ended`, or with another reason if that relay cannot tell.
 * @param {string} relay An address, as a `Meeting` takes.
 * @param {string} token
 * @returns {Promise<{role: Role, muted: Kind[]}>}
 */
export async function checkToken(relay, token) {
  const claims = readToken(token);
  const line = new Line(signalURL(relay));
  const timer = setTimeout(() => line.close(new MeetingError("unreachable", "the relay did not answer")), checkTimeout);
  try {
    await line.hello.promise;
    const { role = claims.role, muted = [] } = await line.request({ type: "ice_servers", token });
    return { role, muted };
  } finally {
    clearTimeout(timer);
    line.close();
  }
}

import { MeetingError } from "./protocol.js";
import { Relays } from "./relays.js";
import { Search } from "./search.js";
import { readToken } from "./tokens.js";

/** @import { EventDetails, Kind, Recording, Role } from "./protocol.js" */

/** Covers a relay's limit on a reply, in milliseconds. */
const checkTimeout = 3000;

/**
 * Asks a relay what a token is good for, without joining. It rejects as a join would: with `bad_token`,
 * `removed` or `meeting_ended`, or with another reason if that relay cannot tell.
 * @param {string | string[]} relays One address or several, as a `Meeting` takes. The first to say hello is asked.
 * @param {string} token
 * @returns {Promise<{role: Role, muted: Kind[], backstage?: number, event?: EventDetails, recording?: Recording, over?: boolean, relays: string[]}>} `relays` has that relay and those that it names, for a `Meeting`.
 */
export async function checkToken(relays, token) {
  const claims = readToken(token);
  const { line, hello } = await new Search(new Relays([relays].flat())).first(new AbortController().signal);
  const timer = setTimeout(() => line.close(new MeetingError("unreachable", "the relay did not answer")), checkTimeout);
  try {
    const { role = claims.role, muted = [], backstage, event, recording, over } = await line.request({ type: "ice_servers", token });
    return { role, muted, backstage, event, recording, over, relays: [line.url, ...(hello.relays ?? []).map(({ url }) => url)] };
  } finally {
    clearTimeout(timer);
    line.close();
  }
}

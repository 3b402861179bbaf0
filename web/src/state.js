/**
 * Where a client stands between relays. The Go client has the same, in internal/clientcore/state.go,
 * and both replay protocol/testdata/failover.json. It looks for another relay in every state but joining, settled and ended.
 *
 * - placing: a first join looks for its relay
 * - joining: a join is under way
 * - settled: the home serves, and is left only on advice
 * - doubted: the home is silent, or cut off on one path, which may pass
 * - draining: the home will stop, and plays on until the next takes over
 * - stranded: the home is cut off from the cluster, and is left only for a better place
 * - moving: the home serves, and is to be left for any other reason
 * @typedef {"placing" | "joining" | "settled" | "doubted" | "draining" | "stranded" | "moving" | "homeless" | "ended"} State
 */

/**
 * What a move calls for.
 * @param {{reason?: string}} move
 * @returns {State}
 */
export const stateAfter = ({ reason }) => (reason === "draining" || reason === "stranded" ? reason : "moving");

/** Whether the client has lost its relay, or has to leave it. @param {State} state */
export const isDisplaced = (state) => ["homeless", "draining", "stranded", "moving"].includes(state);

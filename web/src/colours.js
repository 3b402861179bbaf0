// The colour space of VP8, from the RTP header extension of that name.

/** WebCodecs' names for the numbers of H.273. @type {Record<number, any>[]} */
const [primaries, transfers, matrices] = [
  { 1: "bt709", 5: "bt470bg", 6: "smpte170m" },
  { 1: "bt709", 6: "smpte170m", 13: "iec61966-2-1" },
  { 0: "rgb", 1: "bt709", 5: "bt470bg", 6: "smpte170m" },
];

/** What the bitstream of VP8 cannot say. Without the extension it is as RFC 6386 has it. @param {DataView} [said] @returns {VideoColorSpaceInit} */
export function colourSpaceOf(said) {
  const name = (/** @type {Record<number, any> | undefined} */ names, /** @type {number} */ at) => (said && names?.[said.getUint8(at)]) ?? "smpte170m";
  return { primaries: name(primaries, 0), transfer: name(transfers, 1), matrix: name(matrices, 2), fullRange: ((said?.getUint8(3) ?? 0) >> 4) === 2 };
}

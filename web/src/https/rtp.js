// The packets of a binary message, as "Media over HTTPS" in docs/protocol.md has them.

/**
 * @typedef {object} Packet
 * @property {number} ssrc
 * @property {number} source
 * @property {number} payloadType
 * @property {number} timestamp
 * @property {boolean} marker
 * @property {Map<number, DataView>} extensions
 * @property {Uint8Array} payload
 */

/** The first byte of a packet that is not RTP or RTCP. */
export const [check, endOfMessage, askForReport, report] = [0, 1, 2, 3];
export const [firstVideoSSRC, firstAudioSSRC] = [1, 1001];
export const [levelId, copyId, colourId, dateId] = [5, 7, 8, 9];

/** @param {ArrayBuffer} message */
export function* packetsOf(message) {
  const view = new DataView(message);
  for (let at = 0; at < message.byteLength; at += 2 + view.getUint16(at)) yield new DataView(message, at + 2, view.getUint16(at));
}

/** A message of one packet. @param {number[]} bytes */
export const messageOf = (bytes) => Uint8Array.from([...bigEndian(bytes.length, 2), ...bytes]);

/** @type {(value: number, size?: number) => number[]} */
export const bigEndian = (value, size = 4) => [24, 16, 8, 0].slice(-size).map((shift) => (value >>> shift) & 0xff);

/** A request for a keyframe (RFC 4585, 6.3.1). @param {number} ssrc */
export const pictureLoss = (ssrc) => [0x81, 206, 0, 2, ...bigEndian(0), ...bigEndian(ssrc)];

/**
 * Reads RTP (RFC 3550, RFC 8285). A relay's has one CSRC, and only extensions of the one-byte form.
 * @param {DataView} view
 * @returns {Packet | undefined} None for RTCP.
 */
export function readRTP(view) {
  const [first, second] = [view.getUint8(0), view.getUint8(1)];
  if (second >= 192 && second < 224) return undefined;
  const start = first & 0x10 ? 20 + 4 * view.getUint16(18) : 16;
  const extensions = new Map();
  for (let at = 20; at < start; at++) {
    const [id, size] = [view.getUint8(at) >> 4, (view.getUint8(at) & 0xf) + 1];
    if (id === 0) continue; // padding
    extensions.set(id, new DataView(view.buffer, view.byteOffset + at + 1, size));
    at += size;
  }
  const end = view.byteLength - (first & 0x20 ? view.getUint8(view.byteLength - 1) : 0);
  const payload = new Uint8Array(view.buffer, view.byteOffset + start, end - start);
  return { ssrc: view.getUint32(8), source: view.getUint32(12), payloadType: second & 0x7f, timestamp: view.getUint32(4), marker: second > 0x7f, extensions, payload };
}

/** @typedef {RTCRtpEncodingParameters & {codec?: RTCRtpCodec}} Encoding */

/** The least share of lost packets that is worth sending sound twice. */
const leastLoss = 0.002;

/**
 * Has each packet of a microphone carry the one before it too, from when its relay reports loss. Firefox cannot.
 * @param {RTCRtpSender} sender
 */
export async function doubleLossySound(sender) {
  const isRedundant = (/** @type {RTCRtpCodec | undefined} */ codec) => codec?.mimeType === "audio/red";
  /** @type {Encoding[]} */
  const [present] = sender.getParameters().encodings;
  if (!sender.track || isRedundant(present?.codec)) return;
  const stats = [...(await sender.getStats()).values()];
  const lost = stats.find(({ type }) => type === "remote-inbound-rtp")?.packetsLost ?? 0;
  const sent = stats.find(({ type }) => type === "outbound-rtp")?.packetsSent ?? 0;
  const parameters = sender.getParameters();
  const codec = parameters.codecs.find(isRedundant);
  if (!codec || lost <= sent * leastLoss) return;
  for (const encoding of parameters.encodings) Object.assign(encoding, { codec });
  await sender.setParameters(parameters);
}

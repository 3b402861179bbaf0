// Watches a meeting through the client library, and tells the lab when each frame arrived and was shown.

import { Meeting } from "/src/index.js";

const { relays, token, tiles, layer, shaped } = await (await fetch(`ticket${location.search}`)).json();
const meeting = new Meeting({ transport: "webrtc", relays, token });
const log = { arrived: [], shown: [] };

// A frame's tag is in its encoded bytes, which only a transform sees: whole, and before the jitter buffer.
const tags = new Worker("tags.js");
tags.onmessage = ({ data }) => log.arrived.push({ ...data, relay: meeting.relay.name });
window.RTCPeerConnection = class extends RTCPeerConnection {
  addTransceiver(kind, options) {
    const transceiver = super.addTransceiver(kind, options);
    if (kind === "video") transceiver.receiver.transform = new RTCRtpScriptTransform(tags);
    return transceiver;
  }

  // Behind a last mile, the relay's only candidate is a port of the lab's.
  async setRemoteDescription({ type, sdp }) {
    if (shaped) {
      const [candidate, address, port] = sdp.match(/^a=candidate:\S+ 1 udp \d+ (\S+) (\d+) .*\r\n/m);
      const relay = encodeURIComponent(`${address.includes(":") ? `[${address}]` : address}:${port}`);
      const standIn = await (await fetch(`line${location.search}&relay=${relay}`, { method: "POST" })).text();
      sdp = sdp.replace(/^a=candidate:.*\r\n/gm, (line) => (line === candidate ? line.replace(` ${port} typ`, ` ${standIn} typ`) : ""));
    }
    return super.setRemoteDescription({ type, sdp });
  }
};
meeting.on("frame", ({ source, rtpTimestamp }) => log.shown.push({ source, rtpTimestamp, at: performance.timeOrigin + performance.now() }));

const canvas = () => document.body.appendChild(document.createElement("canvas"));
const canvases = new Map(tiles.map((participant) => [participant, canvas()]));
meeting.show(canvas(), { layer });
meeting.on("change", () => {
  for (const { id, kind, participant } of meeting.sources.values()) {
    if (kind === "camera" && canvases.has(participant)) meeting.show(canvases.get(participant), { source: id, layer: "low" });
  }
});

await meeting.join();
for (;;) {
  await fetch(`log${location.search}`, { method: "POST", body: JSON.stringify({ arrived: log.arrived.splice(0), shown: log.shown.splice(0) }) });
  await new Promise((resolve) => setTimeout(resolve, 250));
}

// mediasoup is a library, with no server of its own. This passes the bench's requests to it, one line of JSON each.
// Its arguments are the folder of the mediasoup package, and how many workers to start.

const [folder, count] = process.argv.slice(1);
const { createWorker } = require(folder);

const routers = [];
const producers = [];
/** By the id of a transport. */
const transports = new Map();
const consumers = new Map();

/** Far above what a viewer gets. Left free, its estimate takes layers away on loopback, and probes cost CPU. */
const bitrate = 10e6;

async function openTransport(router) {
  const listenInfos = [{ protocol: "udp", ip: "127.0.0.1", portRange: { min: 22000, max: 32000 } }];
  const transport = await router.createWebRtcTransport({ listenInfos, initialAvailableOutgoingBitrate: bitrate });
  transports.set(transport.id, transport);
  const { id, iceParameters, iceCandidates, dtlsParameters } = transport;
  const fingerprint = dtlsParameters.fingerprints.find(({ algorithm }) => algorithm === "sha-256").value;
  return { id, ufrag: iceParameters.usernameFragment, password: iceParameters.password, port: iceCandidates[0].port, fingerprint };
}

const methods = {
  async start() {
    const workers = await Promise.all(Array.from({ length: count }, () => createWorker()));
    for (const worker of workers) routers.push(await worker.createRouter({ mediaCodecs: [{ kind: "video", mimeType: "video/VP8", clockRate: 90000 }] }));
    return { pids: workers.map(({ pid }) => pid) };
  },

  async produce({ rtpParameters }) {
    const [home, ...others] = routers;
    const transport = await openTransport(home);
    const producer = await transports.get(transport.id).produce({ kind: "video", rtpParameters });
    producers.push(producer);
    for (const router of others) await home.pipeToRouter({ producerId: producer.id, router, listenInfo: { protocol: "udp", ip: "127.0.0.1" } });
    return { transport };
  },

  async consume() {
    const router = routers[consumers.size % routers.length];
    const described = await openTransport(router);
    const transport = transports.get(described.id);
    const all = await Promise.all(producers.map(({ id }) => transport.consume({ producerId: id, rtpCapabilities: router.rtpCapabilities, paused: true })));
    consumers.set(transport.id, all);
    await transport.setMinOutgoingBitrate(bitrate);
    await transport.setMaxOutgoingBitrate(bitrate);
    // A first keyframe must not come before the viewer has the keys.
    transport.on("dtlsstatechange", (state) => state === "connected" && setTimeout(() => all.forEach((consumer) => consumer.resume()), 100));
    return { transport: described, streams: all.map(({ rtpParameters }) => rtpParameters) };
  },

  connect: ({ transport, fingerprint }) =>
    transports.get(transport).connect({ dtlsParameters: { role: "client", fingerprints: [{ algorithm: "sha-256", value: fingerprint }] } }),

  async prefer({ transport, layers }) {
    for (const [camera, spatialLayer] of Object.entries(layers)) void consumers.get(transport)[camera].setPreferredLayers({ spatialLayer });
  },
};

// A failure ends the process, and with it the run. The workers end when it does.
require("node:readline").createInterface({ input: process.stdin }).on("close", () => process.exit()).on("line", async (line) => {
  const { method, replies, ...request } = JSON.parse(line);
  const reply = await methods[method](request);
  if (replies) console.log(JSON.stringify(reply ?? {}));
});

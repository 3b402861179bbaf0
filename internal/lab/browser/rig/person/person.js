// One person, made of the library alone. Each camera films its owner's colour, which is also their
// name, so the pixels of a canvas tell whose video was really decoded.

import { Meeting } from "/src/index.js";

// Mixed colours, which come out wrong if the decoder assumes another colour space. Pure ones would clip.
const colours = { red: [200, 60, 40], green: [30, 200, 30], white: [225, 225, 225] };
const tolerance = 20; // a coarse keyframe is off by up to 13
const canvases = new Map();

function colourOf(canvas) {
  const pixel = canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data;
  return Object.keys(colours).find((name) => colours[name].every((value, i) => Math.abs(value - pixel[i]) <= tolerance)) ?? `rgba(${pixel})`;
}

function film(colour, width, interval, busy = false) {
  const canvas = Object.assign(document.createElement("canvas"), { width, height: (width * 9) / 16 });
  const context = canvas.getContext("2d");
  const paint = () => {
    context.fillStyle = `rgb(${colours[colour]})`;
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = "black";
    for (let i = 0; busy && i < 300; i++) context.fillRect(Math.random() * width, Math.random() * width * 0.2, 5, 5);
    context.font = `${width / 12}px sans-serif`;
    context.fillText(Math.round(performance.now()), 10, width / 10);
  };
  const [track] = canvas.captureStream().getTracks();
  paint();
  setInterval(paint, interval);
  return track;
}

// The tests reach under the library only to play the browser's part: its encoder stops a layer, say.
const connections = [];
window.RTCPeerConnection = class extends RTCPeerConnection {
  constructor(...args) {
    super(...args);
    connections.push(this);
  }

  // Behind a line, the relay's candidates give way to its port.
  setRemoteDescription({ type, sdp }) {
    if (window.linePort) sdp = sdp.replace(/^a=candidate:\S+ 1 tcp.*\r\n/gm, "").replace(/ \d+ typ host/g, ` ${window.linePort} typ host`);
    return super.setRemoteDescription({ type, sdp });
  }
};

Object.assign(window, {
  Meeting,
  film,
  connection: () => connections.at(-1),
  states: [],
  wrongPictures: [],
  /** The times at which each participant's frames were shown. */
  shownAt: {},

  async join(options) {
    const meeting = (window.meeting = new Meeting({ transport: "webrtc", ...options })); // HTTPS would hide a fault of that
    meeting.on("change", () => window.states.at(-1) === meeting.state || window.states.push(meeting.state));
    meeting.on("ended", (cause) => (window.ended = cause.reason ?? String(cause)));
    meeting.on("frame", ({ source }) => {
      const { participant, kind } = meeting.sources.get(source) ?? {};
      (window.shownAt[participant] ??= []).push(Date.now());
      for (const entry of canvases.values()) {
        if (meeting.showing(entry.canvas) !== source) continue;
        const colour = colourOf(entry.canvas);
        entry.run = colour === entry.colour && entry.canvas.width === entry.width ? entry.run + 1 : 1;
        Object.assign(entry, { colour, width: entry.canvas.width });
        if (kind && colour !== (kind === "screen" ? "white" : participant)) window.wrongPictures.push(`${colour} as ${participant}, ${entry.width} wide`);
      }
    });
    await meeting.join();
  },

  startCamera: (width = 960) => window.meeting.publish("camera", film(window.meeting.me.participant, width, 100)),
  /** One layer, with so much movement that it fills its rate. */
  startBusyCamera: () => window.meeting.publish("camera", film(window.meeting.me.participant, 320, 33, true)),
  startScreen: (interval) => window.meeting.publish("screen", film("white", 1280, interval)),

  /** A microphone that hums, or is silent. */
  async startMicrophone(hums) {
    if (navigator.userAgent.includes("Firefox")) {
      // With no sound card it runs no AudioContext, but its fake microphone hums.
      const [track] = (await navigator.mediaDevices.getUserMedia({ audio: { noiseSuppression: false, echoCancellation: false } })).getTracks();
      return window.meeting.publish("microphone", Object.assign(track, { enabled: hums }));
    }
    const context = new AudioContext();
    const destination = context.createMediaStreamDestination();
    const hum = new OscillatorNode(context);
    hum.connect(new GainNode(context, { gain: hums ? 0.5 : 0 })).connect(destination);
    hum.start();
    await window.meeting.publish("microphone", destination.stream.getTracks()[0]);
  },

  /** The energy of all that has been decoded and played. */
  heard: async () => (await window.stats("inbound-rtp", "audio")).reduce((sum, { totalAudioEnergy = 0 }) => sum + totalAudioEnergy, 0),
  speaking: () => window.meeting.speaking().map(({ participant }) => participant).sort().join(),

  sourceOf: (participant, kind = "camera") => [...window.meeting.sources.values()].find((s) => s.participant === participant && s.kind === kind),

  /** Shows a source, or the speaker, on the canvas of this name. */
  watch(name, width, source) {
    if (!canvases.has(name)) canvases.set(name, { canvas: document.body.appendChild(document.createElement("canvas")), run: 0 });
    const { canvas } = canvases.get(name);
    canvas.style.cssText = `width: ${width}px; height: ${(width * 9) / 16}px`;
    window.meeting.show(canvas, { source: source?.id });
  },

  /** Starts counting frames afresh. */
  forget: () => canvases.forEach((entry) => (entry.run = 0)),

  /** Whether a canvas has had so many frames in a row of one colour and width. */
  plays(name, colour, width, frames = 5) {
    const entry = canvases.get(name);
    return entry.colour === colour && entry.run >= frames && (!width || entry.width === width);
  },

  /** The longest wait for a frame of a participant since an instant, in milliseconds. */
  longestGap(participant, since) {
    const times = [since, ...window.shownAt[participant].filter((time) => time > since)];
    return Math.max(...times.slice(1).map((time, i) => time - times[i]));
  },

  async stats(type, kind) {
    const all = (await window.meeting.stats()) ?? new Map();
    return [...all.values()].filter((s) => s.type === type && s.kind === kind).map((s) => ({ ...s, codec: all.get(s.codecId)?.mimeType }));
  },

  /** Changes the camera's encoder. A busy machine may then lower its frame rate, but not the widths that tell layers apart. */
  async tune(change = () => {}, tries = 5) {
    const sender = connections.at(-1).getSenders().find(({ track }) => track === window.meeting.published("camera"));
    sender.getStats = async () => new Map(); // or the library would hear of that, and give the top layer up
    const parameters = sender.getParameters();
    change(parameters.encodings);
    try {
      await sender.setParameters({ ...parameters, degradationPreference: "maintain-resolution" });
    } catch (error) {
      // The library sets them too, for a keyframe, and a browser refuses the later of two changes that overlap.
      if (tries <= 1 || !["InvalidStateError", "InvalidModificationError"].includes(error.name)) throw error;
      await window.tune(change, tries - 1);
    }
  },

  async describe() {
    const { meeting, states, ended, stats } = window;
    const pick = ({ rid, framesEncoded, packetsSent, packetsReceived, framesDecoded, frameWidth, pliCount, targetBitrate }) =>
      ({ rid, framesEncoded, packetsSent, packetsReceived, framesDecoded, frameWidth, pliCount, targetBitrate });
    return JSON.stringify({
      states, ended, relay: meeting.relay?.name, floor: meeting.floor?.participant, hidden: document.hidden,
      sources: [...meeting.sources.values()].map((source) => ({ ...source, status: meeting.status(source.id) })),
      canvases: [...canvases], video: [...(await stats("inbound-rtp", "video")), ...(await stats("outbound-rtp", "video"))].map(pick),
    });
  },
});

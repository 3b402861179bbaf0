// Measures lip sync on the meeting page from outside the library. A speaker's camera turns white and its
// microphone's pitch rises at one instant, and back again. A viewer notes when each change is played.

const [lowPitch, highPitch, beat] = [500, 2000, 700];

/** Replaces the devices. Encoded media of the kind that is `late` leaves so many milliseconds later, as from a slow encoder. */
window.perform = (late, by) => {
  // A speaker neither watches nor is drawn, so that five pages fit two cores.
  Object.defineProperty(document, "hidden", { value: true });
  window.stopDrawing = () => void (document.body.hidden = true);
  const canvas = Object.assign(document.createElement("canvas"), { width: 480, height: 270 });
  const sound = new AudioContext();
  const [tone, volume, output] = [new OscillatorNode(sound), new GainNode(sound, { gain: 0 }), sound.createMediaStreamDestination()];
  tone.connect(volume).connect(output);
  tone.start();
  window.speak = (on) => void (volume.gain.value = on ? 0.4 : 0);
  setInterval(() => {
    const high = Date.now() % (2 * beat) < beat;
    tone.frequency.value = high ? highPitch : lowPitch;
    Object.assign(canvas.getContext("2d"), { fillStyle: high ? "white" : "black" }).fillRect(0, 0, canvas.width, canvas.height);
  }, 50);
  navigator.mediaDevices.getUserMedia = async ({ video }) => (video ? canvas.captureStream() : output.stream.clone());

  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
    const transceiver = addTransceiver.call(this, kind, options);
    if (kind === late && options.direction === "sendonly") {
      const { readable, writable } = transceiver.sender.createEncodedStreams();
      const writer = writable.getWriter();
      readable.pipeTo(new WritableStream({ write: (frame) => void setTimeout(() => writer.write(frame).catch(() => {}), by) })).catch(() => {});
    }
    return transceiver;
  };
};

/** Fills window.changes with each change that is played: {at, kind, high, speaker}. */
window.observe = () => {
  window.changes = [];
  const last = {};
  const note = (kind, high, at) => {
    const speaker = document.querySelector("#stage bdi").textContent;
    if (last[kind] === `${speaker} ${!high}`) window.changes.push({ at, kind, high, speaker });
    last[kind] = `${speaker} ${high}`;
  };

  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (...picture) {
    drawImage.apply(this, picture);
    if (this.canvas.closest("#stage")) note("picture", this.getImageData(8, 8, 1, 1).data[0] > 128, performance.now());
  };

  const { play } = HTMLMediaElement.prototype;
  HTMLAudioElement.prototype.play = function () {
    const track = this.srcObject.getTracks()[0];
    const write = (data) => {
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      const crossings = samples.filter((sample, i) => sample > 0 && samples[i - 1] <= 0).length;
      if (Math.max(...samples) > 0.2) note("sound", (crossings * data.sampleRate) / samples.length > (lowPitch + highPitch) / 2, performance.now());
      data.close();
    };
    new MediaStreamTrackProcessor({ track }).readable.pipeTo(new WritableStream({ write })).catch(() => {});
    return play.call(this);
  };
};

/** For each change of the picture since an instant: how long after it the sound changed. */
window.soundLateBy = (speaker, since) =>
  window.changes
    .filter((change) => change.kind === "picture" && change.speaker === speaker && change.at > since)
    .flatMap((picture) => {
      const sound = window.changes.find(({ kind, high, at }) => kind === "sound" && high === picture.high && Math.abs(at - picture.at) < beat * 0.8);
      return sound ? Math.round(sound.at - picture.at) : [];
    });

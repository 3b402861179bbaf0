// Measures lip sync on the meeting page from outside the library. A speaker's camera shows a clock in bars, and its
// microphone's pitch rises with the same clock. With each picture that it draws, a viewer compares the two.

const [lowPitch, hertzPerMs, tick, bars] = [1000, 1, 10, 8];
const nameBars = 2; // after the clock's, so that a picture says whose it is
const period = tick * 2 ** bars;

/** Replaces the devices. Encoded media of the kind that is `late` leaves so many milliseconds later, as from a slow encoder. */
window.perform = (speaker, late, by) => {
  // A speaker neither watches, listens nor is drawn, so that five pages leave room on two cores.
  Object.defineProperty(document, "hidden", { value: true });
  HTMLAudioElement.prototype.play = async function () {
    this.srcObject = null;
  };
  window.stopDrawing = () => void (document.body.hidden = true);
  const canvas = Object.assign(document.createElement("canvas"), { width: 480, height: 270 });
  const sound = new AudioContext();
  const [tone, volume, output] = [new OscillatorNode(sound), new GainNode(sound, { gain: 0 }), sound.createMediaStreamDestination()];
  tone.connect(volume).connect(output);
  tone.start();
  window.speak = (on) => void (volume.gain.value = on ? 0.4 : 0);
  setInterval(() => {
    const clock = Date.now() % period;
    const pen = canvas.getContext("2d");
    tone.frequency.cancelScheduledValues(sound.currentTime).setValueAtTime(lowPitch + clock * hertzPerMs, sound.currentTime);
    tone.frequency.linearRampToValueAtTime(lowPitch + (clock + period) * hertzPerMs, sound.currentTime + period / 1000);
    for (let bar = 0; bar < bars + nameBars; bar++) {
      pen.fillStyle = ((Math.floor(clock / tick) | (speaker << bars)) >> bar) & 1 ? "white" : "black";
      pen.fillRect((bar * canvas.width) / (bars + nameBars), 0, canvas.width / (bars + nameBars), canvas.height);
    }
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

/** Fills window.drawn with {at, speaker, late} for each picture on the stage that is drawn while sound plays. */
window.observe = () => {
  window.drawn = [];
  let heard = [];
  // The pictures are read as they are drawn. Putting them on a screen without a graphics card would take half a core.
  window.stopDrawing = () => void (document.body.style.opacity = 0);

  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (...picture) {
    drawImage.apply(this, picture);
    const at = performance.now();
    if (!this.canvas.closest("#stage") || heard.length < 3 || at - heard.at(-1).at > 3 * tick) return;
    const { data } = this.getImageData(0, 8, this.canvas.width, 1);
    let shown = 0;
    for (let bar = 0; bar < bars + nameBars; bar++) if (data[4 * Math.round(((bar + 0.5) * this.canvas.width) / (bars + nameBars))] > 128) shown |= 1 << bar;
    const clock = (shown % 2 ** bars) * tick + tick / 2;
    const apart = heard.map((sound) => ((clock - (sound.clock + at - sound.at) + 2.5 * period) % period) - period / 2);
    const late = Math.round(apart.sort((a, b) => a - b)[apart.length >> 1]);
    window.drawn.push({ at, speaker: shown >> bars, late });
  };

  const { play } = HTMLMediaElement.prototype;
  HTMLAudioElement.prototype.play = function () {
    const track = this.srcObject.getTracks()[0];
    let origin = Infinity;
    const write = (data) => {
      // Sound is stamped as it plays, and reaches this thread later, the more so on a busy machine. The least delay ties the two clocks.
      origin = Math.min(origin, performance.now() - data.timestamp / 1000);
      const at = origin + data.timestamp / 1000;
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      const { sampleRate } = data;
      data.close();
      if (Math.max(...samples) <= 0.2) return;
      const crossings = [...samples.keys()].filter((i) => samples[i] > 0 && samples[i - 1] <= 0).map((i) => i - samples[i] / (samples[i] - samples[i - 1]));
      const pitch = ((crossings.length - 1) * sampleRate) / (crossings.at(-1) - crossings[0]);
      heard = [...heard.filter((sound) => at - sound.at < 5 * tick), { at, clock: (pitch - lowPitch) / hertzPerMs }];
    };
    new MediaStreamTrackProcessor({ track }).readable.pipeTo(new WritableStream({ write })).catch(() => {});
    return play.call(this);
  };
};

/** For each picture of a speaker since an instant: how far the sound was behind it. */
window.soundLateBy = (speaker, since) => window.drawn.filter((one) => one.speaker === speaker && one.at > since).map(({ late }) => late);

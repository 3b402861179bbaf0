// Runs in each page of a trial: a sender made of the library, or the meeting page.

/** @import { Meeting } from "../../web/src/index.js" */
/** @typedef {{at: number, source?: number, width?: number, number?: number, stage?: boolean}} Frame */

{
  const now = () => performance.timeOrigin + performance.now();
  const sleep = (/** @type {number} */ milliseconds) => new Promise((wake) => setTimeout(wake, milliseconds));
  const load = (/** @type {string} */ path) => import(location.origin + path);
  const bits = [0, 1, 2, 3, 4, 5, 6, 7];
  const slideSize = { width: 1920, height: 1080 };

  /** Reads the cells along a picture's top edge, and closes it. @param {VideoFrame} picture */
  const numberOf = async (picture) => {
    const width = picture.visibleRect?.width ?? 0;
    const rows = new Uint8Array(8 * width);
    await picture.copyTo(rows, { rect: { x: 0, y: 2 * Math.round(width / 160), width, height: 2 } }).finally(() => picture.close());
    return bits.reduce((sum, bit) => sum + Number((rows[Math.round(((bit + 0.5) * width) / 20)] ?? 0) > 128) * 2 ** bit, 0);
  };

  const penOf = (/** @type {HTMLCanvasElement} */ canvas) => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));

  /** Dense text and a chart, the same in every page. @param {number} number */
  const slide = (number) => {
    let seed = 7 + number;
    const random = (/** @type {number} */ below) => (seed = (seed * 48271) % 2147483647) % below;
    const words = "revenue margin harbour freight quarter forecast region customer 2026 Q3 +4.7% $12,480 EMEA backlog tonnage the of and in".split(" ");
    const pen = penOf(Object.assign(document.createElement("canvas"), slideSize));
    /** @type {(colour: string, ...box: [number, number, number, number]) => void} */
    const fill = (colour, ...box) => Object.assign(pen, { fillStyle: colour }).fillRect(...box);
    fill("white", 0, 0, slideSize.width, slideSize.height);
    fill("#1a365d", 0, 60, slideSize.width, 80);
    for (const bit of bits) fill((number >> bit) & 1 ? "white" : "black", 96 * bit, 0, 96, 48);
    for (const bar of bits) fill(bar % 2 ? "#2b6cb0" : "#dd6b20", 1300 + 62 * bar, 950, 44, -200 - random(500));
    Object.assign(pen, { fillStyle: "#202020", font: `${14 + (number % 3)}px sans-serif` });
    for (let y = 180; y < slideSize.height; y += 21) pen.fillText(Array.from({ length: 12 + random(7) }, () => words[random(words.length)]).join(" "), 60, y);
    return pen.canvas;
  };

  /** @param {string} token @param {number} slots @returns {Promise<Meeting>} */
  const newMeeting = async (token, slots = 0) => new (await load("/src/index.js")).Meeting({ relays: [location.origin], token, slots, voices: 0, activity: false });
  const openCamera = async (/** @type {number} */ width) =>
    /** @type {MediaStreamTrack} */ ((await navigator.mediaDevices.getUserMedia({ video: { width, height: (width * 9) / 16 } })).getTracks()[0]);

  class Probe {
    /** Those that the camera gave, or that the page drew. @type {Frame[]} */
    frames = [];
    meeting = /** @type {Meeting} */ ({});
    now = now;
    /** @type {AudioParam | undefined} */
    #volume;
    #screen = penOf(Object.assign(document.createElement("canvas"), slideSize));
    #painting = 0;
    #draws = true;

    /** @param {string} token */
    async idle(token) {
      await (await newMeeting(token, 1)).join();
    }

    /** @param {string} token */
    async film(token) {
      const meeting = await newMeeting(token);
      await meeting.publish("camera", await openCamera(320));
      await meeting.join();
    }

    /** Joins with a camera and a quiet microphone, and returns the camera's id. @param {string} token */
    async present(token) {
      const [meeting, camera, context] = [(this.meeting = await newMeeting(token)), await openCamera(1280), new AudioContext()];
      const [tone, gain, output] = [new OscillatorNode(context), new GainNode(context, { gain: 0.0003 }), context.createMediaStreamDestination()];
      tone.connect(gain).connect(output);
      tone.start();
      this.#volume = gain.gain;
      await meeting.publish("camera", camera);
      await meeting.publish("microphone", output.stream.getTracks()[0] ?? null);
      await meeting.join();
      void this.#noteCaptures(camera.clone());
      for (; ; await sleep(50)) for (const source of meeting.sources.values()) if (source.kind === "camera" && meeting.owns(source)) return source.id;
    }

    takeFloor() {
      void this.meeting.takeFloor();
      return now();
    }

    speak() {
      const volume = /** @type {AudioParam} */ (this.#volume);
      const quiet = volume.value;
      volume.value = 0.2;
      void sleep(2200).then(() => (volume.value = quiet));
      return now();
    }

    /** Joins with a screen of ten frames a second. @param {string} token */
    async share(token) {
      this.turnTo(0);
      this.meeting = await newMeeting(token);
      await this.meeting.publish("screen", this.#screen.canvas.captureStream().getTracks()[0] ?? null);
      await this.meeting.join();
    }

    /** @param {number} number */
    turnTo(number) {
      const picture = slide(number);
      const paint = () => this.#screen.drawImage(picture, 0, 0);
      paint();
      clearInterval(this.#painting);
      this.#painting = setInterval(paint, 100);
      return now();
    }

    /** Adds a counter up over the layers that are sent. @param {string} counter */
    async sent(counter) {
      return (await this.#outbound()).reduce((sum, layer) => sum + layer[counter], 0);
    }

    async layers() {
      return (await this.#outbound()).flatMap(({ rid, frameWidth, framesPerSecond }) => (framesPerSecond ? `${rid} ${frameWidth} px ${framesPerSecond} fps` : [])).sort().join(", ");
    }

    /** Presses the page's Join. */
    async enter() {
      const page = await load("/page/main.js");
      const { prototype } = CanvasRenderingContext2D;
      const { drawImage } = prototype;
      const note = this.#noteDrawing.bind(this);
      /** @this {CanvasRenderingContext2D} @param {any} args */
      prototype.drawImage = function (...args) {
        if (note(this.canvas, args[0])) drawImage.apply(this, args);
      };
      const at = now();
      document.getElementById("join")?.click();
      while (!page.meeting) await sleep(0);
      this.meeting = page.meeting;
      return at;
    }

    /** Compares the stage's brightness with a slide's. @param {number} number */
    psnr(number) {
      const luma = (/** @type {HTMLCanvasElement} */ canvas) => {
        const pen = penOf(Object.assign(document.createElement("canvas"), slideSize));
        pen.drawImage(canvas, 0, 0, slideSize.width, slideSize.height);
        const { data } = pen.getImageData(0, 0, slideSize.width, slideSize.height);
        const weigh = (/** @type {number} */ at) => [0.299, 0.587, 0.114].reduce((sum, weight, i) => sum + weight * (data[at + i] ?? 0), 0);
        return Float32Array.from({ length: data.length / 4 }, (_, i) => weigh(4 * i));
      };
      const [got, sent] = [luma(/** @type {HTMLCanvasElement} */ (document.querySelector("#stage canvas"))), luma(slide(number))];
      return 10 * Math.log10((255 ** 2 * got.length) / got.reduce((sum, value, i) => sum + (value - (sent[i] ?? 0)) ** 2, 0));
    }

    /** With videos, each slot's own element lies over its canvas. @param {"canvases" | "nothing" | "videos"} way */
    async drawWith(way) {
      this.#draws = way === "canvases";
      for (const video of document.querySelectorAll("body > video")) Object.assign(video, { srcObject: null }).remove();
      /** @type {Map<number, MediaProvider | null | undefined>} */
      const streams = new Map();
      const stop = this.meeting.on("frame", ({ source, video }) => streams.set(source, video?.srcObject));
      await sleep(500).then(stop);
      for (const canvas of way === "videos" ? document.querySelectorAll("canvas") : []) {
        const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true, srcObject: streams.get(this.meeting.showing(canvas)) });
        const { x, y, width, height } = canvas.getBoundingClientRect();
        Object.assign(video.style, { position: "fixed", left: `${x}px`, top: `${y}px`, width: `${width}px`, height: `${height}px` });
        document.body.append(video);
      }
    }

    async #outbound() {
      return [...((await this.meeting.stats())?.values() ?? [])].filter(({ type, kind }) => type === "outbound-rtp" && kind === "video");
    }

    /** @param {MediaStreamTrack} track */
    async #noteCaptures(track) {
      for await (const picture of new /** @type {any} */ (globalThis).MediaStreamTrackProcessor({ track }).readable) {
        this.frames.push({ at: now(), number: await numberOf(picture) });
      }
    }

    /** Reports whether to draw. @param {HTMLCanvasElement} canvas @param {unknown} picture */
    #noteDrawing(canvas, picture) {
      if (!(picture instanceof VideoFrame)) return true;
      /** @type {Frame} */
      const frame = { at: now(), width: picture.displayWidth, stage: Boolean(canvas.closest("#stage")) };
      this.frames.push(frame);
      queueMicrotask(() => (frame.source = this.meeting.showing(canvas)));
      if (frame.stage) void numberOf(picture.clone()).then((number) => (frame.number = number));
      return this.#draws;
    }
  }

  Object.assign(globalThis, { probe: new Probe() });
}

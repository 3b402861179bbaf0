// The scenes of a recording: each shot's place and name, and the pictures beside the stage.

import { isMain } from "../src/index.js";
import { element, setChildren, setText } from "./dom.js";
import { Projector } from "./projector.js";
import { drawAvatar, placeShot } from "./tile.js";

/** @import { Contents, Segment } from "./archive.js" */

/** One shot, in the look of a live one. */
class Shot {
  #avatar = element("div", { className: "avatar", ariaHidden: "true" });
  #name = element("bdi");
  #caption = element("div", { className: "caption" }, this.#name);
  /** @type {Projector | undefined} */
  projector;

  /** @param {HTMLCanvasElement} canvas */
  constructor(canvas) {
    this.canvas = canvas;
    this.root = element("div", { className: "tile" }, canvas, this.#avatar, this.#caption);
  }

  /** @param {{name?: string, participant?: string}} shot @param {boolean} playing */
  draw({ name = "", participant = "" }, playing) {
    this.root.classList.toggle("playing", playing);
    this.#caption.hidden = !name;
    setText(this.#name, name);
    drawAvatar(this.#avatar, name, participant);
  }
}

export class Faces {
  #frame;
  #source;
  #stage;
  /** By source, or with no camera by participant. @type {Map<number | string | undefined, Shot>} */
  #faces = new Map();
  /** Whether the segments from their last keyframes on have come. */
  cued = false;

  /**
   * @param {HTMLElement} frame It gets the shots.
   * @param {HTMLCanvasElement} stage
   * @param {{now: () => number, segment: (place: number) => Segment | undefined, contents: () => Contents}} source
   */
  constructor(frame, stage, source) {
    this.#frame = frame;
    this.#source = source;
    this.#stage = new Shot(stage);
    this.advance();
  }

  /** The first segment that any still needs. */
  get place() {
    return Math.min(...[...this.#faces.values()].map(({ projector }) => (projector?.cued ? projector.place : Infinity)));
  }

  get lacks() {
    return [...this.#faces.values()].find(({ projector }) => projector?.lacks)?.projector?.lacks ?? "";
  }

  stop() {
    this.cued = false;
    for (const { projector } of this.#faces.values()) projector?.stop();
  }

  drain() {
    for (const { projector } of this.#faces.values()) projector?.drain();
  }

  /** Lays out the scene that is due, and shows its pictures. */
  advance() {
    const { scenes = [], span, faces_back: back = [] } = this.#source.contents();
    const now = this.#source.now();
    const { shots = [] } = scenes.findLast(({ at_s: at }) => at <= now) ?? {};
    const place = Math.min(Math.floor(now / span), back.length - 1);
    const before = this.#faces;
    this.#faces = new Map();
    const roots = shots.map((shot) => {
      const key = shot.source ?? shot.participant;
      const drawn = isMain(shot) ? this.#stage : (before.get(key) ?? this.#newFace(shot.source));
      if (drawn !== this.#stage) this.#faces.set(key, drawn);
      if (this.cued && drawn.projector?.cued === false) drawn.projector.cue(place - (back[place] ?? 0), place);
      drawn.projector?.advance();
      drawn.draw(shot, drawn === this.#stage || "at" in drawn.canvas.dataset);
      placeShot(drawn.root, shot, shots);
      return drawn.root;
    });
    for (const [key, { projector }] of before) if (!this.#faces.has(key)) projector?.stop();
    if (shots.length === 0) this.#stage.draw({}, true);
    this.#frame.classList.toggle("composed", shots.length > 0);
    setChildren(this.#frame, shots.length > 0 ? roots : [this.#stage.root]);
  }

  /** Leaves the stage's canvas as it was found. */
  close() {
    this.stop();
    this.#frame.classList.remove("composed");
    this.#frame.replaceChildren(this.#stage.canvas);
  }

  /** @param {number | undefined} source */
  #newFace(source) {
    const face = new Shot(element("canvas", { ariaHidden: "true" }));
    const segment = (/** @type {number} */ place) => {
      const faces = this.#source.segment(place)?.faces;
      return faces && { frames: faces.filter((frame) => frame.source === source) };
    };
    if (source) face.projector = new Projector(face.canvas, { now: this.#source.now, segment });
    return face;
  }
}

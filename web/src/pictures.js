import { layerFor } from "./encodings.js";

/** @import { Directory } from "./directory.js" */
/** @import { Layer, Tile, View } from "./protocol.js" */
/** @import { Frame } from "./slot.js" */

/**
 * What a canvas shows.
 * @typedef {object} Wish
 * @property {number} [source] Without one it follows whoever has the floor.
 * @property {Layer} [layer] Without one it gets the layer that its size on the page needs.
 * @property {boolean} [stage] Serves this source first. A canvas that follows the floor is the stage anyway.
 */

/** @type {Layer[]} */
const layers = ["low", "medium", "high"];

/**
 * Draws sources on canvases, and works out the view that they need. Unlike a video element, a canvas
 * keeps its picture when its source changes slot or relay, and never shows a frame of the slot's next source.
 */
export class Pictures {
  /** @type {Map<HTMLCanvasElement, Wish & {showing: number}>} */
  #canvases = new Map();
  #directory;
  #onchange;
  #sizes;
  /** Whether WebRTC's pictures come upright. Firefox's do not, so there the directory says how to turn them. */
  #turnsItself = globalThis.RTCRtpReceiver?.getCapabilities?.("video")?.headerExtensions.some(({ uri }) => uri === "urn:3gpp:video-orientation");

  /**
   * @param {Directory} directory
   * @param {() => void} onchange Called when the view, or whom a canvas shows, may have changed.
   */
  constructor(directory, onchange) {
    this.#directory = directory;
    this.#onchange = onchange;
    this.#sizes = new ResizeObserver(onchange);
    document.addEventListener("visibilitychange", onchange);
  }

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Wish} wish
   * @returns {boolean} Whether the canvas waits for a new source.
   */
  show(canvas, { source, layer, stage }) {
    const old = this.#canvases.get(canvas);
    if (old && old.source === source && old.layer === layer && old.stage === stage) return false;
    this.#canvases.set(canvas, { source, layer, stage, showing: old?.showing ?? 0 });
    this.#sizes.observe(canvas);
    this.#onchange();
    return !old || old.source !== source;
  }

  /** @param {HTMLCanvasElement} canvas */
  hide(canvas) {
    if (!this.#canvases.delete(canvas)) return;
    this.#sizes.unobserve(canvas);
    this.#onchange();
  }

  /** @param {HTMLCanvasElement} canvas */
  showing(canvas) {
    return this.#canvases.get(canvas)?.showing ?? 0;
  }

  /** @param {Frame} frame */
  draw({ source, picture, video }) {
    const rotation = this.#turnsItself && video ? 0 : (this.#directory.sources.get(source)?.rotation ?? 0);
    const [width, height] = rotation % 180 ? [picture.displayHeight, picture.displayWidth] : [picture.displayWidth, picture.displayHeight];
    for (const [canvas, wish] of this.#canvases) {
      // A follower stays with the last speaker until the next one's first frame.
      const wanted = wish.source ? source === wish.source : source === this.#directory.floor || source === wish.showing;
      if (!wanted || width === 0) continue;
      if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
      const pen = canvas.getContext("2d", { alpha: false });
      pen?.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(rotation));
      pen?.drawImage(picture, -picture.displayWidth / 2, -picture.displayHeight / 2, picture.displayWidth, picture.displayHeight);
      if (wish.showing !== source) {
        wish.showing = source;
        this.#onchange();
      }
    }
  }

  /** What nobody can see is not asked for. @returns {View} */
  view() {
    /** @type {Tile | undefined} */
    let stage;
    /** By source; zero is the floor. @type {Map<number, Tile>} */
    const tiles = new Map();
    for (const [canvas, wish] of document.hidden ? [] : this.#canvases) {
      const box = { width: canvas.clientWidth, height: canvas.clientHeight };
      if (!wish.layer && box.width === 0) continue;
      const layer = wish.layer ?? layerFor(this.#directory.sources.get(wish.source ?? 0)?.kind ?? "camera", box, devicePixelRatio);
      const tile = tiles.get(wish.source ?? 0) ?? { source: wish.source, layer };
      if (layers.indexOf(layer) > layers.indexOf(tile.layer)) tile.layer = layer;
      tiles.set(wish.source ?? 0, tile);
      if (!wish.source || (wish.stage && !stage)) stage = tile;
    }
    return { stage, tiles: [...tiles.values()].filter((tile) => tile !== stage) };
  }

  close() {
    this.#sizes.disconnect();
    document.removeEventListener("visibilitychange", this.#onchange);
  }
}

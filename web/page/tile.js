import { isMain } from "../src/index.js";
import { isOnAir, screenIsOnAir } from "./airing.js";
import { dress, element, icon, setText } from "./dom.js";
import { t } from "./language.js";
import { statusWords } from "./words.js";

/** @import { Meeting, Shot, Wish } from "../src/index.js" */
/** @import { Seat } from "./seats.js" */

/** One picture, with its name, the words for what is amiss, and a pin. */
export class Tile {
  /** @type {Seat | undefined} */
  seat;
  canvas = element("canvas", { ariaHidden: "true" });
  #video = element("video", { autoplay: true, muted: true, playsInline: true });
  #avatar = element("div", { className: "avatar", ariaHidden: "true" });
  #name = element("bdi");
  #muted = element("span", { role: "img", ariaLabel: t("muted") }, icon("microphone-off"));
  #caption = element("div", { className: "caption" }, this.#muted, this.#name);
  #why = element("p", { className: "why" });
  #pin = element("button", { className: "small pin", type: "button" });
  root = element("div", { className: "tile", role: "group" }, this.canvas, this.#video, this.#avatar, this.#why, this.#caption, this.#pin);
  #meeting;
  /** @type {MediaStreamTrack | undefined} */
  #track;

  /**
   * @param {Meeting} meeting
   * @param {(key: string) => void} togglePin
   */
  constructor(meeting, togglePin) {
    this.#meeting = meeting;
    this.#pin.onclick = () => togglePin(this.seat?.key ?? "");
  }

  /**
   * @param {Seat | undefined} seat
   * @param {Wish | undefined} wish
   * @param {boolean} pinned
   */
  draw(seat, wish, pinned) {
    const meeting = this.#meeting;
    this.seat = seat;
    if (wish) meeting.show(this.canvas, wish);
    else meeting.hide(this.canvas);
    if (seat?.track !== this.#track) this.#video.srcObject = seat?.track ? new MediaStream([seat.track]) : null;
    this.#track = seat?.track;
    this.#video.hidden = !seat?.track;
    this.#caption.hidden = !seat;
    this.#pin.hidden = !seat || Boolean(meeting.scene);

    const { name = "", video } = seat ?? {};
    const status = video && meeting.status(video.id);
    const title = seat?.own ? (seat.screen ? t("Your screen") : t("{name} (you)", { name })) : seat?.screen ? t("{name}’s screen", { name }) : name;
    const looks = {
      vacant: !seat,
      playing: seat?.track || (video && meeting.showing(this.canvas) === video.id),
      stale: status && !status.layer,
      "off-air": seat && !(seat.screen ? screenIsOnAir : isOnAir)(meeting.scene, seat.participant),
      mirrored: seat?.own && !seat.screen,
    };
    for (const [look, applies] of Object.entries(looks)) this.root.classList.toggle(look, Boolean(applies));
    this.canvas.hidden = !wish;
    this.root.ariaLabel = title;
    this.#muted.hidden = !seat?.muted;
    drawAvatar(this.#avatar, name, seat?.participant ?? "");
    setText(this.#name, title);
    setText(this.#why, !seat ? (meeting.scene ? t("Nobody is on air just now.") : t("Nobody is on stage yet.")) : video ? statusWords(status, video) : "");
    dress(this.#pin, "pin", pinned ? t("Unpin {name}", { name: title }) : t("Pin {name}", { name: title }), pinned ? "on" : "");
  }

  close() {
    this.draw(undefined, undefined, false);
  }
}

/** Gives a tile its shot's place in a composed stage. @type {(tile: HTMLElement, shot: Shot, all: Shot[]) => void} */
export function placeShot(tile, shot, all) {
  for (const [name, value] of Object.entries({ x: shot.x, y: shot.y, size: shot.size, shots: all.length })) tile.style.setProperty(`--${name}`, String(value));
  tile.classList.toggle("main", isMain(shot));
  tile.classList.toggle("panelist", !all.some(isMain));
}

/** @type {(avatar: HTMLElement, name: string, participant: string) => void} */
export function drawAvatar(avatar, name, participant) {
  avatar.style.setProperty("--hue", String(hueOf(participant)));
  setText(avatar, initialsOf(name));
}

/** @param {string} name */
const initialsOf = (name) => (name.match(/(?<![\p{L}\p{M}\p{N}])[\p{L}\p{N}]/gu) ?? [...name]).slice(0, 2).join("").toUpperCase();

/** @param {string} text */
const hueOf = (text) => [...text].reduce((hue, character) => (31 * hue + 47 * character.charCodeAt(0)) % 360, 0);

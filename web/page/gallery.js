import { isMain, shotsOf } from "../src/index.js";
import { byId, dress, element, setChildren, setText } from "./dom.js";
import { t } from "./language.js";
import { memory, remember } from "./memory.js";
import { keyOf, pageSize, pinOf, seatsOf, stageOf, tileWidth } from "./seats.js";
import { placeShot, Tile } from "./tile.js";

/** @import { Meeting, Shot } from "../src/index.js" */
/** @import { Seat } from "./seats.js" */

/** The most tiles on a page. With the stage, they fill the library's ten slots. */
const mostTiles = 9;
/** The narrowest tile whose name can be read, in CSS pixels. */
const narrowest = 150;

/** The stage and the pages of tiles. Only what is on the page is asked of the relay. */
export class Gallery {
  /** @type {Seat[]} */
  seats = [];
  #meeting;
  #onchange;
  #stage;
  /** @type {Map<string, Tile>} */
  #tiles = new Map();
  /** The stage's other pictures, by their seats. @type {Map<string, Tile>} */
  #faces = new Map();
  #page = 0;
  /** The last other person who had the floor, and the last of all. */
  #speaker = "";
  #anySpeaker = "";
  /** The floor's source, while it has failed and another stands in for it. */
  #failed = 0;
  /** Keeps that source in the view, or the relay would not tell of its recovery. */
  #lookout = element("canvas");

  /**
   * @param {Meeting} meeting
   * @param {() => void} onchange Asks for a call of `draw`.
   */
  constructor(meeting, onchange) {
    this.#meeting = meeting;
    this.#onchange = onchange;
    this.#stage = new Tile(meeting, this.#togglePin);
    byId("stage").replaceChildren(this.#stage.root);
    dress(byId("previous"), "previous", t("Previous page"));
    dress(byId("next"), "next", t("Next page"));
    byId("previous").onclick = () => this.turn(-1);
    byId("next").onclick = () => this.turn(1);
  }

  /** @param {number} by */
  turn(by) {
    this.#page += by;
    this.#onchange();
  }

  toggleLayout() {
    remember({ even: !memory.even, pin: { key: "" } });
    this.#page = 0;
    this.#onchange();
  }

  /** @param {boolean} asAudience Whether the stage is to be the audience's. */
  draw(asAudience) {
    const { backstage, scene, role, me } = this.#meeting;
    this.#noteSpeaker();
    this.#noteFailure();
    const seats = (this.seats = this.#listSeats());
    const obeys = scene && (asAudience || role === "audience");
    const staged = obeys || asAudience || !memory.even || seats.length === 0;
    // Somebody whose screen showed their own screen would send a hall of mirrors.
    const mirrors = scene?.layout === "screen" && scene.from === me?.participant;
    if (scene && staged && !(asAudience && backstage) && (obeys || !mirrors)) return this.#drawScene(asAudience);

    const pin = scene ? { key: "" } : memory.pin;
    const onStage = !staged || (asAudience && backstage) ? undefined : asAudience ? this.#audienceStage() : stageOf(seats, pin, this.#speaker);
    // A stage that changes with each speaker leaves the tiles alone, unless that would only show someone twice.
    const crowded = seats.length > 2 && !onStage?.screen && onStage?.key !== pin.key;
    const shots = onStage?.screen && onStage.video ? this.#shotsOf(undefined, ({ kind, id }) => kind !== "screen" || id === onStage.video?.id) : [];
    const presenter = shots[1] && this.#seatOf(shots[1], false);
    const beside = seats.filter((seat) => (crowded || seat !== onStage) && seat !== presenter).sort((a, b) => Number(b.screen ?? false) - Number(a.screen ?? false));
    byId("pictures").classList.toggle("slide", Boolean(onStage?.screen));
    byId("stage").hidden = !staged;
    byId("gallery").hidden = beside.length === 0 && !presenter;
    // A presenter's face stays with their slides: first on each page of tiles, or where there are none, on the stage.
    this.#compose(presenter && byId("gallery").clientWidth === 0 ? shots : [], asAudience);
    this.#drawStage(onStage, onStage?.key === pin.key);
    this.#drawPage(beside, presenter, beside.find((seat) => seat.key === this.#speaker && seat !== onStage));
  }

  /** @param {string[]} participants */
  markSpeaking(participants) {
    for (const { root, seat } of [this.#stage, ...this.#faces.values(), ...this.#tiles.values()]) {
      root.classList.toggle("speaking", Boolean(seat && !seat.screen && !seat.own && participants.includes(seat.participant)));
    }
  }

  close() {
    for (const tile of [this.#stage, ...this.#faces.values(), ...this.#tiles.values()]) tile.close();
    this.#meeting.hide(this.#lookout);
  }

  #togglePin = (/** @type {string} */ key) => {
    remember({ even: false, pin: pinOf(this.seats, memory.pin.key === key ? "" : key) });
    this.#onchange();
  };

  /** Somebody in the spotlight is the speaker also with their camera off, when they cannot have the floor. */
  #noteSpeaker() {
    const { floor, seats, me } = this.#meeting;
    const spotlit = seats.find((seat) => seat.spotlit);
    const speaker = spotlit ?? (floor?.kind === "screen" ? undefined : floor);
    if (!speaker) return;
    this.#anySpeaker = keyOf({ kind: "camera", participant: speaker.participant });
    if (speaker.participant !== me?.participant) this.#speaker = this.#anySpeaker;
  }

  /** A floor that has failed gives way to its person's other device, also before they speak there. */
  #noteFailure() {
    const meeting = this.#meeting;
    const { floor, sources } = meeting;
    const status = floor && meeting.status(floor.id);
    const fails = floor && status && !status.layer && (floor.id === this.#failed || status.reason.startsWith("source_"));
    const hasOther = fails && [...sources.values()].some(({ id, kind, participant }) => id !== floor.id && kind === floor.kind && participant === floor.participant);
    this.#failed = hasOther ? floor.id : 0;
    if (this.#failed) meeting.show(this.#lookout, { source: this.#failed, layer: "low" });
    else meeting.hide(this.#lookout);
  }

  #usableSources() {
    return [...this.#meeting.sources.values()].filter(({ id }) => id !== this.#failed);
  }

  /** The person's own picture comes back through the relay, as the audience gets it. */
  #audienceStage() {
    const { floor, seats } = this.#meeting;
    const chosen = stageOf(seatsOf(this.#usableSources(), seats, floor), { key: "" }, this.#anySpeaker);
    return this.seats.find(({ key }) => key === chosen?.key) ?? chosen;
  }

  #listSeats() {
    const meeting = this.#meeting;
    const { me } = meeting;
    const all = seatsOf(this.#usableSources().filter((source) => !meeting.owns(source)), meeting.seats, meeting.floor);
    if (!me || me.language || meeting.role === "audience") return all;
    const elsewhere = all.find((seat) => !seat.screen && seat.participant === me.participant); // one tile each, whatever else they have open
    const track = meeting.published("camera");
    const { participant, name } = me;
    const own = { participant, name: name || participant, own: true };
    const screen = meeting.published("screen");
    return [
      { ...own, key: "own", track, video: track ? undefined : elsewhere?.video, muted: !meeting.published("microphone") && !elsewhere?.microphone },
      ...(screen ? [{ ...own, key: "own screen", screen: true, track: screen, muted: false }] : []),
      ...all.filter((seat) => seat !== elsewhere),
    ];
  }

  /** @type {(scene: Meeting["scene"], counts: (source: import("../src/index.js").Source) => boolean) => Shot[]} */
  #shotsOf = (scene, counts) => shotsOf(scene, this.#usableSources().filter(counts), this.#meeting.floor?.id ?? 0);

  /**
   * @param {Shot} shot
   * @param {boolean} asAudience Whether the person's own picture is to come back through the relay.
   */
  #seatOf({ source = 0, participant }, asAudience) {
    const { sources, floor } = this.#meeting;
    const key = keyOf(sources.get(source) ?? { kind: "camera", participant });
    const known = this.seats.find((seat) => seat.key === key || (!asAudience && seat.key === "own" && keyOf({ kind: "camera", participant: seat.participant }) === key));
    return known ?? seatsOf(this.#usableSources(), [], floor).find((seat) => seat.key === key);
  }

  /** The audience has the scene alone. Those on stage have all the others beside it. @param {boolean} asAudience */
  #drawScene(asAudience) {
    const shots = this.#shotsOf(this.#meeting.scene, () => true);
    const shown = shots.map((shot) => this.#seatOf(shot, asAudience));
    const beside = this.#meeting.role === "audience" ? [] : this.seats.filter((seat) => !shown.includes(seat));
    byId("pictures").classList.toggle("slide", Boolean(shown[0]?.screen));
    byId("stage").hidden = false;
    byId("gallery").hidden = beside.length === 0;
    this.#compose(shots.length > 1 ? shots : [], asAudience);
    this.#drawStage(shots[0] && isMain(shots[0]) ? shown[0] : undefined, false);
    this.#drawPage(beside);
  }

  /**
   * Gives each shot its place, and draws all but the main one. With none, the stage has one picture.
   * @param {Shot[]} shots
   * @param {boolean} asAudience
   */
  #compose(shots, asAudience) {
    const stage = byId("stage");
    const before = this.#faces;
    this.#faces = new Map();
    const roots = shots.map((shot) => {
      const seat = this.#seatOf(shot, asAudience);
      const tile = isMain(shot) || !seat ? this.#stage : (before.get(seat.key) ?? new Tile(this.#meeting, this.#togglePin));
      placeShot(tile.root, shot, shots);
      if (seat && tile !== this.#stage) {
        this.#faces.set(seat.key, tile);
        tile.draw(seat, seat.video && { source: seat.video.id }, false);
      }
      return tile.root;
    });
    for (const [key, tile] of before) if (!this.#faces.has(key)) tile.close();
    stage.classList.toggle("composed", shots.length > 0);
    setChildren(stage, shots.length > 0 ? roots : [this.#stage.root]);
  }

  /** @param {Seat | undefined} seat @param {boolean} pinned */
  #drawStage(seat, pinned) {
    const meeting = this.#meeting;
    const source = seat?.video?.id;
    // Following the floor saves a round trip at each switch. The last speaker stays until the next one plays.
    const follows = source && source === meeting.floor?.id && !pinned;
    const showing = follows && !meeting.status(source) ? meeting.showing(this.#stage.canvas) : 0;
    const shown = this.seats.find(({ video }) => video?.id === showing) ?? seat;
    this.#stage.draw(shown, follows ? {} : source ? { source, stage: true } : undefined, pinned);
  }

  /**
   * The presenter and the talker come first, and are on every page that has room for another.
   * @param {Seat[]} seats
   * @param {Seat} [presenter]
   * @param {Seat} [talker] One of the seats. It keeps its place while all fit one page.
   */
  #drawPage(seats, presenter, talker) {
    const parent = byId("tiles");
    const box = { width: parent.clientWidth, height: parent.clientHeight };
    const focused = parent.contains(document.activeElement);
    const size = pageSize(mostTiles, Math.min(narrowest, box.width), box);
    const first = [presenter, seats.length + Number(Boolean(presenter)) > size ? talker : undefined].filter((seat) => seat !== undefined);
    const kept = first.slice(0, size - 1);
    const [turning, each] = [[...first.slice(size - 1), ...seats.filter((seat) => !first.includes(seat))], size - kept.length];
    const pages = Math.max(1, Math.ceil(turning.length / each));
    this.#page = (this.#page + pages) % pages;
    byId("pager").classList.toggle("idle", pages === 1);
    setText(byId("page"), t("{part} of {whole}", { part: this.#page + 1, whole: pages }));
    parent.style.setProperty("--tile-width", `${tileWidth(Math.min(size, kept.length + turning.length), box)}px`);

    const before = this.#tiles;
    const page = [...kept, ...turning.slice(this.#page * each, (this.#page + 1) * each)];
    this.#tiles = new Map(page.map(({ key }) => [key, before.get(key) ?? new Tile(this.#meeting, this.#togglePin)]));
    for (const [key, tile] of before) if (!this.#tiles.has(key)) tile.close();
    setChildren(parent, [...this.#tiles.values()].map(({ root }) => root));
    for (const seat of page) this.#tiles.get(seat.key)?.draw(seat, seat.video && { source: seat.video.id }, seat.key === memory.pin.key);
    if (!focused || parent.contains(document.activeElement)) return;
    // The tile that had the focus has gone to the stage, or with its page.
    const pinned = this.#stage.seat?.key === memory.pin.key && before.has(memory.pin.key);
    (pinned || page.length === 0 ? this.#stage.root : parent).querySelector("button")?.focus();
  }
}

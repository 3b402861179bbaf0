// Who is in the room, and where each goes. Nothing here touches the page.

/** @import { Meeting, Source } from "../src/index.js" */

/**
 * A person, or a shared screen.
 * @typedef {object} Seat
 * @property {string} key Stays the same while the person is in the meeting.
 * @property {string} participant
 * @property {string} name
 * @property {boolean} [screen]
 * @property {Source} [video]
 * @property {Source} [microphone]
 * @property {boolean} [own]
 * @property {MediaStreamTrack} [track] The person's own picture, which needs no relay.
 * @property {boolean} muted
 */

/**
 * The seat that a viewer keeps on their stage.
 * @typedef {object} Pin
 * @property {string} key Empty for none.
 * @property {number} [despite] The `since` of the screen that its person was sharing when they were pinned.
 */

/** @param {Pick<Source, "kind" | "participant">} source */
export const keyOf = ({ kind, participant }) => `${kind === "screen" ? "screen" : "person"}:${participant}`;

/**
 * One seat for each person and each screen, in the order that they came. Of someone who has joined
 * twice, the source that has the floor counts, or else the newer. Those who send nothing come last. An interpreter has none.
 * @param {Source[]} sources
 * @param {{participant: string, name?: string, language?: string}[]} [onStage]
 * @param {Source} [floor]
 * @returns {Seat[]}
 */
export function seatsOf(sources, onStage = [], floor = undefined) {
  /** @type {Map<string, Seat>} */
  const seats = new Map();
  for (const source of sources.filter(({ screen, language }) => !screen && !language)) {
    const { kind, participant } = source;
    const screen = kind === "screen";
    const seat = seats.get(keyOf(source)) ?? { key: keyOf(source), participant, name: source.name || participant, screen, muted: !screen };
    seats.set(seat.key, kind === "microphone" ? { ...seat, microphone: source, muted: false } : { ...seat, video: seat.video && seat.video.id === floor?.id ? seat.video : source });
  }
  for (const { participant, name } of onStage.filter(({ language }) => !language)) {
    const key = keyOf({ kind: "camera", participant });
    if (!seats.has(key)) seats.set(key, { key, participant, name: name || participant, muted: true });
  }
  return [...seats.values()];
}

/**
 * Seats are not in the order of their sources, since somebody who has joined twice keeps their first seat.
 * Of screens that no relay has dated, the one that was listed last is the newest.
 * @param {Seat[]} seats
 */
const newestScreen = (seats) => seats.filter(({ screen }) => screen).sort((a, b) => (a.video?.since ?? 0) - (b.video?.since ?? 0)).at(-1);

/**
 * Whether viewers know that a host's spotlight is on a person.
 * @param {Meeting} meeting
 * @param {string | undefined} participant
 */
export const hasSpotlight = ({ floor, floorPinned, seats, scene }, participant) =>
  (floorPinned && !scene && floor?.participant === participant) || seats.some((seat) => seat.spotlit && seat.participant === participant);

/**
 * Whether somebody else's screen keeps a person off the stage.
 * @param {Iterable<Source>} sources
 * @param {string | undefined} participant
 */
export function isUpstaged(sources, participant) {
  const screen = newestScreen(seatsOf([...sources]));
  return screen !== undefined && screen.participant !== participant;
}

/**
 * @param {Seat[]} seats
 * @param {string} key
 */
function screenOf(seats, key) {
  const participant = seats.find((seat) => seat.key === key)?.participant;
  return seats.find((seat) => seat.screen && !seat.own && seat.participant === participant);
}

/**
 * @param {Seat[]} seats
 * @param {string} key
 * @returns {Pin}
 */
export const pinOf = (seats, key) => ({ key, despite: screenOf(seats, key)?.video?.since });

/**
 * The stage has a screen that the pinned person has since begun to share, or else the pinned seat, or else the newest screen,
 * or else the last other person who had the floor.
 * @param {Seat[]} seats
 * @param {Pin} pin
 * @param {string} speaker
 */
export function stageOf(seats, pin, speaker) {
  const others = seats.filter((seat) => !seat.own);
  const shared = screenOf(seats, pin.key);
  return (
    (shared?.video?.since === pin.despite ? undefined : shared) ??
    seats.find(({ key }) => key === pin.key) ??
    newestScreen(others) ??
    others.find(({ key }) => key === speaker) ??
    others.find(({ video }) => video) ??
    others.find(({ muted }) => !muted) ??
    others[0] ??
    seats[0]
  );
}

/** The space between tiles, in CSS pixels, as in room.css. */
const gap = 8;

/**
 * The width of the largest 16:9 tiles of which so many fit a box.
 * @param {number} count
 * @param {{width: number, height: number}} box
 */
export function tileWidth(count, { width, height }) {
  let best = 0;
  for (let columns = 1; columns <= count; columns++) {
    const rows = Math.ceil(count / columns);
    best = Math.max(best, Math.min((width + gap) / columns - gap, (((height + gap) / rows - gap) * 16) / 9));
  }
  return Math.floor(best);
}

/**
 * How many tiles make a page, if none is to be narrower than `narrowest`.
 * @param {number} most
 * @param {number} narrowest
 * @param {{width: number, height: number}} box
 */
export function pageSize(most, narrowest, box) {
  let count = most;
  while (count > 1 && tileWidth(count, box) < narrowest) count--;
  return count;
}

// The layout of a scene, as in protocol/shots.go. Both follow protocol/testdata/shots.json.

/** @import { Kind, Scene, Source } from "./protocol.js" */

/**
 * One picture of what is on air. Its place is in hundredths of a frame of 16 by 9, and `size` holds both ways.
 * @typedef {object} Shot
 * @property {number} [source] Absent for somebody whose camera is off.
 * @property {string} participant
 * @property {string} [name] Untrusted text. A screen or a clip has none.
 * @property {number} x
 * @property {number} y
 * @property {number} size
 */

const [panelSize, faceSize] = [50, 20];

/** Whether a shot is the large one. A panel has none. @param {{size: number}} shot */
export const isMain = ({ size }) => size > panelSize;

/**
 * Somebody who sends nothing takes no place. With no scene it is the newest screen beside its sender's face, or else the floor.
 * @param {Scene | undefined} scene
 * @param {Source[]} sources
 * @param {number} floor
 * @returns {Shot[]}
 */
export function shotsOf(scene, sources, floor) {
  const newestFirst = sources.toSorted((a, b) => (b.since ?? 0) - (a.since ?? 0) || b.id - a.id);
  const find = (/** @type {Kind} */ kind, /** @type {string | undefined} */ participant) => {
    const own = newestFirst.filter((one) => one.kind === kind && !one.screen && !one.language && one.participant === participant);
    return own.find(({ id }) => id === floor) ?? own[0];
  };
  const { layout, people = [], from } = scene ?? {};
  const content = !scene ? newestFirst.find(({ kind }) => kind === "screen") : from ? find(layout === "screen" ? "screen" : "camera", from) : undefined;
  let shown = people.flatMap((participant) => find("camera", participant) ?? find("microphone", participant) ?? []);
  if (!scene) shown = [find("camera", content?.participant) ?? sources.find(({ id, kind }) => id === floor && kind === "camera") ?? []].flat();
  if (layout === "speaker") shown = [shown.find(({ id }) => id === floor) ?? shown.find(({ kind }) => kind === "camera") ?? shown[0] ?? []].flat();

  const faces = shown.map(({ id, kind, participant, name }, place) => ({ ...(kind === "camera" && { source: id }), participant, name: name || participant, ...boxOf(place, shown.length, Boolean(content)) }));
  if (!content) return faces;
  return [{ source: content.id, participant: content.participant, x: 0, ...(faces.length > 0 ? { y: faceSize / 2, size: 100 - faceSize } : { y: 0, size: 100 }) }, ...faces];
}

/** Centres people in a column beside the content, or else in rows of two. @type {(place: number, people: number, beside: boolean) => {x: number, y: number, size: number}} */
function boxOf(place, people, beside) {
  if (beside) return { x: 100 - faceSize, y: (100 - people * faceSize) / 2 + place * faceSize, size: faceSize };
  if (people === 1) return { x: 0, y: 0, size: 100 };
  const [rows, row] = [(people + 1) >> 1, place >> 1];
  return { x: (100 - Math.min(2, people - 2 * row) * panelSize) / 2 + (place % 2) * panelSize, y: (100 - rows * panelSize) / 2 + row * panelSize, size: panelSize };
}

// An iPhone plays a media element unasked only if that very element was touched during a tap.
// So elements are made as a meeting is, which is usually in the tap on Join, and each connection borrows them.

const makers = { audio: () => new Audio(), video: () => document.createElement("video") };

/** @type {{audio: HTMLAudioElement[], video: HTMLVideoElement[]}} */
const spares = { audio: [], video: [] };

/**
 * @param {keyof typeof makers} tag
 * @param {number} count
 */
export function stock(tag, count) {
  const made = Array.from({ length: count }, () => makers[tag]());
  for (const element of made) for (const autoplay of [true, false]) element.autoplay = autoplay; // WebKit takes any change of it for the touch
  Object.assign(spares, { [tag]: made });
}

export const borrowAudio = () => spares.audio.pop() ?? makers.audio();
export const borrowVideo = () => spares.video.pop() ?? makers.video();

/** @param {HTMLAudioElement} element */
export function returnAudio(element) {
  element.srcObject = null;
  spares.audio.push(element);
}

/** @param {HTMLVideoElement} element */
export function returnVideo(element) {
  element.srcObject = null;
  spares.video.unshift(element); // it rests for as long as it can
}

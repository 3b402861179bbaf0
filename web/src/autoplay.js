// A browser may refuse to play until the person clicks or presses a key, or while the page has no camera or microphone on.
// Most refuse only sound. Some can be set to refuse silent video too.

/** @typedef {{play: () => Promise<void>, srcObject: unknown, onpause?: unknown}} Player A media element, or the like. */

/** The players that have been refused. @type {Map<Player, () => void>} */
const held = new Map();

/**
 * Plays a stream now, or as soon as that is allowed. Take its `srcObject` away to give up.
 * @param {Player} player
 * @param {() => void} [onchange] Called when `isHeld` may have changed.
 */
export function play(player, onchange = () => {}) {
  held.delete(player); // it may have been refused another stream
  player.onpause = () => resume(player, onchange);
  player.play().catch((error) => {
    if (error.name !== "NotAllowedError") return; // it has been closed
    held.set(player, onchange);
    for (const gesture of ["click", "keydown"]) addEventListener(gesture, playHeld);
    onchange();
  });
}

/**
 * A phone pauses what plays for a call or as it is locked, and does not go on by itself.
 * @param {Player} player
 * @param {() => void} onchange
 */
function resume(player, onchange) {
  if (!player.srcObject) return;
  if (document.hidden) document.addEventListener("visibilitychange", () => resume(player, onchange), { once: true });
  else if (!held.has(player)) play(player, onchange);
}

/** @param {Player} player */
export const isHeld = (player) => held.has(player);

export function playHeld() {
  const waiting = [...held];
  held.clear();
  for (const [player, onchange] of waiting) {
    if (player.srcObject) play(player, onchange);
    onchange();
  }
}

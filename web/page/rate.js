// A line's rate, from a download. Nothing here touches the page.

/**
 * Times the later half of a download, when TCP has sped up. Behind a long queue it may end in a wait for one lost packet, while the rest still comes.
 * So up to half of the time is left out for that.
 * @param {{at: number, bytes: number}[]} marks How much had come by each time.
 * @param {number} stopped
 */
export function rateOf(marks, stopped) {
  const start = { at: 0, bytes: 0 };
  const { at, bytes } = marks.at(-1) ?? start;
  const ended = Math.max(at, stopped / 2);
  const half = marks.findLast((mark) => mark.at <= ended / 2 && mark.bytes <= bytes / 2) ?? start;
  return Math.round((8000 * (bytes - half.bytes)) / Math.max(1, ended - half.at));
}

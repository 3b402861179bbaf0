// What a screen reader is told of the stage. Nothing here touches the page.

import { t } from "./language.js";

/** @import { Seat } from "./seats.js" */

/**
 * Names the first who come on stage, and each screen that starts or stops. Who speaks can be heard.
 * @param {Seat[]} before
 * @param {Seat[]} now
 */
export function stageNews(before, now) {
  const had = before.filter(({ own }) => !own);
  const has = now.filter(({ own }) => !own);
  const screensOnlyIn = (/** @type {Seat[]} */ these, /** @type {Seat[]} */ those) =>
    these.filter(({ screen, key }) => screen && !those.some((seat) => seat.key === key));
  const first = had.length === 0 ? has.find(({ screen }) => !screen) : undefined;
  const sentences = [
    first && t("{name} is on stage.", first),
    ...screensOnlyIn(has, had).map(({ name }) => t("{name} is sharing a screen.", { name })),
    ...screensOnlyIn(had, has).map(({ name }) => t("{name} has stopped sharing.", { name })),
    had.length > 0 && has.length === 0 && t("The stage is empty."),
  ];
  return sentences.filter(Boolean).join(" ");
}

/** In milliseconds. Going live empties the crew's stage for a moment. */
const settlesIn = 1000;

/**
 * Gives what takes the seats at each drawing, and says what has changed since it last spoke. An empty stage must first last.
 * @param {(words: string) => void} say
 */
export function stageReporter(say) {
  /** @type {Seat[]} */
  let told = [];
  let timer = 0;
  const report = (/** @type {Seat[]} */ seats) => {
    const words = stageNews(told, seats);
    clearTimeout(timer);
    [told, timer] = [seats, 0];
    if (words) say(words);
  };
  return (/** @type {Seat[]} */ seats) => {
    if (seats.some(({ own }) => !own)) report(seats);
    else timer ||= setTimeout(() => report([]), settlesIn);
  };
}

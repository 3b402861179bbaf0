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

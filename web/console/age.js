// Says so when the figures on the page are old: the relay hangs, or the tab was hidden.

import { refreshSeconds } from "./api.js";
import { showVerdict } from "./cluster.js";
import { byId, show } from "./dom.js";
import { duration } from "./format.js";

/** A refresh may take this long, in seconds. */
const slack = 1;
const lookMs = 250;
/** By the date, which runs on while a laptop sleeps. Zero with no figures. */
let drawnAt = 0;

function look() {
  const age = drawnAt && (Date.now() - drawnAt) / 1000, old = age > refreshSeconds() + slack;
  show("age", old ? `These figures are ${duration(age)} old.` : "");
  if (old && byId("verdict").className === "good") showVerdict("Waiting for news", "faint");
}

/** @param {boolean} drawn False when the figures are taken away. */
export function noteFigures(drawn) {
  drawnAt = drawn ? Date.now() : 0;
  look();
}

setInterval(look, lookMs);
document.addEventListener("visibilitychange", look);

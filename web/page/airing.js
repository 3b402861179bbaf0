// What is on air, in words. Nothing here touches the page.

import { t } from "./language.js";

/** @import { Scene } from "../src/index.js" */

const list = new Intl.ListFormat("en-GB");

/** How many people each layout takes. */
export const mostPeople = { speaker: 12, panel: 4, screen: 4, clip: 4 };

/** Whether the audience has a participant's camera and microphone. @type {(scene: Scene | undefined, participant: string) => boolean} */
export const isOnAir = (scene, participant) => !scene || Boolean(scene.people?.includes(participant)) || (scene.layout === "clip" && scene.from === participant);

/** Whether it has their screen. @type {(scene: Scene | undefined, participant: string) => boolean} */
export const screenIsOnAir = (scene, participant) => !scene || (scene.layout === "screen" && scene.from === participant);

/**
 * @param {Scene | undefined} scene
 * @param {(participant: string) => string} nameOf
 */
export function sceneWords(scene, nameOf) {
  if (!scene) return "everybody on stage";
  const { layout, people = [], from = "" } = scene;
  // A name's own direction must not turn its neighbours round.
  const isolated = (/** @type {string} */ participant) => `\u2068${nameOf(participant)}\u2069`;
  const names = list.format(people.map(isolated));
  if (layout === "speaker" || layout === "panel") return layout === "speaker" && people.length > 1 ? `whoever speaks of ${names}` : names;
  return `${isolated(from)}’s ${layout}${names && `, with ${names}`}`;
}

/**
 * What somebody on stage is told for as long as there is a scene.
 * @param {Scene | undefined} scene
 * @param {{participant: string, backstage: boolean, shares: boolean}} me
 */
export function airWords(scene, { participant, backstage, shares }) {
  if (!scene) return "";
  const [person, screen] = [isOnAir(scene, participant), screenIsOnAir(scene, participant)];
  const ofScreen = screen ? (shares ? " Your screen is on air." : " Your screen is on air once you share it.") : shares ? " Your screen is off air." : "";
  if (backstage) return `${person ? "You are in the scene" : "You are not in the scene"} that goes live.${screen ? " Your screen is in it." : ""}`;
  return `${person ? t("You are on air.") : t("You are off air. Only the crew can see and hear you.")}${ofScreen}`;
}

/** Why a scene cannot go on air, if it cannot. @param {Scene} scene */
export function lackOf({ layout, people = [], from }) {
  if (people.length > mostPeople[layout]) return `Choose at most ${mostPeople[layout]} people.`;
  if (layout === "screen" || layout === "clip") return from ? "" : `Choose whose ${layout} to show.`;
  return people.length > 0 ? "" : "Choose who is on air.";
}

// Watching a recording: the buttons that offer it, and the player's dialog, which covers the lobby or the meeting.

import { sleep } from "../src/async.js";
import { Archive, ArchiveError, UnreachedError } from "./archive.js";
import { favourite } from "./captions.js";
import { byId, dress, element, setChildren, setText } from "./dom.js";
import { askEvery } from "./entry.js";
import { locale, t } from "./language.js";
import { keyOf } from "./layouts.js";
import { memory, remember } from "./memory.js";
import { canPlay, Player } from "./player.js";
import { Publishing } from "./publishing.js";
import { languageOption } from "./translate.js";

/** @import { Contents, Gap, Summary } from "./archive.js" */

/** In seconds: one step back or on, and how long a caption stays. */
const step = 10;
const captionLasts = 8;
const mostCaptions = 2;
const mostGaps = 3;
const drawEvery = 100;

const dialog = byId("replay", HTMLDialogElement);
const sound = byId("replay-sound", HTMLAudioElement);
const canvas = byId("replay-picture", HTMLCanvasElement);
const position = byId("replay-position", HTMLInputElement);
const volume = byId("replay-volume", HTMLInputElement);
const speed = byId("replay-speed", HTMLSelectElement);
const heard = byId("replay-heard", HTMLSelectElement);
const language = byId("replay-language", HTMLSelectElement);

/** Such as 4:07 or 1:04:07. @param {number} seconds */
export function clockWords(seconds) {
  const [hours, minutes, rest] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  return [...(hours ? [hours] : []), minutes, rest].map((part, i) => String(part).padStart(i ? 2 : 1, "0")).join(":");
}

/** @type {(say: (spans: string) => string, gaps?: Gap[]) => string} */
function gapWords(say, gaps = []) {
  const spans = gaps.slice(0, mostGaps).map(({ from_s: from, to_s: to, at_s: at = 0 }) => (to ? t("at {time} for {length}", { time: clockWords(at), length: clockWords(to - from) }) : t("after {time}", { time: clockWords(at) })));
  return gaps.length ? say([...spans, ...(gaps.length > mostGaps ? [t("and more")] : [])].join(", ")) : "";
}

/** @param {{started: string}} recording */
export const dateWords = ({ started }) => new Date(started).toLocaleString(locale, { dateStyle: "medium", timeStyle: "short" });

/**
 * Fills a place with a button for each recording that a token opens, newest first. It asks again while the answer is lacking or may change.
 * @param {HTMLElement} place
 * @param {string} token
 * @param {(title: string) => void} [entitle] Is told the meeting's, which an ended one gives nowhere else.
 */
export async function offerRecordings(place, token, entitle) {
  const mark = element("p", { className: "faint", hidden: true }, t("Some recordings cannot be reached just now."));
  place.replaceChildren(mark);
  if (!token) return;
  const archive = new Archive(token);
  /** @type {Map<string, HTMLElement>} */
  const buttons = new Map();
  /** @type {Map<string, Publishing>} */
  const lines = new Map();
  /** Resolves with whether that is final. */
  const offer = async () => {
    const { title, recordings, unreached, starting } = await archive.list().catch((error) => (error instanceof ArchiveError ? { title: "", recordings: [], unreached: 0, starting: false } : Promise.reject(error))); // the lobby says what is wrong with a token
    const buttonFor = (/** @type {Summary} */ recording) => {
      const [words, button] = [offerWords(recording, recordings), buttons.get(recording.id) ?? element("button", { type: "button" })];
      buttons.set(recording.id, Object.assign(button, { ariaLabel: words, onclick: () => watch(archive, title, recording).then(offer).catch(() => {}) }));
      button.replaceChildren(words, element("span", { className: "faint" }, clockWords(recording.duration)));
      const line = lines.get(recording.id) ?? new Publishing(archive, recording, offer);
      lines.set(recording.id, line);
      line.draw(recording);
      return [button, line.node];
    };
    mark.hidden = !unreached;
    if (mark.isConnected && title) entitle?.(title);
    if (mark.isConnected) setChildren(place, [...recordings.map(buttonFor).reverse().flat(), mark]); // unless a later call has replaced it
    return !unreached && !starting && !recordings.some(({ live }) => live);
  };
  const fail = (/** @type {unknown} */ error) => void (mark.hidden &&= !(error instanceof UnreachedError));
  while (mark.isConnected && !place.closest("[hidden]") && !(await offer().catch(fail))) await sleep(askEvery);
}

/** @type {(recording: Summary, all: Summary[]) => string} */
function offerWords(recording, all) {
  if (recording.live) return t("Watch from the start");
  const alike = all.filter((other) => dateWords(other) === dateWords(recording));
  const which = { date: dateWords(recording), part: alike.indexOf(recording) + 1 };
  return all.length === 1 ? t("Watch the recording") : alike.length > 1 ? t("Watch {date}, part {part}", which) : t("Watch {date}", which);
}

/** Whether a recording has anything yet. @param {string} token @param {string} id */
export const hasBegun = async (token, id) => (await new Archive(token).list()).recordings.some((recording) => recording.id === id);

/**
 * Shows the live recording, until the person goes back to the meeting.
 * @param {string} token
 * @param {string} [id]
 * @returns {Promise<boolean>} Whether it has anything yet.
 */
export async function watchFromTheStart(token, id) {
  const archive = new Archive(token);
  const { title, recordings } = await archive.list();
  const live = recordings.find((recording) => recording.id === id);
  if (live) await watch(archive, title, live);
  return Boolean(live);
}

/**
 * @param {Archive} archive
 * @param {string} title
 * @param {{id: string, started: string}} recording
 * @param {(player: Player, signal: AbortSignal) => void} [extend] Adds to the player.
 */
export async function watch(archive, title, recording, extend) {
  if (dialog.open) return;
  const closing = new AbortController();
  const closed = new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true })).then(() => closing.abort());
  setText(byId("replay-title"), title);
  setText(byId("replay-date"), dateWords(recording));
  nameTheWayOut();
  byId("replay-close").onclick = () => dialog.close();
  const refuse = (/** @type {Error} */ error) => {
    closing.abort();
    showOnly(refusalWords(error));
    byId("replay-close").focus();
  };
  showOnly(canPlay() ? t("Loading…") : t("This browser cannot play recordings. Use a current Chrome, Edge or desktop Firefox, at an https address."));
  dialog.showModal();
  if (canPlay()) {
    try {
      void archive.approach();
      const contents = await archive.contents(recording.id);
      if (!closing.signal.aborted) {
        const player = new Player(archive, contents, { sound, canvas, frame: byId("replay-shots") }, closing.signal, memory.heard);
        new Controls(player, closing.signal, refuse);
        extend?.(player, closing.signal);
      }
    } catch (error) {
      setText(byId("replay-note"), error instanceof ArchiveError ? refusalWords(error) : t("The recording cannot be reached. Try again in a moment."));
    }
  }
  await closed;
  if (document.fullscreenElement === byId("replay-frame")) void document.exitFullscreen();
}

const nameTheWayOut = () => setText(byId("replay-close"), byId("room").hidden ? t("Close") : t("Back to live"));

/** Empties the player. @param {string} note */
function showOnly(note) {
  for (const id of ["replay-controls", "replay-chapters"]) byId(id).hidden = true;
  for (const id of ["replay-chapters", "replay-captions", "replay-heard", "replay-language", "replay-missing"]) byId(id).replaceChildren();
  canvas.getContext("2d")?.reset();
  delete canvas.dataset.at;
  setText(byId("replay-note"), note);
}

/** @param {Error & {status?: number}} error */
function refusalWords({ status, message }) {
  const why = status === 410 ? t("it has been deleted, or you may no longer watch it") : message;
  return `${t("The recording cannot be played: {why}.", { why })} ${status === 403 ? t("Open the meeting's link again, or ask for a new one.") : ""}`.trim();
}

/** A control that was used with a pointer must not keep the player's keys. @param {AbortSignal} signal */
function returnFocusToPlay(signal) {
  let byKey = false;
  for (const type of ["keydown", "keyup", "pointerdown"]) dialog.addEventListener(type, () => (byKey = type === "keydown"), { signal });
  dialog.addEventListener("change", () => byKey || byId("replay-play").focus(), { signal });
  dialog.addEventListener("click", ({ detail, target }) => detail > 0 && target instanceof Element && target.closest("button") && byId("replay-play").focus(), { signal });
}

class Controls {
  #player;
  /** Those that the chapters and languages were listed from. @type {Contents | undefined} */
  #listed;

  /**
   * @param {Player} player
   * @param {AbortSignal} signal
   * @param {(error: Error) => void} refuse Ends the playing.
   */
  constructor(player, signal, refuse) {
    this.#player = player;
    const play = () => void (sound.paused ? sound.play().catch(() => {}) : sound.pause()); // the button shows a refusal
    const fill = () => void (document.fullscreenElement ? document.exitFullscreen() : byId("replay-frame").requestFullscreen());
    const caption = () => remember({ captions: { ...memory.captions, on: !memory.captions.on } });
    const skip = (/** @type {number} */ seconds) => () => player.seek(sound.currentTime + seconds);
    const hasten = (/** @type {number} */ steps) => () => {
      speed.selectedIndex = Math.max(0, Math.min(speed.selectedIndex + steps, speed.length - 1));
      sound.playbackRate = sound.defaultPlaybackRate = Number(speed.value);
    };
    const list = () => (byId("replay-chapters").hidden = !byId("replay-chapters").hidden);
    for (const [id, act] of Object.entries({ play, shots: play, back: skip(-step), on: skip(step), caption, list, fill })) byId(`replay-${id}`).onclick = () => void act();
    dress(byId("replay-back"), "rewind", t("Back {seconds} seconds", { seconds: step }));
    dress(byId("replay-on"), "forward", t("Forward {seconds} seconds", { seconds: step }));
    position.oninput = () => player.seek(position.valueAsNumber);
    volume.oninput = () => (sound.volume = volume.valueAsNumber);
    sound.volume = volume.valueAsNumber = memory.volume;
    speed.onchange = hasten(0);
    hasten(0)();
    heard.onchange = () => {
      if (byId("room").hidden) remember({ heard: heard.value }); // else that is the meeting's choice
      player.setLanguage(heard.value);
    };
    language.onchange = () => remember({ captions: { ...memory.captions, language: language.value } });

    /** @type {Record<string, () => unknown>} */
    const keys = { " ": play, arrowleft: skip(-step), arrowright: skip(step), home: skip(-Infinity), end: skip(Infinity) };
    if (memory.shortcuts) Object.assign(keys, { k: play, c: caption, f: fill, "<": hasten(-1), ">": hasten(1) });
    const press = (/** @type {KeyboardEvent} */ event) => {
      const { key, target, ctrlKey, metaKey, altKey } = event;
      const native = target instanceof HTMLSelectElement || (target === volume && key.length > 1) || (target instanceof HTMLButtonElement && key === " ");
      const act = keys[keyOf(event)];
      if (!act || native || ctrlKey || metaKey || altKey) return;
      event.preventDefault();
      act();
    };
    addEventListener("keydown", press, { signal });
    returnFocusToPlay(signal);
    const timer = setInterval(() => (player.refusal ? refuse(player.refusal) : this.#draw()), drawEvery);
    signal.addEventListener("abort", () => clearInterval(timer));
    byId("replay-controls").hidden = false;
    byId("replay-chapters").hidden = player.contents.chapters.length < 2 || innerHeight < 500;
    play();
    this.#draw();
    byId("replay-play").focus();
  }

  #draw() {
    const { contents } = this.#player;
    const { currentTime, paused } = sound;
    if (contents !== this.#listed) this.#list((this.#listed = contents));
    const [played, whole] = [clockWords(Math.min(currentTime, contents.duration)), clockWords(contents.duration)];
    Object.assign(position, { max: contents.duration, value: currentTime, ariaValueText: t("{part} of {whole}", { part: played, whole }) });
    nameTheWayOut();
    setText(byId("replay-time"), `${played} / ${whole}`);
    setText(byId("replay-note"), this.#noteWords());
    const [captioned, listed, filled] = [memory.captions.on, !byId("replay-chapters").hidden, document.fullscreenElement];
    dress(byId("replay-play"), paused ? "play" : "pause", paused ? t("Play") : t("Pause"));
    dress(byId("replay-caption"), "captions", captioned ? t("Hide captions") : t("Show captions"), captioned ? "on" : "");
    dress(byId("replay-list"), "chapters", listed ? t("Hide chapters") : t("Show chapters"), listed ? "on" : "");
    dress(byId("replay-fill"), filled ? "shrink" : "expand", filled ? t("Leave full screen") : t("Full screen"));
    language.hidden = !captioned || language.length < 2;

    const said = contents.captions.filter((note) => captioned && note.at <= currentTime && note.at > currentTime - captionLasts && note.language === language.value);
    const lines = said.slice(-mostCaptions).map(({ text }) => element("p", { lang: language.value, dir: "auto" }, text));
    if (byId("replay-captions").textContent !== lines.map((line) => line.textContent).join("")) byId("replay-captions").replaceChildren(...lines);
    const current = contents.chapters.filter(({ at }) => at <= currentTime + 0.01).length - 1;
    const [marked, due] = [byId("replay-chapters").querySelector("[aria-current]"), byId("replay-chapters").children[current]];
    if (marked === due) return;
    marked?.removeAttribute("aria-current");
    due?.setAttribute("aria-current", "true");
  }

  #noteWords() {
    const { cutOff, lacks, contents } = this.#player;
    if (!contents.live && !contents.duration) return t("This recording has nothing to play. All of it may have been cut.");
    if (sound.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA || sound.ended) {
      return lacks ? t("This browser cannot show this part’s picture, which is H.264.") : sound.muted ? t("There is no sound. Connect speakers, and open the recording again.") : "";
    }
    if (cutOff) return t("Connection lost. Reconnecting…");
    if (contents.live && !contents.duration) return t("The recording has only just begun. It will play in a moment.");
    return contents.live && contents.duration - sound.currentTime < 1 ? t("You have caught up with the meeting.") : t("Loading…");
  }

  /** Leaves the buttons that are still right, since one may have the focus. @param {Contents} contents */
  #list({ chapters, captions, missing, interrupted, languages = [] }) {
    const gaps = [gapWords((spans) => t("Part of this recording is missing {spans}.", { spans }), missing), gapWords((spans) => t("The recording was interrupted {spans}.", { spans }), interrupted)];
    setText(byId("replay-missing"), gaps.join(" ").trim());
    const list = byId("replay-chapters");
    for (const [index, { at, text, seen = at }] of chapters.entries()) {
      const button = element("button", { type: "button", onclick: () => this.#player.seek(sound.paused ? seen : at) }, element("time", {}, clockWords(at)), " ", element("bdi", {}, text));
      const old = list.children[index];
      if (!old) list.append(button);
      else if (old.textContent !== button.textContent) old.replaceWith(button);
    }
    while (list.children.length > chapters.length) list.lastElementChild?.remove();
    const tags = [...new Set(captions.map((note) => note.language ?? ""))];
    if (tags.length !== language.length) language.replaceChildren(...tags.map((tag) => languageOption(tag, tag === favourite(tags))));
    const chosen = heard.length > 0 ? heard.value : memory.heard;
    if (heard.length !== languages.length + 1) heard.replaceChildren(new Option(t("Original sound"), ""), ...languages.map((tag) => languageOption(tag, tag === chosen)));
    heard.hidden = languages.length === 0;
    byId("replay-caption").hidden = !tags.length;
    byId("replay-list").hidden = !chapters.length;
    byId("replay-fill").hidden = !document.fullscreenEnabled;
  }
}

// The organiser's bar under the player, which cuts where that stands.

import { APIError } from "./api.js";
import { byId, element, setText } from "./dom.js";
import { clockWords } from "./replay.js";
import { button, hint, Outcome, row } from "./tasks.js";

/** @import { API } from "./api.js" */
/** @import { Gap } from "./archive.js" */
/** @import { Player } from "./player.js" */

/** A shorter wait for the picture is not worth a word. In seconds. */
const briefBlackout = 1;

/** @param {Gap} cut */
function cutWords({ from_s: from, to_s: to }) {
  if (!to) return from ? `The end, from ${clockWords(from)}` : "All of it";
  return from ? `${clockWords(from)} to ${clockWords(to)}` : `The start, up to ${clockWords(to)}`;
}

export class Cutter {
  #api;
  #path;
  #player;
  /** @type {Gap[]} */
  #cuts = [];
  /** What they were before each change. @type {Gap[][]} */
  #earlier = [];
  /** Where the passage begins that is being marked. @type {number | undefined} */
  #from;
  #outcome = new Outcome();
  /** Each press waits for those before it. A failure drops the ones that wait, so its words stay. */
  #last;
  #failures = 0;
  #mark = button("", () => this.#markHere());
  #unmark = button("Cancel the cut", () => this.#setMark(undefined));
  #undo = button("Undo", () => this.#earlier.length > 0 && this.#change("Undone.", () => this.#earlier.at(-1) ?? this.#cuts, true));
  #list = element("ul", { ariaLabel: "What is cut" });

  /**
   * @param {API} api
   * @param {string} path Of the recording's cuts.
   * @param {Player} player
   * @param {AbortSignal} signal Closes it.
   */
  constructor(api, path, player, signal) {
    this.#api = api;
    this.#path = path;
    this.#player = player;
    const trim = (/** @type {string} */ words, /** @type {(here: number) => Gap} */ cut) => button(words, () => this.#cut(cut(player.recordedAt)));
    const bar = element("div", { id: "replay-cutter", role: "group", ariaLabel: "Cutting", lang: "en" },
      row(trim("Start here", (here) => ({ from_s: 0, to_s: here })), trim("End here", (here) => ({ from_s: here })), this.#mark, this.#unmark, this.#undo, this.#outcome.node),
      hint("Viewers and downloads get only what plays here. A cut is widened to even seconds. Its times are those of the uncut recording."), this.#list);
    byId("replay-controls").after(bar);
    signal.addEventListener("abort", () => bar.remove());
    this.#setMark(undefined);
    this.#last = this.#outcome.run("", () => this.#load());
  }

  /** @param {number | undefined} from */
  #setMark(from) {
    if (document.activeElement === this.#unmark) this.#mark.focus();
    [this.#from, this.#unmark.hidden] = [from, from === undefined];
    setText(this.#mark, from === undefined ? "Cut from here" : `Cut from ${clockWords(from)} to here`);
  }

  #markHere() {
    const [from, here] = [this.#from, this.#player.recordedAt];
    if (from !== here) this.#setMark(from === undefined ? here : undefined);
    if (from !== undefined) this.#cut({ from_s: Math.min(from, here), to_s: Math.max(from, here) });
  }

  /** @param {Gap} cut */
  #cut(cut) {
    if (cut.to_s === cut.from_s) this.#outcome.say("That would cut nothing. Move to another place first.", true);
    else this.#change("Cut.", () => [...this.#cuts, cut]);
  }

  /**
   * @param {string} words
   * @param {() => Gap[]} wanted
   */
  #change(words, wanted, undoes = false) {
    const failures = this.#failures;
    const save = async () => {
      const [before, cuts, { body, version }] = [this.#cuts, wanted(), await this.#api.get(this.#path)];
      const unseen = new Error("somebody else has changed the cuts, so look at them again");
      try {
        if (JSON.stringify(body.cuts) !== JSON.stringify(before)) throw unseen;
        await this.#api.call("PUT", this.#path, { body: { cuts }, version }).catch((error) => Promise.reject(error instanceof APIError && error.status === 412 ? unseen : error));
        this.#earlier = undoes ? this.#earlier.slice(0, -1) : [...this.#earlier, before];
      } catch (error) {
        this.#earlier = []; // or an undo could take out a cut that is not this person's
        throw error;
      } finally {
        await this.#load();
      }
      return words;
    };
    const counted = () => save().catch((error) => (this.#failures++, Promise.reject(error)));
    this.#last = this.#last.then(() => (failures === this.#failures ? this.#outcome.run("Saving…", counted) : undefined));
  }

  async #load() {
    this.#cuts = (await this.#api.get(this.#path)).body.cuts;
    await this.#player.refresh();
    if (this.#list.contains(document.activeElement)) this.#undo.focus();
    this.#undo.ariaDisabled = String(this.#earlier.length === 0);
    this.#list.replaceChildren(...this.#cuts.map((cut) => this.#itemFor(cut)));
  }

  /** @param {Gap} cut */
  #itemFor(cut) {
    const replace = (/** @type {string} */ words, /** @type {Gap[]} */ ...rest) => () => this.#change(words, () => [...this.#cuts.filter((other) => other.from_s !== cut.from_s), ...rest]);
    const item = element("li", {}, cutWords(cut), Object.assign(button("Restore", replace("Restored.")), { ariaLabel: `Restore: ${cutWords(cut)}` }));
    const black = this.#player.contents.blackouts?.find(({ resumes_s: at }) => at === cut.to_s);
    if (!black || black.duration_s < briefBlackout) return item;
    item.append(element("span", { className: "faint" }, `The picture is black for ${Math.round(black.duration_s)} s after it.`));
    if (black.keyframe_s > cut.from_s) item.append(button(`End it at ${clockWords(black.keyframe_s)}, to keep the picture`, replace("Shortened.", { ...cut, to_s: black.keyframe_s })));
    return item;
  }
}

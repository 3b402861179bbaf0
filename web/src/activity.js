import { Emitter } from "./async.js";
import { Posts, Tries } from "./posts.js";

/** @import { Cursor } from "./posts.js" */
/** @import { Message } from "./protocol.js" */

/** @typedef {"chat" | "question" | "poll" | "caption"} ItemKind */
/** @typedef {"open" | "pending" | "answered" | "closed" | "deleted"} ItemState */
/** @typedef {"like" | "love" | "clap" | "laugh" | "wow" | "celebrate"} Reaction */
/** @typedef {{stage_chat?: boolean, slow_seconds?: number, approval?: boolean, named_only?: boolean}} Rules */
/** @typedef {{id: string, at: number}} Place */

/**
 * A chat line, a question, a poll or a caption. Its name, text and options are untrusted text.
 * @typedef {object} Item
 * @property {string} id
 * @property {number} at In milliseconds since 1970.
 * @property {ItemKind} kind
 * @property {string} text
 * @property {string} [participant]
 * @property {string} [name]
 * @property {boolean} [anonymous]
 * @property {string[]} [options]
 * @property {string} [language]
 * @property {string} [of] The id of the caption that this one translates.
 * @property {boolean} [backstage] The audience never sees it.
 * @property {ItemState} [state] Absent while it is open.
 * @property {number[]} [votes] The total of each option, or a question's upvotes.
 */

/** @typedef {Pick<Item, "kind" | "text" | "anonymous" | "options" | "language" | "backstage">} Draft */

/**
 * What a relay tells of the activity.
 * @typedef {object} Notice
 * @property {boolean} [begins]
 * @property {boolean} [older]
 * @property {boolean} [complete]
 * @property {Place} [earlier]
 * @property {Item[]} [items]
 * @property {string[]} [gone]
 * @property {Record<string, number[]>} [totals]
 * @property {Record<string, number>} [mine]
 * @property {Partial<Record<Reaction, number>>} [reactions]
 * @property {Rules} [rules]
 * @property {number} [version]
 */

/**
 * @typedef {object} Events
 * @property {void} change The items, rules, choices or what waits may have changed.
 * @property {Item} item One has been posted since the first join. Each comes once, in its author's order, whatever relays fail.
 * @property {Partial<Record<Reaction, number>>} reactions Those since the last.
 */

/** @typedef {{type: string} & Record<string, unknown>} Request */

/**
 * A meeting's questions, polls, chat, captions and reactions. A request resolves once it would survive a crash. A post or a vote
 * waits until a relay can judge it, or the meeting ends. The rest wait out a failover, and then reject as a host's action does.
 * @extends {Emitter<Events>}
 */
export class Activity extends Emitter {
  /** What a host has set. @type {Readonly<Rules>} */
  rules = {};
  /** @type {Map<string, Item>} */
  #items = new Map();
  /** For each that has ever come, the version by which it was deleted, or zero. @type {Map<string, number>} */
  #deleted = new Map();
  /** The ids from an earlier connection that the present one has not listed yet. @type {Set<string>} */
  #doubted = new Set();
  /** @type {Record<string, number>} */
  #mine = {};
  /** @type {Place | undefined} */
  #earlier;
  #version = 0;
  /** The last version that a relay has told, less the page's clock then. It runs on, so as to beat what another tab has done beyond a cut. */
  #epoch = 0;
  /** The date of the first page. @type {number | undefined} */
  #joinedAt;
  /** When the first join was answered, by this page's clock. The first notice can come a second later. @type {number | undefined} */
  #answeredAt;
  /** The date of each author's latest item. @type {Map<string | undefined, number>} */
  #read = new Map();
  /** @type {Set<Draft>} */
  #waiting = new Set();
  /** The last vote on each item that has no answer, and whether news of the item's choice has come since. @type {Map<string, {choice: number, told: boolean}>} */
  #voting = new Map();
  #request;
  #posts;
  #rehearses;

  /**
   * @param {(request: Request, onsend?: () => void, patience?: number) => Promise<Message>} request
   * @param {(kind: ItemKind) => boolean} rehearses Whether what is posted now is for the stage only.
   * @param {Cursor} [cursor]
   */
  constructor(request, rehearses, cursor) {
    super();
    this.#request = request;
    this.#posts = new Posts(request, cursor);
    this.#rehearses = rehearses;
  }

  /** Those of a kind, oldest first. An item that changes is replaced. @param {ItemKind} kind */
  items(kind) {
    return [...this.#items.values()].filter((item) => item.kind === kind).sort((a, b) => a.at - b.at || (a.id < b.id ? -1 : 1));
  }

  /** This person's vote on an item, or zero. @param {string} id */
  choice(id) {
    return this.#mine[id] ?? 0;
  }

  /** This client's posts that no relay has confirmed yet, oldest first. @returns {Draft[]} */
  get waiting() {
    return [...this.#waiting];
  }

  /** Likewise its last vote on an item, if there is one. @param {string} id */
  waitingChoice(id) {
    return this.#voting.get(id)?.choice;
  }

  /** Whether a host has deleted an item, also one that this person never saw. @param {string} id */
  isDeleted(id) {
    return Boolean(this.#deleted.get(id));
  }

  /** Whether the chat has lines before those of `items`. */
  get hasEarlier() {
    return Boolean(this.#earlier);
  }

  async loadEarlier() {
    const before = this.#earlier;
    if (!before) return;
    const { activity = {} } = await this.#ask({ type: "history", before });
    if (this.#earlier !== before) return;
    this.#earlier = activity.earlier;
    this.apply({ ...activity, older: true });
  }

  /**
   * Resolves with the item's id, and whether it waits for a host's approval.
   * @param {Draft} draft
   * @param {string} [key] Random. A draft that is posted again with it, as after a reload, makes no second item.
   */
  async post(draft, key = randomKey()) {
    const written = { ...draft, backstage: draft.backstage || this.#rehearses(draft.kind) };
    const request = { type: "post", key, item: written };
    this.#waiting.add(written);
    this.emit("change", undefined);
    try {
      const { item } = await (draft.anonymous ? this.#insist(request) : this.#posts.send(request, draft.kind === "caption"));
      return { id: item?.id ?? "", pending: item?.state === "pending" };
    } finally {
      this.#waiting.delete(written);
      this.emit("change", undefined);
    }
  }

  /**
   * @param {string} id
   * @param {number} choice A poll's option, counted from 1, or 1 for an upvote. Zero takes a vote back.
   * @param {number} [version] From `nextVersion`. A vote that is repeated with it, as after a reload, undoes no later one.
   */
  async vote(id, choice, version = this.nextVersion()) {
    const request = { type: "vote", target: id, choice, version, key: randomKey() };
    this.#version = Math.max(this.#version, version);
    const ballot = { choice, told: false };
    this.#voting.set(id, ballot);
    this.emit("change", undefined);
    try {
      await this.#insist(request);
      if (this.#voting.get(id) === ballot && !ballot.told) this.#mine[id] = choice; // the news may follow the ack
    } finally {
      if (this.#voting.get(id) === ballot) this.#voting.delete(id);
      this.emit("change", undefined);
    }
  }

  /** A version above all that this client has seen and done, whichever relay gets it and whenever. */
  nextVersion() {
    return (this.#version &&= 1 + Math.max(this.#version, Math.floor(this.#epoch + performance.now())));
  }

  /** It goes to no second relay, where it would count twice. @param {Reaction} reaction */
  async react(reaction) {
    await this.#ask({ type: "react", reaction }, 0);
  }

  /**
   * Lets a host approve or answer a question, close a poll, or delete any item.
   * @param {string} id
   * @param {Exclude<ItemState, "pending">} state
   */
  async setState(id, state) {
    await this.#decide({ type: "set_state", target: id, state });
  }

  /**
   * Lets a host replace the rules.
   * @param {Rules} rules
   * @param {Rules} [was] Then only those that differ from these are replaced, and another host's changes stand.
   */
  async setRules(rules, was) {
    await this.#decide({ type: "set_rules", rules, ...(was && { was }) });
  }

  /** How many milliseconds ago an item was posted, by the relays' clock. @param {Item} item */
  ageOf({ at }) {
    return this.#epoch + performance.now() - at;
  }

  /** The meeting calls this. */
  noteAnswer() {
    this.#answeredAt ??= performance.now();
  }

  /** The meeting calls this. @param {Notice} notice */
  apply({ begins, older, complete, earlier, items = [], gone = [], totals = {}, mine, reactions, rules, version = 0 }) {
    const joinedAt = this.#joinedAt ?? version - (this.#answeredAt === undefined ? 0 : performance.now() - this.#answeredAt);
    const fresh = older ? [] : items.filter((item) => (this.#joinedAt === undefined ? version > 0 && item.at > joinedAt : this.#isNews(item, joinedAt, begins)));
    if (begins) {
      this.#joinedAt = joinedAt;
      this.#doubted = new Set(this.#items.keys());
      this.#earlier = earlier;
      this.#mine = {};
    }
    for (const item of items.filter(({ id, at }) => !this.isDeleted(id) || at > (this.#deleted.get(id) ?? 0))) {
      this.#items.set(item.id, item);
      this.#deleted.set(item.id, 0);
      this.#doubted.delete(item.id);
      if (item.participant) this.#read.set(item.participant, Math.max(item.at, this.#read.get(item.participant) ?? 0));
    }
    for (const [id, votes] of Object.entries(totals)) {
      const item = this.#items.get(id);
      if (item) this.#items.set(id, { ...item, votes });
    }
    for (const id of gone) this.#deleted.set(id, version || Infinity); // after an erasure its id can be posted anew
    for (const id of complete ? [...gone, ...this.#doubted] : gone) this.#items.delete(id);
    Object.assign(this.#mine, mine);
    for (const [id, ballot] of this.#voting) ballot.told ||= id in (mine ?? {});
    this.rules = rules ?? this.rules;
    this.#version = Math.max(this.#version, version);
    if (version) this.#epoch = Math.max(version - performance.now(), begins ? -Infinity : this.#epoch); // a notice may have waited
    for (const item of fresh) this.emit("item", item);
    if (reactions) this.emit("reactions", reactions);
    this.emit("change", undefined);
  }

  /**
   * A relay that lags sends as news what the first page left out as history. And a page may have a caption that was withheld.
   * @param {Item} item
   * @param {number} joinedAt
   * @param {boolean} [paged]
   */
  #isNews({ id, at, kind, participant }, joinedAt, paged) {
    const mayBePassed = at <= joinedAt || (paged && kind === "caption");
    return !this.#deleted.has(id) && (!mayBePassed || at >= (this.#read.get(participant) ?? 0));
  }

  /** @param {Request} request */
  #insist(request) {
    const tries = new Tries(request);
    return tries.untilJudged(() => this.#request(request, tries.onsend));
  }

  /** @param {Request} request */
  #decide(request) {
    return this.#ask({ ...request, version: this.nextVersion() });
  }

  /**
   * The key keeps one request's reply from settling another.
   * @param {Request} request
   * @param {number} [patience]
   */
  #ask(request, patience) {
    return this.#request({ ...request, key: randomKey() }, undefined, patience);
  }
}

export const randomKey = () => Array.from(crypto.getRandomValues(new Uint32Array(4)), (part) => part.toString(36).padStart(7, "0")).join("");

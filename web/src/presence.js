/** The least silence that a join tells of, in milliseconds. */
const absence = 5000;
/**
 * A silence this long has ended the client's sources. It lasts until a new home connects, or the old one has been heard
 * for an absence, since a page that wakes first reads what has waited.
 */
const sourceLife = 20_000;

/** When the client was last in its meeting. It goes by the date, since `performance.now` may stop while a device sleeps. */
export class Presence {
  /** @type {number | undefined} */
  #at;
  /** @type {number | undefined} */
  #backAt;

  /** A new home has connected. @param {number} now */
  arrive(now) {
    [this.#at, this.#backAt] = [now, undefined];
  }

  /** A connected home is being heard. @param {number} now */
  note(now) {
    if (now - (this.#at ?? now) < sourceLife || now - (this.#backAt ?? now) >= absence) this.arrive(now);
    else this.#backAt ??= now;
  }

  /** @param {number} now */
  awayMs(now) {
    const away = now - (this.#at ?? now);
    return away < absence ? undefined : away;
  }
}

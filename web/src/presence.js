/**
 * The least silence that a join tells of, in milliseconds. It ends once a home has been heard for as long, since a
 * page that wakes first reads what has waited.
 */
const absence = 5000;

/** When the client was last in its meeting. It goes by the date, since `performance.now` may stop while a device sleeps. */
export class Presence {
  /** @type {number | undefined} */
  #at;
  /** @type {number | undefined} */
  #backAt;

  /** A connected home is being heard. @param {number} now */
  note(now) {
    if (now - (this.#at ?? now) < absence || now - (this.#backAt ?? now) >= absence) [this.#at, this.#backAt] = [now, undefined];
    else this.#backAt ??= now;
  }

  /** @param {number} now */
  awayMs(now) {
    const away = now - (this.#at ?? now);
    return away < absence ? undefined : away;
  }
}

/** Later than a healthy relay's word that a source has stalled or is still, and within the 3 s that are promised. In milliseconds. */
const stalledAfter = 2600;

/**
 * Notices a source whose frames do not come, which a relay in trouble may be unable to say. It counts on
 * while a relay has given a reason, since that lapses when the client moves.
 */
export class Stalls {
  /** For each source that is expected. @type {Map<number, {since: number, stalled: boolean}>} */
  #waits = new Map();
  #onchange;
  #timer = 0;

  /** @param {() => void} onchange */
  constructor(onchange) {
    this.#onchange = onchange;
  }

  /** @param {number[]} sources All from which frames should come. */
  expect(sources) {
    this.#waits = new Map(sources.map((id) => [id, this.#waits.get(id) ?? { since: performance.now(), stalled: false }]));
    this.#check();
  }

  /** @param {number} source */
  noteFrame(source) {
    const wait = this.#waits.get(source);
    if (!wait) return;
    wait.since = performance.now();
    if (wait.stalled) this.#check();
  }

  /** @param {number} source */
  has(source) {
    return this.#waits.get(source)?.stalled ?? false;
  }

  #check = () => {
    let soonest = Infinity;
    for (const wait of this.#waits.values()) {
      const left = wait.since + stalledAfter - performance.now();
      if (wait.stalled !== left <= 0) this.#onchange();
      wait.stalled = left <= 0;
      if (left > 0) soonest = Math.min(soonest, left);
    }
    clearTimeout(this.#timer);
    if (soonest < Infinity) this.#timer = setTimeout(this.#check, soonest);
  };
}

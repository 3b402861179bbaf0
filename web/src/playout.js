// A browser sizes its jitter buffers by the packets that come on time, so a repair or a slow keyframe still shows as a stop.
// On a line that has them, everything is played a little later. A clean line is left to the browser.

/** All times are in milliseconds. */
const longestDelay = 300;
/** A keyframe takes about this long on a line that is too thin for its view. */
const thinDelay = 220;
/** A loss takes this long to show, besides the round trip of its repair. */
const noticing = 70;
/** The delay moves by this much or more, since sound must be stretched to follow it. */
const step = 50;
/** It rises by no more than this at a time, since the picture stands still meanwhile. */
const longestRise = 110;
/** The requests for repairs that make a line lossy, for each packet of so many readings. */
const leastLoss = 0.003;
const readings = 10;

/** Works out the least playout delay of one connection. */
export class Playout {
  delay = 0;
  /** The last readings, with running totals. @type {{packets: number, lost: number, thin: boolean}[]} */
  #totals = [];

  /**
   * Takes a reading, about once a second, and reports whether the delay has changed.
   * @param {Iterable<any>} stats
   * @param {boolean} thin
   */
  update(stats, thin) {
    const total = { packets: 0, lost: 0, thin };
    let roundTrip = 0;
    for (const one of stats) {
      if (one.type === "candidate-pair" && one.nominated && one.responsesReceived) roundTrip = (1000 * one.totalRoundTripTime) / one.responsesReceived;
      if (one.type !== "inbound-rtp" || one.kind !== "video") continue;
      total.packets += one.packetsReceived ?? 0;
      total.lost += one.nackCount ?? 0;
    }
    const [first = total] = (this.#totals = [...this.#totals, total].slice(-readings - 1));
    // Once it has begun, a fifth of the loss keeps it.
    const lossy = total.lost - first.lost > (total.packets - first.packets) * (this.delay ? leastLoss / 5 : leastLoss);
    const wasThin = this.#totals.some((reading) => reading.thin); // notices come and go with the speaker
    const wanted = Math.min(Math.max(lossy ? roundTrip + noticing : 0, wasThin ? thinDelay : 0), longestDelay);
    if (Math.abs(wanted - this.delay) < step) return false;
    this.delay = Math.round(Math.min(wanted, this.delay + longestRise));
    return true;
  }
}

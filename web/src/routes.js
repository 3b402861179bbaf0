/** @typedef {"any" | "tcp" | "turn" | "https"} Route Which of a relay's candidates a connection may use, and how. The last is no WebRTC. */
/** @typedef {{sent: number, received: number, largest?: number}} Counts A relay's, of packets, with the largest RTP that it has got since the last look. */

/** A route that has failed is passed over for this long, in milliseconds. The person may have changed networks by then. */
const avoidFor = 600_000;
/** So many looks in a row, a second apart, in which media was sent and none came through. */
const starvedLooks = 4;
/** More packets than this in a look are not lost by chance, and are more than ICE checks. */
const fewPackets = 3;
/** An RTP header and the shortest SRTP tag, which a browser leaves out of its counts of bytes. */
const leastOverhead = 22;

/**
 * A browser keeps to the first path that answers an ICE check, even if a firewall then drops DTLS or RTP.
 * After such a failure the next connection may use only TCP, and then only TURN over TCP or TLS.
 * A relay's own TURN server costs each join a TLS connection, so it is added only once media has been blocked.
 */
export class Routes {
  /** @type {Route} */
  #route = "any";
  #chosenAt = 0;
  #blockedAt = -Infinity;
  #officeFailedAt = -Infinity;
  /** The last whose media did not get through. @type {Passage | undefined} */
  #failed;
  /** The connection before this one carried media to its end, so a handshake that stalls is put down to loss or a busy relay. */
  #proven = false;

  /** Whether to try a relay inside the office. One who is on its guest network, or on a VPN, may have no way there. */
  get office() {
    return performance.now() - this.#officeFailedAt >= avoidFor;
  }

  passOverOffice() {
    this.#officeFailedAt = performance.now();
  }

  /** @param {Passage} [former] */
  next(former) {
    const now = performance.now();
    this.#proven = Boolean(former?.secured) && former !== this.#failed;
    if (former?.relayed) this.#blockedAt = now;
    return new Passage(now - this.#chosenAt < avoidFor ? this.#route : "any", now - this.#blockedAt < avoidFor);
  }

  /**
   * Follows a connection whose media did not get through, and reports whether its relay deserves another try.
   * @param {Passage} passage
   */
  passOver(passage) {
    const { route, offered, failedLate, secured } = (this.#failed = passage);
    this.#blockedAt = performance.now();
    if (route === "any" && !failedLate) return false; // no narrower route can do better
    if (failedLate && !secured && this.#proven) return false;
    this.#route = offered[offered.indexOf(route) + 1] ?? "any";
    this.#chosenAt = performance.now();
    return this.#route !== "any";
  }
}

/** One connection's route, and how far its media has come. */
export class Passage {
  /** The routes that its relay has. @type {Route[]} */
  offered = ["any"];
  /** Its handshake is over. */
  secured = false;
  /** Its path answers ICE checks, and carries no handshake or no media. */
  failedLate = false;
  /** The same, of a connection that is up, and beyond doubt. */
  starved = false;
  /** Only a TURN server has passed its checks. */
  relayed = false;

  /** @type {{responses: number, came: number, went: number, resent: number, resentBytes: number} & Counts | undefined} */
  #last;
  #lack = { looks: 0, responses: 0 };
  /** Resends, each look's on average of this size or more, since the relay last got a packet as large. */
  #tooLarge = { size: Infinity, looks: 0, packets: 0 };

  /**
   * @param {Route} route
   * @param {boolean} wantsTURN The relay's own.
   */
  constructor(route, wantsTURN = false) {
    this.wantsTURN = wantsTURN;
    this.route = route;
  }

  /**
   * @param {RTCIceServer[]} [iceServers]
   * @returns {RTCConfiguration}
   */
  configure(iceServers = []) {
    const isStream = (/** @type {string} */ url) => /^turns:|^turn:.*transport=tcp/.test(url);
    const streams = iceServers.map((server) => ({ ...server, urls: [server.urls].flat().filter(isStream) })).filter(({ urls }) => urls.length > 0);
    if (streams.length > 0) this.offered.push("turn");
    return this.route === "turn" && streams.length > 0 ? { iceServers: streams, iceTransportPolicy: "relay" } : { iceServers };
  }

  /** Returns a relay's answer with only the candidates of this route. @param {string} sdp */
  restrict(sdp) {
    if (!/^a=candidate:\S+ \d+ tcp /im.test(sdp)) return sdp;
    this.offered.splice(1, 0, "tcp");
    return this.route === "tcp" ? sdp.replace(/^a=candidate:\S+ \d+ udp .*\r?\n/gim, "") : sdp;
  }

  /**
   * Call it every second.
   * @param {Iterable<any>} stats
   * @param {Counts | undefined} counts The relay's latest.
   */
  look(stats, counts) {
    const all = [...stats];
    const sum = (/** @type {string} */ type, /** @type {string} */ field) => all.reduce((total, one) => total + (one.type === type ? (one[field] ?? 0) : 0), 0);
    const uplink = { went: sum("outbound-rtp", "packetsSent"), resent: sum("outbound-rtp", "retransmittedPacketsSent"), resentBytes: sum("outbound-rtp", "retransmittedBytesSent") };
    const now = { responses: sum("candidate-pair", "responsesReceived"), came: sum("candidate-pair", "bytesReceived"), ...uplink, sent: 0, received: 0, ...counts };
    const last = this.#last ?? now;
    this.#last = now;
    const down = now.came === last.came && now.sent - last.sent > fewPackets;
    const up = now.went - last.went > 2 * fewPackets && now.received - last.received <= fewPackets && now.received + now.sent > last.received + last.sent;
    this.#lack = down || up ? { ...this.#lack, looks: this.#lack.looks + 1 } : { looks: 0, responses: now.responses };
    this.starved ||= this.#lack.looks >= starvedLooks && now.responses > this.#lack.responses + 1;
    this.starved ||= this.#isNarrow(now.resent - last.resent, now.resentBytes - last.resentBytes, now.largest);

    const good = all.filter(({ type, state, responsesReceived }) => type === "candidate-pair" && (responsesReceived > 0 || state === "succeeded"));
    const passed = good.length > 0;
    this.relayed = passed && good.every((pair) => all.find(({ id }) => id === pair.localCandidateId)?.relayProtocol);
    this.secured = all.some(({ dtlsState }) => dtlsState === "connected") || now.sent + now.went > 0;
    const carried = sum("inbound-rtp", "packetsReceived") > 0 || all.some(({ type }) => type === "remote-inbound-rtp");
    this.failedLate = this.starved || (passed && !carried && (!this.secured || now.sent + now.went > fewPackets));
  }

  /**
   * Whether the way up passes only small packets, and there is another route. The large ones are then resent, and none comes.
   * @param {number} packets Resent since the last look.
   * @param {number} bytes
   */
  #isNarrow(packets, bytes, largest = 0) {
    if (largest >= this.#tooLarge.size) this.#tooLarge = { size: Infinity, looks: 0, packets: 0 };
    const [before, size] = [this.#tooLarge, bytes / packets + leastOverhead];
    if (packets > 0 && largest > 0 && size > largest) this.#tooLarge = { size: Math.min(size, before.size), looks: before.looks + 1, packets: before.packets + packets };
    return this.route === "any" && this.offered.length > 1 && this.#tooLarge.looks >= starvedLooks && this.#tooLarge.packets > starvedLooks * fewPackets;
  }
}

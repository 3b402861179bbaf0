import assert from "node:assert/strict";
import { test } from "node:test";

import { Passage, Routes } from "../src/routes.js";

const answer = "a=candidate:1 1 udp 9 192.0.2.1 7001 typ host\r\na=candidate:2 1 tcp 8 192.0.2.1 443 typ host tcptype passive\r\n";
const servers = [{ urls: ["stun:a.test", "turn:a.test", "turn:a.test?transport=tcp", "turns:a.test:443"] }];
const pair = (responsesReceived, bytesReceived = 0) => ({ type: "candidate-pair", responsesReceived, bytesReceived });

test("after each late failure the next route is narrower, and after the last all are tried again", () => {
  const routes = new Routes();
  const attempt = (responses) => {
    const passage = routes.next();
    const { iceServers, iceTransportPolicy = "all" } = passage.configure(servers);
    const transports = passage.restrict(answer).match(/ (udp|tcp) /g).join("").trim();
    passage.look([pair(responses)], undefined);
    return [transports, iceTransportPolicy, iceServers[0].urls.length, routes.passOver(passage)];
  };
  assert.deepEqual(attempt(0), ["udp  tcp", "all", 4, false], "with no check answered, the fault is the relay's");
  assert.deepEqual(attempt(1), ["udp  tcp", "all", 4, true]);
  assert.deepEqual(attempt(0), ["tcp", "all", 4, true]);
  assert.deepEqual(attempt(1), ["udp  tcp", "relay", 2, false]);
  assert.equal(routes.next().route, "any");
});

test("a connection is starved only if media is sent, none comes, and checks are answered", () => {
  const starved = (look) => {
    const passage = new Passage("any");
    for (let second = 0; second < 10; second++) passage.look(...look(second));
    return passage.starved;
  };
  const sending = (second) => ({ type: "outbound-rtp", packetsSent: 50 * second });
  assert.equal(starved((s) => [[pair(s)], { sent: 50 * s, received: s }]), true, "down");
  assert.equal(starved((s) => [[pair(s, s), sending(s)], { sent: s, received: s }]), true, "up");
  assert.equal(starved((s) => [[pair(s)], { sent: 0, received: s }]), false, "idle");
  assert.equal(starved((s) => [[pair(1)], { sent: 50 * s, received: 0 }]), false, "cut altogether");
  assert.equal(starved((s) => [[pair(s, s), sending(s)], { sent: 0, received: 0 }]), false, "no pong has come");
  assert.equal(starved((s) => [[pair(s, s), sending(s)], { sent: 50 * s, received: 25 * s }]), false, "lossy");
});

test("a relay's own TURN server is wanted after a block, and for as long as only TURN passes", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const routes = new Routes();
  const first = routes.next();
  routes.passOver(first);
  const second = routes.next(first);
  assert.deepEqual([first.wantsTURN, second.wantsTURN], [false, true]);
  for (const relayProtocol of ["tls", undefined]) {
    now += 3_600_000;
    second.look([{ ...pair(1), localCandidateId: "a" }, { id: "a", relayProtocol }], undefined);
    assert.equal(routes.next(second).wantsTURN, Boolean(relayProtocol));
  }
});

test("one stalled handshake narrows no route that has just carried media", () => {
  const routesAfter = (blocked) => {
    const routes = new Routes();
    let passage = routes.next();
    passage.look([pair(1), { dtlsState: "connected" }], undefined);
    if (blocked) routes.passOver(passage);
    return [1, 2, 3].map(() => {
      passage = routes.next(passage);
      passage.restrict(answer);
      passage.look([pair(1)], undefined);
      routes.passOver(passage);
      return passage.route;
    });
  };
  assert.deepEqual([routesAfter(false), routesAfter(true)], [["any", "any", "tcp"], ["any", "tcp", "any"]]);
});

test("the way up is narrow only if large packets are resent for seconds, and none comes", () => {
  const narrow = (largest, sdp = answer) => {
    const passage = new Passage("any");
    passage.restrict(sdp);
    for (let s = 0; s < 20; s++) {
      const uplink = { type: "outbound-rtp", packetsSent: 90 * s, retransmittedPacketsSent: 20 * s, retransmittedBytesSent: 22_000 * s };
      passage.look([pair(s, s), uplink], { sent: s, received: 50 * s, largest: largest(s) });
    }
    return passage.starved;
  };
  assert.equal(narrow(() => 1000), true);
  assert.equal(narrow((s) => (s % 4 ? 100 : 1150)), false, "thin");
  assert.equal(narrow(() => undefined), false, "an older relay");
  assert.equal(narrow(() => 1000, ""), false, "no other route");
});

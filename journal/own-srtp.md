# SRTP is our own code; SDP, STUN and DTLS are pion's

## Problem

The all-hands is about 5 million packets a second, each encrypted for one attendee, and the lab decrypts
them all again. Measurements before the design had pion/srtp at 369 ns a packet over 2,000 keys and 1,144 ns
over 12,000, against 313 and 398 ns for bare AES-GCM. So the gap looked like cache misses in its bookkeeping.

## Options

`go test -bench Protect ./internal/webrtc/srtp`: 1,050-byte packets, another connection for each packet, 10 SSRCs
a connection, reused buffers. Median of three, in ns a packet, on a 32-core AMD EPYC virtual machine that had other work.

| Profile | Connections | pion/srtp 3.1.3 | Ours |
|---|---|---|---|
| AES-128-GCM | 250 | 647 | 529 |
| AES-128-GCM | 12,000 | 2,490 | 1,131 |
| AES-128-CM | 250 | 2,926 | 2,234 |
| AES-128-CM | 12,000 | 5,510 | 4,704 |

## Choice

Ours: about 400 lines on the standard library's AES, GCM and HMAC. It is 18% faster at one relay's size and
twice as fast when the keys do not fit the cache. It also returns an authentic repeat as such, where a replay filter would hide it, so
the lab can count a relay's duplicates. The price is security code to keep. A test compares it with pion byte for
byte across sequence rollovers, in both profiles, and stock pion and Chromium talk to it.

## Wrong guesses, and what is left

- Flat per-SSRC state was expected to bring 12,000 connections close to bare GCM. It did not: cost still doubles from
  250 to 12,000. The key schedules and GHASH tables, which the standard library allocates apart, are the likely misses.
- The first benchmark timed each SSRC's first packet too, and showed 1,441 against 1,946 ns. It now warms up.
- AES-CM costs four times GCM. `cipher.NewCTR` allocates for every packet, so the keystream is made a block at a
  time, without the pipelined assembly. That is the place to look if CM clients become common.
- On one-relay.yaml, protection is 17% of the relay's CPU, and 15 of those points are inside `Seal`. Sending is 37%.

## The handshake

The client sends its DTLS hello right behind its first ICE check, and the relay skips the cookie exchange, since
the check has proved the address. ICE and DTLS together take two round trips, where waiting for each in turn takes four; a
test counts the crossings. The first repeat of a flight comes after 200 ms, not pion's second, because a failover has only three.

The DTLS connection is muted and closed at the peer's first authentic SRTP or SRTCP packet. The research had only inferred
that browsers accept that. Chromium does: it went on sending and decoding through a 19 s test.

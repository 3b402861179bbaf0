# Paths that pass one stage and fail a later one

ICE picks the first path that answers a check of about 100 bytes, and a browser then keeps to it. Three kinds of network pass that check and little else:
a firewall that knows only STUN, one that passes DTLS and drops RTP, and a tunnel with a small MTU that tells nobody.
Each gave `media_blocked` for good, though TCP was open, because every retry had the same candidates.

## A small MTU: the relay's responses are as large as media

| Option | Outcome |
|---|---|
| The client infers it from statistics | Not built. Small packets keep coming, and the relay answers the loss by lowering the picture. What is left looks like a thin line, where TCP is worse. |
| The relay probes with large requests, and tells the client | Not built. It needs a message, and does nothing for a WHEP player. |
| **Fill each ICE response to 1,232 bytes** | Chosen. A narrow path fails ICE itself, so any browser takes TCP with no code of ours. |

The filler is an attribute that readers must ignore unless they know it. STUN's own `PADDING` must be understood, so it would not do.
It costs a browser about 4 kbps. It is sent only where the relay offers TCP, since a narrow path with no other way still carries sound.
It tests only the way down. [The way up](#narrow-only-on-the-way-up) needs a rule of its own.

The Go client declines the filler. It checks up to ten times a second just when its line is in trouble, and 100 kbps of responses would take a thin line's base layers.
It sends one large check and one small one every 5 s instead, which tests both ways. After ten large ones are lost, each beside a small one that is answered, it moves on.
Four would have been quicker, but at 10% loss each way that is a false alarm within hours. The first test of this passed with no fix, since its pictures were small.

## A firewall: the client narrows its candidates

After a connection whose checks were answered and whose media never came, the next may use only TCP, and the one after only TURN over TCP or TLS.
If no check was answered, the browser has tried every route, and the relay is blamed as before. The choice lasts ten minutes, since a slow handshake at a busy relay looks the same.

So one stall is excused where UDP has just carried the client's media, as in the rush after a crash. Somebody who has just moved behind a firewall pays one more try for that.
A first join has no such evidence, and its one stall still leads to TCP. Trying UDP again later was not built: a relay does not play on through a move that it has not asked for, so everybody behind a real firewall would lose 6 s.

In mid-meeting the check responses hid the cut. They count as hearing from the relay, and at a round trip above about 200 ms they come before six rounds have passed.
So a second rule compares the relay's packet counts, from its pongs, with what arrived.

The Go client had no TCP, and one counter for the addresses of all relays. It now has ICE-TCP, and a place in the list for each relay. The lab's crowd has no TCP, so its figures still show UDP alone.

| Fault, on loopback with one relay | Chromium plays over TCP after | The Go client |
|---|---|---|
| MTU of 1,000, from the start | 1.2 s | not timed |
| The same, in mid-meeting | 6.5 s | not timed |
| Only STUN, from the start | 6.9 s | at its join |
| The same, in mid-meeting | 10.9 s | 8 s |
| No RTP, from the start | 5.3 s | 8.5 s |

These are single runs of `TestAPathThatPassesChecksAndNoMediaGivesWayToTCP` and `TestAClientMovesOnToTCPAtWhateverStageUDPFails`. Most of the wait is one more try of UDP, since a cut looks the same at first.

## A WHEP player behind such a firewall

A player runs no code of ours, and chose UDP at every try.

| Option | Outcome |
|---|---|
| Refuse its UDP checks with 403 when no DTLS has come for 3.5 s | Built, and it failed. Chromium drops the pair, but it stops gathering at the first good pair, before it has a TCP candidate. When it had gathered all first, its unchecked TCP pairs went with the UDP ones. |
| Hold back every player's first UDP responses, so that TCP is checked too | Not built. All would start later for the sake of a few. |
| **Leave UDP out of the next answer to the same token** | Chosen. Chromium plays after 17 s if it starts again at `disconnected`. The mark is used once, so a player with no TCP loses one try. |

A player that never tries again, or comes back with another token or to another relay, is not helped. Nor are WHIP encoders, many of which have no TCP.

## Narrow only on the way up

A browser's checks, sound and small frames got through, so it stayed on UDP, for all 60 s of the test.
A pong now has the size of the largest packet since the last. The browser compares that with the mean size of its resends, which are the packets that were lost.
After four seconds in which those were larger, and none as large came, it moves on. That took 12 s in all, and needs no guess of the MTU.

## Extension ids above 14

The relay reads both forms of RFC 8285, and writes the one-byte form. So it takes a sender's high ids, and leaves a viewer's out of the answer, as an answer may.
Chromium with every id raised by 20 is seen as a sender. As a viewer it plays, with no transport-wide feedback and with slightly wrong colours. It does not offer such ids by itself, so the forwarding path keeps one form.

## A client that is quiet, or has closed

libnice sends no consent checks by default, only an unsigned indication every 25 s. Counting those would have meant a limit of over 50 s for a dead encoder too.
So the relay asks instead, after 7.5 s of silence. Every full ICE agent must answer, and the limit stays at 15 s.

The relay drops DTLS's goroutines after the handshake, so it never read a `close_notify`. For a guest it now keeps the state, and restores DTLS for a second when an alert comes.
Many players close and then send `DELETE`, which the first version answered with 404. So the session is remembered for 10 s.
A signalled client's alert is still ignored: a page that unloads closes its media and sends `leave` together, and the alert could end the connection first.

**Against RFC 7675.** Its text was not at hand, so this goes by what libjuice's and ffmpeg's sources and the drafts of WHIP quote of it.
Consent must expire after 30 s, and a relay stops after 15 s of silence. A guest's session that the relay ends is revoked at once, by `close_notify`.
Two things differ on purpose. Any authentic packet counts as consent, and not only a response to a check. And checks go more often than every 4 s: the Go client's every 2.5 s, and the relay's to a silent client every second.

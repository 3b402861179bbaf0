# Failover in a browser

## Problem

A killed relay closes its WebSocket, but a paused one says nothing, and a browser's ICE takes seconds to notice. A page cannot
send its own ICE checks as the Go client does. Pinging every 200 ms would be 60,000 messages a second from 12,000 attendees.

## Choices

- **Drawn frames count as signs of life**, so a page that plays video sends no pings.
- **Silence starts a search, and ends nothing.** The old connection is dropped only when another relay has said hello. If
  the client's own network was down, it carries on where it was.
- **Two late checks, not one.** After the page itself has stood still, its timer runs before the waiting pong.
- **No standby connection,** though [there is one now](back-in-half-a-second.md). It would double every relay's sockets. A killed relay costs a viewer 147 to 439 ms without it
  (three runs in Chromium, on loopback), and a paused one 619 to 775 ms.

## What failed

- **The floor was lost** after the speaker had changed relay twice: a viewer who then joined the speaker's relay got no video
  and no notice for 15 s. The Go client takes the floor again after a move, and the protocol's page did not say so. Now it does.
- **A promise that never settles.** In Firefox, a test hung for 60 s in `getStats()` during a failover. What is pending when a
  connection closes is dropped, and the join awaited `replaceTrack` in the same way, so a second failure at that moment would have
  ended failover for good. Both now race the close.
- **Firefox would not connect on loopback**, with `media.peerconnection.ice.loopback` set or with `force_interface`. It
  gathers only the default route's addresses until the page has a lasting camera permission.
- **Starved of CPU** (two cores at the lowest priority, under a load of about 100), gaps reached 12 and 25 s, and were not traced. At a load of
  about 60 the still-screen test failed once in Firefox with `source_unreachable`, which fits a false alarm.

## Behind a full queue, and a relay that stutters

Beside a CUBIC download on a 4 Mbps line with a queue of 1 s, the library said `reconnecting` twice in 50 s. One loss there holds up
both the frames and the WebSocket for seconds, while packets keep coming. So the bytes that `getStats()` counts are now a sign of life too,
read only while a ping is outstanding. And silence is not shown until it has lasted 1.5 s more, since another relay's handshake crosses the same
queue several times and the home is heard first. The same run then had no alarm. A paused relay cost a viewer 625 ms, as before.

A relay that is stopped for 370 ms at a time answers just often enough not to be silent. Two cures were built:

| Cure | Left after, in three or four runs |
|---|---|
| The browser suspects a relay with late pongs, and pings a rival at the same moments. A shared queue delays both. (`1a67010`) | 1.4 to 1.5 s |
| The relay notices the gaps between its own turns, and says `move` | 1.2 to 1.3 s |
| Both | 1.2 to 1.3 s |

The first was removed: 90 lines that added nothing, and a spare handshake for everybody on a slow line. It also did little while frames came in bursts
(11 s), because the jitter buffer smoothed them and no ping was sent. What remains in the browser is a notice: a camera with no frame for 2.2 s is `not_arriving`.

That notice lapsed at a move and left screens out. Extended to screens, it fired on every still one, because a calm relay takes up to 2.4 s to say `source_still`. It now waits 2.6 s, as the Go client does.

## Beside the crowd

`lab run --browsers 3` on smoke.yaml, lengthened to 30 s and with `east-1` crashing. The machine was busy and the run was void,
so only the comparison means anything. Medians, in ms:

| | Synthetic | Browser, arrived | Browser, shown |
|---|---|---|---|
| Switch excess | 58.5 | 54.2 | 89.8 |
| Resume on surviving relays | 578 | 572 | 602 |
| Resume when displaced | 576 | 570 | 588 |

The browsers differ by about their own playout, 28 ms. The first plan was to time only what is shown. That cannot tell a slow relay
from a jitter buffer, nor a replayed frame from a fresh one, so the probe reads each frame's tag in an encoded transform.

## The demo's guests

They meet apart from the crowd. In its meeting the script would take the floor from them every 2 s, and their taking it
would look to the audit like followers who never resume.

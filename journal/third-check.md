# A third independent check

**Problem.** [Two earlier checks](independent-check.md) left out sound, rulings, the API and webhooks, and many fixes had come since. So a new throwaway
recorder was written from the manual and the public Go client, without reading the relay's code.

## Set-up

Thirteen relay processes in regions of 5, 3, 3 and 2, on one machine. Every link goes through the recorder's own proxy, with five trunks of 20 to 60 ms and 0.5% loss.
9 cameras, 5 microphones and 150 attendees, of whom half listen and half resume in a new client with their token alone. Visitors, rulings, API calls and webhooks run throughout.

Ten plans have 205 events: kills with kept, empty and old disks, of a region and of all relays; pauses, also in quick succession; cuts and splits; thin and lossy trunks;
drains; lags of 0.8 to 20 s; and three random plans. The checks caught all 29 faults planted in the record, and all 6 live ones.

## Findings

| | Fate |
|---|---|
| 1. A new Go client with `Resume` and a view sent no view while its cell was away, and toured the relays with no picture: 20 slots late, by up to 5.5 s. | Fixed in `3d76fb7`. It did not know the session's version, so it now counts from 2³² times the incarnation. Wall-clock versions would have needed a right clock. |
| 2. Sound was repeated at a resume with the token alone onto a lagging relay, 86 times. | Fixed by [asking the home](asking-the-home.md). |
| 3. Webhooks reported `source.ended` twice for a sender that only failed over. | Fixed in `d430e25`. |
| 4. A join with marks for some streams replayed the others: 4 attendees got 4 to 6 packets twice. | Fixed in `5f51c4d`. |
| 5. A resume that its client had given up ended the live one, once after that had been acknowledged: 5 sessions lost in two runs. | Fixed in `79c6071`, but for [a relay that sees no hang-up for 0.4 s](../docs/sessions.md). |
| 6. Eight pauses of 0.35 s, 1 ms apart, kept one attendee on that relay with no video for up to 3.45 s, and no notice from it. | Open. Leaving a relay that stutters could move whole crowds under load, and that was not measured. The Go client gives a notice of its own. |

The simulator's workload had shown none of 1, 3, 4 and 5: its clients are never replaced, send all their marks or none, and it has no webhooks.

## After the fixes

Another model, which also read none of the relay's code, ran the ten plans once on `00a4f65`, and caught every plant again. No promise broke, and none of the six findings recurred.
Three of them are races and the last is unfixed, so one run says little of those.

| Promise | Checked | Worst |
|---|---|---|
| `one_copy`, `no_loops` | 743,426 and 5.4 million | |
| `ordered_once`: video, sound, across a new client | 24.2 million, 9.5 million, 7,505 | |
| `acks_survive`: views, sessions, sessions that left | 1,574, 1,640, 9,605 | |
| `resume_3s`: video, sound | 200,250 and 25,372 | 2.31 and 1.31 s |
| `keyframe_rate` | 6,615 | 1.078 s apart |
| `base_last` on trunks: overflow, withheld | 570, 881 | |
| `explicit_refusal`: replies, notices | 61,141, 890 | 2.31 s |
| Rulings, the API, webhooks | 22,022, 7,743, 574 | |

Not counted: 12 slots that took 3.0 to 3.4 s when more faults struck within the 3 s, each with a notice; 150 that had no path; and 201 joins at a relay that a fault had kept from a ruling.

An eleventh plan starved a relay of 100 attendees until it [put off its saves](waiting-out-a-switch.md), and killed it eight times, six of them just after a late acknowledgement.
All 804 resumes had their view, and the slowest reply took 2.33 s. Its webhook check failed 13 times, when the reporter and both deputies were paused together and events
were announced again. [The manual](../docs/api.md#webhooks) allows that, and the recorder did not.

The recorder changed for this run, since `Join` now returns at `no_quorum`: an attendee with its token alone sets a view after 1.2 s with no picture. That could hide a saved view that did not play,
so such cases are counted. There were 8, all under injected lag.

**Not checked:** browsers, WHIP, TCP, TLS, reloads, full or damaged disks, power loss, last miles, the order of packets on the wire, several machines, and more than 150 attendees.

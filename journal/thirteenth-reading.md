# A second reading of leaves, rushes and the lab's media proxy

A model that wrote none of them read the changes since 93fcb809 to the judges, to existing tests and to the product.

## The judges

| Change | Verdict |
|---|---|
| `nothing_left` waits a lease while a region has no majority | **Too wide.** It excused every session on every relay. A planted leak of ended sessions in a healthy region passed. Now only those of a cell with no majority are excused, and the plant is caught. `zone-silent` still passes at full size. |
| Media between hosts is numbered by a proxy, and goes by TCP | It hides no fault. Order is taken on the relay's host, any drop voids the run, and its delay counts against the relays. Its test plants five faults of a relay. |
| That proxy's sockets | **They flattered a cost:** they coalesced packets even with `--no-gro`. They now follow it. |
| A gap is filled by the date at which a packet left its relay | No weaker on one host. Between hosts it is the better evidence. |
| An office relay gets a thread for each 100 of the staff | It judges nothing. Its figures are not comparable with earlier ones. |
| A void demo that broke no promise exits 0 | `lab run` is unchanged. |
| The recorder lets an emptied meeting start once for each gap (1686bc5f) | Stricter. |
| Its `upgrade` expects no refusal from a release that records | Right. `muted-mixed` records beside that release. |
| It takes `(new relays)` as unreached | Only for a relay that has just joined, and a plant holds it to that. |
| It owes a recording nothing of a muted person, and `loners` crashed relays that it had paused | **Weaker.** A refused mute excused too, and the pause was gone. Both are mended. |
| It forgot what a mixed cluster had played | **Too wide:** an upgrade could lose any sound. Now only a muted sender's may go, and a plant shows it. |
| It lets an unmuted source start again, and takes `ingest`'s packets for sent | Both are of new workloads, and excuse nothing else. |
| Quick drains moved from `members-heirs` to `drains` | The step was wrong, and failed: SIGTERM makes a joined relay leave, which may take longer. Listed relays are still held to 4 s. |

## Tests

| Change | Verdict |
|---|---|
| `churn_test.go` stopped mixing empty rejoins with a bad disk | **It hid [a lost session](bug-an-empty-rejoin-counts-as-a-lost-disk.md),** which is now listed. No seed mixed them with a rollback. Some do again, and 1,200 such histories gave no older view. |
| Its clients always have their latest token | An earlier one is [a listed case](bug-an-earlier-token-beyond-a-cut.md). |
| `TestTwoDeadRelaysSilenceNoAuthorForGood` sends `acked` | The fix needs that, and the test no longer allows an hour. A client of 93fcb809 still waits. |
| `return_test.go` gives its layouts a roster | So do real relays. Its assertions are the same. |
| `unseen_token_test.go` issues on the second | Stricter: that is the worst case. |
| `TestATrunkIsMeasuredBeforeItsFirstLoad` | A wide trunk now has a thin one's bounds. |
| The test of a voice muted beyond a cut became a table | Stricter: 2 s in place of 4, and it checks what must be there. |
| The real run of a stage that went back is gone | It ran only by name, and could not fail. Four cases on virtual time replace it, and the lab keeps its check. |
| The browser's test of extension ids above 14 is gone | It never passed, and is of [a stated limit](paths-that-fail-late.md#extension-ids-above-14). A sender's high ids keep their test in `webrtc/rtc`. |
| The detour, the shrinking line and two last copies lost their marks | Their workloads and limits are the same. |

The renames and splits changed no number or comparison in a test.

## Bugs that were not listed

Beside that session, these now have a test and a line in the README: [two stalled handshakes](bug-a-stalled-handshake-and-tcp.md), [a drain of all relays](bug-a-gap-at-a-drain.md#all-relays-at-once), and [a mute that no recorder hears](bug-a-voice-muted-beyond-a-cut-is-recorded.md).

## The product

No wrong answer was found.

- **Races.** Real relays ran under the race detector with six clients a shard, through two crashes and a drain. They moved 156 spare connections to shards' workers, and had no race.
- **Older relays.** The code of 93fcb809 opens, merges and rewrites a piece with tracks 5 and 6, byte for byte. It plays what was muted. Such a piece is now a fixture. By their source, all three releases ignore a transfer of tickets, `acked` and `largest`. A transfer now has golden bytes, and `flaps-mixed` changes routes beside an earlier release.
- **Uncounted time.** [Brief flushes](brief-flushes.md) turn freezes into delay, which the lab reports. Renewed keyframes cost picture quality, and [trickled visits](control-on-a-trunk.md) cross after the run. Neither is in a figure, and both pages say so.

The Go client's move to named states was not read, nor anything after 76ed97b7.

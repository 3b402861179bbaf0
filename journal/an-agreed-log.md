# A Raft log that trusts no disk

**Problem.** Relays that join and leave by themselves need one list of members. `go.etcd.io/raft` assumes that a disk keeps what was synced, and ours may come back empty or old.
In a prototype of five voters, one such disk at a time made 960 of 1,000 runs panic, and 15 lose a commit. Recovering from the others cured that, but the prototype did it in one step, so no race had been tried.

## Recovery

| Option | Verdict |
|---|---|
| Take a new Raft id at every start, and be added again | Not built. After a power cut nobody is left to add anybody. |
| Move the others to a higher term, and copy the best log | The prototype's. Not enough: a candidate that the recovering voter did not hear can be in a still higher term, with that voter's lost vote. The voter can then vote in that term again. |
| An incarnation for each voter, saved by the others and carried in every message | **Chosen.** Whoever completes a majority has heard of the new incarnation, and makes the counter forget what it had counted. Forgetting is one line: make a new `RawNode`. |

`TestWhatAnEarlierProcessSaidCountsNoMore` scripts both races. Without incarnations, one loses a commit and the other gives a term two leaders.

Whom must it hear? The prototype heard any three others of five. With two bad disks, the one of those three that had a commit can be the other bad one.
So only voters that have themselves recovered count, unless all the others answer. That costs time: after a power cut, members change only once every voter is back, or on `trunkline recover`.
With an even number it needs a full majority of the others, since a commit may still count a voter that was removed with it.

## What was left out

- **Snapshots in messages.** The log is compacted at every commit, and every relay pulls the newest snapshot from a neighbour anyway. A follower that lags gets it that way too.
- **Learners, and handing the lead over.** A leader removes itself last, and the others stand in turn. A voter is removed before its successor is added.
- **The library's timers.** They draw from `crypto/rand`, so no run repeated itself. Ours do.
- **Webhooks.** They keep their own election. They must go on with no working disk, and this log does not.

## The check

`go test ./internal/store/consensus -seeds 500` runs a minute of faults for each seed, on virtual time: crashes of one or all, cuts, failing disks, and datagrams that are lost, repeated, or up to 4 s late.
Porcupine checks each history, and no index may ever have two states.

| Voters | Old or empty disks at once | Runs that failed, of 500 |
|---|---|---|
| 1 | 0 | 0 |
| 3; 5 | 1 | 0; 0 |
| 5 | 2 | 0 |
| 1 to 7, changing | 0 | 0 |
| 3 to 7, changing | 1 | 0 |
| 5 to 7, changing | 2 | 0 |
| 3, with recovery cut out | 1 | 202 |

## What failed

About a tenth of the first runs had two states at one index, and none did once the test's state was made small. Our first guess was a race in recovery.
It was the transport. A relay that restarted answered the same question again, and package `rpc` joined pieces of both answers. Deflate has no checksum, so the mix unpacked.
Answers now carry one, and the test's state takes two datagrams.

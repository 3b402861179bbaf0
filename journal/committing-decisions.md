# Decisions are committed before they take effect

**Problem.** Both sides of a partition could rule, and a ruling was in force before it was known to stand. A confirmed `If-Match` could lose at a heal, a refused stop cut a recording short, and two endings mixed two meetings' posts.
Seventeen listed bugs had that cause. Mending them one at a time had added 3,200 lines.

**Options.**

| | Why not |
|---|---|
| All state in the log | `store/consensus` rewrites its whole value at each commit. With 300 kB on 48 relays, one commit synced 16 MB and took 2.9 s. And `recover` would replace the state, where ledgers merge. |
| Only refuse on the lesser side | A request 0.6 s into a partition was safe. At 0, 0.1 and 0.25 s the bugs showed as before. |
| **A log of the last second's rulings, with the ledger as their store** | Chosen. Stored data is unchanged, and the last release reads all of it. |

[The package comment](../internal/store/moderation/decision/node.go) has the rules. These parts were not plain.

**Once, through a change of leader.** Sending each request to every voter would need no search for the leader. But a late copy could then reach a later leader, after the first had refused it.
Dating requests would rest on clocks. So a request names one leader's term, and that leader remembers it for the term. The log keeps the ids of those that were done for 12 s, and a relay repeats for at most 6 s.
A refusal needs no record, since its relay heeds only the last leader that it has asked. A relay that has sent nothing can say "nothing was done", so it first looks for a path to the leader.

**A committed ruling must win every merge.** A conditional write ranks as of the version that it named, and a forgotten caller's sequence can go back. Either could raise an older ruling on a replica that had missed some.
A committed ruling therefore has no condition in its stamp, and a flag in a field that the last release ignores.

**Two pushes.** The leader pushes at the commit, which is the quickest way into force. The request's relay pushes too, when it has the answer. It then has `unreached` and the hosts' `unconfirmed` as before, whichever leader answered.
It confirms only once two ledgers have saved the ruling. Otherwise one of a pair could lose a confirmed decision to `recover`, which reads no uncommitted entry.

**Tables are fetched at one instant.** The ledger's pull walks from the newest ruling back. One that is replaced during the walk moves behind it, and both are missed. That is harmless to gossip, and wrong for a read.
Reads and voters instead send 64 digests, and get the rulings of the buckets that differ.

**Documents go through the log,** cut into entries that take effect with the last. Saving their parts on the voters first would have needed a second proof of completeness.

**No second founding after a restore.** If no voter has the floor, the leader gathers all their tables and goes on. A first start, an upgrade, a return from a rollback and `recover` take that same path.
A copied ledger's mark is dropped, since it may be ahead of the log that was copied beside it.

## Speed

On virtual time, with Harborline's delays, 1% loss on each trunk of a path, syncs of 1 to 21 ms, and the leader in each voter's region in turn. The time is from a request on any relay until the mute is in force on any other.
Each cell is the p99 of 3,000 mutes or more, and each row adds to the one above.

| | 1 a second | 20 | 100 |
|---|---|---|---|
| Two batches in flight, and datagrams reordered by 1 ms | 577 ms | 794 | 1,295 |
| 512 committed entries stay in memory, and 16 batches in flight | 563 | 765 | 1,014 |
| The test's network keeps order, as a trunk does | 565 | 595 | 730 |
| A request is sent twice | 526 | 538 | 696 |
| An entry is sent twice | 520 | 529 | 548 |

The wrong guess was that batching mattered most. A lost entry cost more: the log was compacted at each commit, so that follower needed a snapshot, and was behind again when it had that.

After the leader's region is lost, followers stand as soon as the backbone has no path to it. Waiting for its silence had taken 2.7 s at the median, and 7.6 s at worst. [The manual](../docs/moderation.md#speed) has today's figures.

**Not tried.** Moving the lead to the voter with the nearest majority. Reads by heartbeat, which would spare their sync.

## Checks

`TestDecisionsAreLinearizableUnderFaults` runs the real store through crashes, pauses, partitions, deaf relays, full, old and empty disks, and changes of voters, on 1 to 9 relays. Porcupine judges each register, and no relay may ever have a refused value.
It passed 1,000 seeds. Of eight faults that were planted, 60 seeds missed four: a leader below the floor, a floor that rises unsaved, a read with no commit, and a request that counts in any term. Each has a script of its own.
The simulator uses the same judge, which no longer excuses anything for a partition.

Three real relays were upgraded from 0e3df26c, rolled back and upgraded again, under a recorded feed and three removals a second. The recording was whole, and all 121 confirmed removals stood.
The first try showed that `status` failed between a rollback and the last upgrade: a voter called itself behind a log that was idle.

A check from outside, on real processes, found three faults that no seed had drawn. `far_test.go` and `rollback_test.go` have them.

- **With 1.2 s of round trip to one voter, the log never had a leader.** A voter that starts gave each other 1 s to answer. A longer wait would hold up every fetch from a dead relay, so it doubles for one that was silent.
  A host's three tries then all ended as unknown, since each needed a commit of its own. A repeat is now answered from the relay's ledger, if the committed ruling has come.
- **The last new relay of a rollback could not leave.** It waited to be taken out of a log that the others did not run. It no longer waits for an idle log.
- **A voter that left during a rollback was awaited after the next upgrade,** until `recover`. The log is now founded anew if only former members are absent, and no leader answers for 5 s. Without that last test, a log that worked was replaced under a request. Silence is no proof, though: a founder that was paused replaced a working log with one of other voters, and in a partition that judged without confirmed mutes. So the new log has the old one's voters, and its leader gathers from all of them once they have joined it.
- **A follower went on counting a leader that had lost most voters.** So `status` passed just after `recover`, and the next request went to the old office and ended as unknown, in 8 of 210 runs. A relay that is out of touch now forgets the leader.

**A leader that ceded drew its heir from all sound voters,** itself and its own side among them. Each draw took 1.2 to 2.3 s. In 1 of 186 runs the lead went round that side for over 12 s, and a request got 504. A voter that is out of touch now declines, as one that drains does.

## Cost

With three voters, one silent and a second [crashed within 10 s](bug-a-crash-beside-a-silent-voter.md), nothing is decided until the first is back.

A recording's history has a note for each mute, removal or role that stood during it and was replaced. At each start, stop or deletion, the leader marks those that overlap no recording, give or take two days. They count for 90 days more, and then lapse.
A recording is out of the reckoning once its deletion is committed, or its expiry has stood for 90 days. An expiry alone is no proof, since a relay with a longer `keep_days` takes it back.
Each relay could not judge that for itself: it may have a note and lack its recording's. One mark for a whole meeting would let one kept recording pin the notes of all later ones.

`merge.go`, `continued.go` and `decideAlone` serve only while a relay of 0e3df26c is a member, and can go with the next release.

# The account of a recording

A window with no live source has no piece. So a copy could not tell a lost piece from a silence, and "whole" was a flag that timeouts and ignored errors also set. Copies were dropped on its word.

Each copy, and the bucket, now keeps an account: the windows that some recorder attended, and of which this copy has all that was taken down. It is nearly always one range.
A recorder adds a window when it has saved it, or has seen it pass in silence. A repair adds what the source covers, as far as it has compared. A piece that cannot be read takes its window out.
A copy is ready when its account reaches from the start to the stop. The reader's choice, `holders`, the hosts' number of copies, `status` and each drop go by the same set.

| Option | Verdict |
|---|---|
| Seal one manifest at the stop | Copies date samples apart, so they never have the same pieces. It needs a leader, and says nothing while the recording is live. |
| Gossip the windows that anybody has a piece of | It misses a stretch whose recorders were all lost before another had heard of it. |
| **The windows that were attended** | Chosen. What nobody vouches for is missing. |

A recorder that reaches neither most relays nor the recording's region does not vouch for a silence.

A window is the account's unit, so it does not show samples that a recorder missed within one. On starved cores, one ready copy had 0.8 MB and another, from which it had failed to take, 1.8 MB.
So readers pass over a copy that has not taken from a larger one, and do not call it ready.

## Gaps that are no loss

After a power cut of the whole cluster nobody vouches for the time between, yet nothing was there to record. To call such a recording incomplete for good would fail every export of it.
A gap is closed when every known holder has answered, as many copies are older than the gap as there were recorders, and none knows of a piece in it. `TestARecordingIsReadyAfterAPowerCutOfTheCluster` holds that.
At first two old copies were enough. In 1 of 80 runs of 16 random faults, that hid 4 s which only a replacement had, before it lost its disk.
Then the usual number of recorders was asked for. A tester of the fix showed that a pair with one relay down could never meet that, so each copy notes when each other one began.
A count of copies also let a replacement stand in for a recorder that had lost its disk, which failed a test now and then. When a copy is found gone, what the others lack of its time is no longer closed.
The same tester had one recorder return 80 s late, when another had dropped its copy. No copy goes now while it may be needed as such a witness. That includes the copy of a relay that is unfit for now: on seed 14016865 the only witness had bad links for 5 s, and dropped it. It holds while the recording is live too: with a later stop, the same plan failed 17 runs of 40, and now none.
Replacements that no surviving holder has heard of [are known from the ledger](bug-a-gap-is-taken-for-a-power-cut.md).

Nor is anything missing before the first copy of all, which on a busy relay can begin seconds after the ruling.

## Which recordings there are

A holder notes each recording in the ledger, for good. So one with no copy in reach is listed as `unreached`, and one whose copies are all lost as `incomplete`.
The note has the topic of deletions, which the last release keeps too. It has a key of its own, or a note made beyond a cut could undo a deletion.

## Earlier releases

A copy with `from_start` and no account is taken at its word, on disk and on the wire. So is a bucket's record. Both formats only gain fields.

## Cost

One lasting ruling for each recording. `recording.json` is written twice. A relay greets each other relay at its start, and is unready for 1.5 s if one is away.
Nothing changes on the path of media or joins.

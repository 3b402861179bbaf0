# Organisers and cuts

**Problem.** In a trial as a producer, creating an event, its report and its export all needed the cluster key. Nobody could trim a replay, and the attendance list had opaque ids and nobody who watched later.

## Whose an event is

The ledger is partitioned by meeting, so nothing lists all events.

| Option | Verdict |
|---|---|
| An owner in each event's document | A list would ask every partition, and a host's `set_event` from an older page would drop the owner. |
| The organiser chooses the name, and the first to claim it has it | An organiser could claim `all-hands`, with its recordings and reports, or a name that the operator uses next. |
| **A folder for each organiser, which the ledger takes for a meeting, and names that the relay makes** | Chosen. One decision files an event, and one read lists them. A name has 80 bits of a hash of the organiser and the request's sequence, so a repeat at another relay makes the same event, and nobody can make another's. A repeat is refused once the event has left the folder: after 16 other callers, it replaced the set-up of an event that had been handed over. |

The organiser's token is an admin token with a scope of its own, so the page uses the existing API, and each new request under `/meetings/M` is theirs too. It carries their addresses and groups, and each request is judged by the present rules.
A reset hides recordings and deletes none: pressed after the real event, it must not cost what cannot be replaced.

## What a cut is

| Option | Verdict |
|---|---|
| The player skips the passage | Every byte is still served. |
| Rewriting the pieces | No undo, and each copy and the bucket must agree. |
| Spans of a mute, to the millisecond | They leave silence of the same length. The player finds a piece by dividing the time by 2 s. |
| **Whole windows, left out of the index like those with no source** | Chosen. Thirty fit one register, and a recording with none has the names that it had. |

A picture after a cut follows from a keyframe in it. To send those frames unshown would serve what was cut. The first design left the stage black until the next keyframe, which I guessed would hardly be seen. In the first real event, both cuts were followed by 8 s of black.
So a relay has ffmpeg decode from that keyframe, and encode only the later pictures. Each piece gets a keyframe of its own, since two relays' encoders need not agree. Black remains where there is no ffmpeg, as in the container image. Such a piece of 720p at 30 pictures a second took 0.45 and 0.54 s through the API on a busy machine, and others 0.04 s. Its region then caches it. A viewer waits for it, so it has the usual priority, as mixing has. At the lowest, on a core with two busy threads, its tests were not done in 25 s, against 3.2 s.
A slide or a name card that still stands after the cut is shown. A camera's last picture is not, since its source may have ended in the cut.
A caption or an interpreter has the words later, so those of the next 10 s go too. A listener has the floor meanwhile. Advice to end a cut late was the other option, and fails silently.
The activity's export and a joiner's first page have the same captions, and leave them out by their dates.

## Through faults

A relay beyond a partition used to play on what had been hidden or deleted. Three ways were weighed.

| Option | Verdict |
|---|---|
| Serve only while in touch | A relay is in touch again before it has the ruling. |
| A linearizable read for each request | Two round trips to the leader for each 2 s of each viewer. |
| **A lease of 3 s from the start of such a read** | Chosen. A relay with viewers reads once a second, and the answer is a digest. A decision that some relay has missed is answered 3 s later. |

The cost is that a relay which cannot reach most voters plays and exports nothing. The page then goes to another relay.
That is the least that the guarantee needs wherever the other side can decide. In a trial it also stopped a pair at any crash, and refused the lobby of a meeting with no recording. Neither is needed.
One of two voters has every entry that is committed anywhere. So it serves with no lease while its log has no ruling that its ledger lacks. After a restart its disk may have been rolled back, and it waits for the other.
Caches were the other leak: an index is kept for 2 s, and a piece may wait a minute behind live media. So each index carries the cuts that it was made with, and is checked against the ledger after the last wait.

Captions need the same lease. A relay beyond a partition gave a joiner those that had been cut, and at the heal they could reach its clients before the ruling.
Without the lease it now gives only captions of the last 3 s, and the rest follow. To ask for it only in a meeting with a recording would miss one that began beyond the partition. Recorders get every caption, since a cut can be undone.
My first test of this passed without the fix: a token from after the partition is shown nothing earlier anyway.

The leader may be of the last release, so the relay that is asked checks that all have stated the new one. A relay that is rolled back gets no rulings while a cut stands, as for [scenes](scenes.md). With the last release's binary, a cut was refused in a mixed cluster, its recording kept its pieces' names through the upgrade, and a rolled-back relay served nothing until the cut was undone. As for scenes, enough that are rolled back at once can catch up from each other.

## In the bucket

A cluster that had lost its ledger played the bucket's recordings uncut.

| Option | Verdict |
|---|---|
| Fields of `recording.json` | An earlier release writes it anew without them, and a live recording has none. |
| Readers apply the bucket's cuts beside the ledger's | Each cache and check would have two sources, and the organiser's list would lack them. |
| **`edits.json`, from which a relay has the ledger decide anew what it lacks** | Chosen. The later version stands, and a recording with no such file plays as before. |

A ruling is answered once the bucket has it, or else names the bucket as `unreached` and is sent again. To refuse it would keep an organiser from hiding anything during an outage.
So the file can lag, and only a hiding is taken from it, never a publication. [After a cold start](bug-a-restore-beside-a-dead-bucket-undoes-cuts.md), even copies on disk wait for it.

## Reports

The format of a batch has no room for a field, and an earlier release counts another format as unreadable. It passes over a void entry, so an address or a viewing is the arrival of one.
A relay notes a viewer once an hour. Noting the time watched each minute would fill a meeting's 64 MiB with 12,000 viewers of one hour.

## Tests

The seeded test gets a second act once the first has settled and been judged, with faults of its own. So the first act's plans and judges are unchanged. With no lease, it finds what is cut being served. With the lease, seeds 1 to 560 and 7001 to 7200 pass, of which about one in six has that act.
Its judge first wanted every relay to have the same windows, and seed 7061 failed. There, one copy has an empty piece for 2 s backstage, and another none. So that rule counts the windows in which any relay has more than a blank. No window of a cut may be served, empty or not.
Two tests asked a relay beyond a partition for a recording's start by the API. They now read it from that relay's library.

A second person's trial, in Chromium with a bucket, an interpreter and a crash, found no picture of a cut in either export. It did find that a press during a save was dropped, and the page then said "Cut.". Presses now wait their turn.

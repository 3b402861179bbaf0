# One seeded test of whole relays

**Problem.** Each store was tested alone, and the bugs lay between them. The simulator has no recordings and no API, and its judge of rulings was written to the old promises. Real processes under `tools/recorder` are slow, and cannot replay.

**Decision.** `e2e/seeded` draws requests and faults from a seed, and plays them to whole relays on virtual time. `lab/oracle` judges what users were told, and imports nothing of the relay's. The driver uses only the client, the protocol and the API, so the same test ran on the code before and after the log of decisions.

| Choice | Why | Not chosen |
|---|---|---|
| Every sync goes through `sys/durable`, under which a disk can be mounted | Files stay real, with their inodes and attributes, by which a log tells itself from a copy. Only five calls changed. | A file system in memory would have touched every store. Copying the directory at a crash makes each log a backup. |
| Only a log's sync takes time | Virtual time stands while a goroutine waits for a mutex, and other writers may hold one. | |
| Each sound and post has a text of its own | One pattern finds it in a reply, a piece, a log or the bucket. The oracle checks that the search finds what is kept. | Parsing pieces would share the relay's code. |
| Porcupine for each register, with the endings | Histories stay small, and a finding is a dozen lines. An answer that names `unreached` must still be some earlier state. | One model of all registers, whose unknown outcomes multiply |
| A process with one thread for each seed | A panic ends one seed. | |
| Shrink the plan, and save the history | Goroutines keep a run from replaying exactly. Most findings show again at the first try. | |

## What it finds

On 0e3df26c, 18% of seeds 1 to 3,000 break a rule. A script sorted their histories by symptom:

| Known bug | Seeds |
|---|---|
| [A stale `If-Match` is confirmed across a partition](bug-two-changes-on-one-version.md) | 328, 869, 1276, 2292, 2670, 2705 |
| [A voice that was muted beyond a partition is played](bug-a-start-in-a-cut-misses-a-mute.md) | 328, 1527, 2097, 2603 |
| [A stop that got 503 takes sound back](bug-a-stop-beyond-a-cut-shortens-a-recording.md) | 404, 1098, 2315 |
| [Two endings put posts into the wrong meeting](bug-a-meeting-ended-on-both-sides.md) | 687, 823, 1073, 1356, 1460, 1528, 1831, 2879 |

Ten past fixes were chosen by their titles, before any was run, and each was undone on 0e3df26c. A fix counts as found if a seed shows a finding three times with it undone, and never in eight runs with it. Only seeds with the needed requests were tried, and the generator has changed a little since.

| Undone | Seeds tried until found |
|---|---|
| [A deleted item leaves the disks](bug-a-deleted-item-stays-on-disks.md) | 2 |
| [A recording out of reach is not called gone](bug-a-recording-is-called-gone.md) | 2 |
| [A new recorder takes its relay's cached sound](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md) | 3 |
| [A second ending spares the next meeting](bug-a-second-ending-ends-the-next-meeting.md) | 49 |
| [Posts are carried to their own meeting](bug-posts-go-to-an-ended-meeting.md) | 61 |
| [A stopping relay's 503 says what is in force](bug-a-stopping-relays-503-is-in-force.md) | 66 |
| [A closed poll takes no vote beyond a partition](bug-a-closed-poll-takes-votes-beyond-a-cut.md) | 70 |
| [A muted voice is erased from the pieces](bug-a-muted-voice-stays-in-stored-pieces.md) | 475 |
| [A returning relay reads the latest ruling](bug-a-returning-relay-reads-old-rulings.md) | 692 |
| An export waits for what relays in reach have written | Not found in 211 |

Faults were also planted in the code that has the log:

| Planted | First seed that fails |
|---|---|
| A log is not synced | 1 |
| A read commits nothing first | 2 |
| Every relay is in touch | 40 |
| A register has two proposals in flight | 52 |
| A recorder's tail is not synced | 145 |
| A leader decides before its table is complete | None of 779 |

In some 17,000 seeds of that code, no decision was out of order, and no acknowledged post, vote or view was lost. The finds were at the edges: a read with no commit before it, an erasure at a relay that had missed an ending, a post that crossed an ending into the next meeting, a recording that was `ready` while a far recorder had more, a start that committed late, a mute from just before a start, speech after a stop that stayed in a piece, and [a recording that stayed `incomplete`](bug-a-recording-stays-incomplete.md).
Later seeds found [a short gap that was not named](bug-half-a-second-of-speech-goes-unnamed.md), and [sound that was taken back](bug-a-recorded-sound-is-taken-back.md).

## Uneven partitions

In a quarter of the seeds a relay may reach two that do not reach each other: two relays, or two regions, lose only each other. Half of those clusters have three or four regions, some or all of which refuse transit. Requests are aimed at the two ends. A second stream of random numbers chooses those seeds, so the others kept their plans, and seed numbers above may now draw another.

With `membership.Ceded` disabled, a closed poll takes a vote in 10 of the 84 seeds up to 7,000 that have a closing, a vote and such a trunk. The first is 656.

## What failed

- **Requests and faults at even odds found little.** 576 seeds broke rule 1 in 4% of runs, and showed none of the three other bugs. Most seeds now have one long partition, with rival requests on its two sides: 12% broke rule 1. The returning relay's old ruling showed only once reads were repeated as faults end.
- **The bucket lied.** gofakes3 answers "deleted" for the version `null`, and keeps the object. That was first reported as the relay's bug. The bucket's requests are now in the saved log.
- **One undone fix crashed every run,** and a script took that for "not found". It was undone again, properly.

## What the oracle excuses

Each was added after a finding, by the manual or the fault model.

| Excused | Why |
|---|---|
| A gap of up to 0.4 s in a voice, near a fault or on a lossy trunk | Sound is never resent, and the manual gives that bound. |
| A sound from during a fault, which a search found on one disk alone just before that was rolled back | It had one copy, and that disk is the same as one that lost power earlier. A wiped disk has no excuse. |
| What half of the relays or fewer play of a live recording | They cannot know of a stop or a mute. |
| A caption in the meeting that its relay knew, during a fault or within a second of an ending | Captions are speech. A viewer there gets them from their token's date, which has whole seconds. |
| A recording's captions after the activity is erased | That erasure leaves recordings whole. |
| A repeated post, once in each of two meetings | A request with no reply may still take effect. |

## Cost and limits

A seed takes 0.9 core-seconds on average, on a crowded machine. Its profile is flat: 41% is the relays' loops, 6% the network, 3% the disks, and under 1% the oracle. So nothing was tuned. A seed with a deleted item takes up to 8 s, since relays erase once a minute.

A pause stops a relay's loops and connections, but not goroutines that wait only for a timer. Clients are never partitioned, and all clocks agree. There are no pictures, webhooks, visits, restores from a copy, changes of members or `recover`.

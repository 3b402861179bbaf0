# A thirteenth check: recordings on real processes

[Two scenarios had lost recorded data](holds.md#checked-on-real-processes), once each, and passed after later fixes. So the outside check ran again, with 12 viewers and 5 senders, up to five runs at a time on six cores.

| Scenario | Runs | What broke |
|---|---|---|
| `muted-beyond` | 25 | [A spotlight was ignored](bug-a-recording-ignores-a-spotlight.md) in 5 of 11, and in none of 14 after the fix. [The check of exports was wrong](bug-an-export-is-compared-with-another-copy.md) in 6. |
| `recorders` | 11 | Seed 41: [the stage froze for 1.8 s](bug-a-late-keyframe-freezes-a-recordings-stage.md). Seeds 2 and 7420: 15 s or more after the last fault, one relay gave no export of activity in 4 s. It had just stopped recording, as below. |
| `recorder-regions` | 4 | Seed 7421: a recording was [`incomplete` for pictures that are not played](what-a-copy-seeks.md). |
| `muted-mixed` | 2 | Nothing |
| `api-cuts` | 1 | Only the check, as below |
| `kept-and-deleted`, `who-may-watch`, `studio`, `zone-lost`, `zone-silent`, `members-recovered`, `rulings`, `rulings-cut`, `rulings-crash`, `holds`, `erasure`, `api-minorities`, `show-cuts` | 1 each | Nothing |

**The two earlier losses did not come again, and their cause is still unproved.** No run lost a sound. But neither did the build from before the fixes (e7ebf18f's parent), in two runs of each scenario,
nor today's build with the copy's former window, on two cores. The first runs had three cores of a crowded machine, and their records are gone.

## The export with no reply

A recorder follows captions as a member with no name, and the API's requests have no name either. So when a recording stopped, a request that was waiting on that relay passed for one whose asker had left, and was refused after 5 s.
Two of four runs with a trace showed it. The first guess, that its fetches queued behind the copying of recordings, was wrong: the relay had every record.
The same mix-up gave the API's posts one viewer's rate limit, on a relay that was recording. `TestTheOperatorIsNotTakenForARecorder` shows both.

## Where the check was wrong

Since decisions go through a log, it took every request under `/meetings/` for one, and wanted no answer from a relay that is out of touch.

- The manual lists the reads that miss no decision, and a recording's contents are not among them. A relay plays its own copy until it hears of a deletion, which names it as `unreached`.
- A repeat of a confirmed change is answered as done. Through a cut of one direction, a relay can hear of the change and know that.

Both are now excused, and nothing else is.

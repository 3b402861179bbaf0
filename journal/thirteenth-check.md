# A thirteenth check: recordings on real processes

[Two scenarios had lost recorded data](holds.md#checked-on-real-processes), once each, and passed after later fixes. So the outside check ran again, with 12 viewers and 5 senders, up to five runs at a time on six cores.

| Scenario | Runs | What broke |
|---|---|---|
| `muted-beyond` | 25 | [A spotlight was ignored](bug-a-recording-ignores-a-spotlight.md) in 5 of 11, and in none of 14 after the fix. [The check of exports was wrong](bug-an-export-is-compared-with-another-copy.md) in 6. |
| `recorders` | 11 | Seed 41: [the stage froze for 1.8 s](bug-a-late-keyframe-freezes-a-recordings-stage.md). Seeds 2 and 7420: 15 s or more after the last fault, one relay gave no export of activity in 4 s. In 7420 the others took under 0.7 s. That is not traced. |
| `recorder-regions` | 4 | Seed 7421: a recording was [`incomplete` for pictures that are not played](what-a-copy-seeks.md). |
| `muted-mixed` | 2 | Nothing |
| `api-cuts` | 1 | Only the check, as below |
| `kept-and-deleted`, `who-may-watch`, `studio`, `zone-lost`, `zone-silent`, `members-recovered`, `rulings`, `rulings-cut`, `rulings-crash`, `holds`, `erasure`, `api-minorities`, `show-cuts` | 1 each | Nothing |

**The two earlier losses did not come again, and their cause is still unproved.** No run lost a sound. But neither did the build from before the fixes (e7ebf18f's parent), in two runs of each scenario,
nor today's build with the copy's former window, on two cores. The first runs had three cores of a crowded machine, and their records are gone.

## Where the check was wrong

Since decisions go through a log, it took every request under `/meetings/` for one, and wanted no answer from a relay that is out of touch.

- The manual lists the reads that miss no decision, and a recording's contents are not among them. A relay plays its own copy until it hears of a deletion, which names it as `unreached`.
- A repeat of a confirmed change is answered as done. Through a cut of one direction, a relay can hear of the change and know that.

Both are now excused, and nothing else is.

# What a copy seeks

[The account](the-account-of-a-recording.md) said which windows a recorder had attended, and nothing of how well. Three rules by size and by timers made up for that, and each had a hole or a false alarm.

Holders now compare the summaries of their pieces apart from the pieces themselves, with each other holder at once, and ahead of media.
A copy that falls short of another's piece saves the runs that it lacks, and does not cover that window until it has them. It passes them on with its own summaries, so a copy that never met the better one knows too.
`ready`, `missing`, `holders`, the hosts' number of copies and `status` all follow from the account as before.

| Option | Verdict |
|---|---|
| A recorder marks the windows in which it got less than it asked for | It cannot tell a sender's thin line from a trunk's, and knows nothing of a speaker beyond a cut or of a lost slide. |
| Gossip each window's size | Copies date a keyframe into different windows, and a merged piece is larger with nothing more to play. |
| Gossip only the poor windows | A stale mark would come back to a copy that has been mended, for good. |
| **Gossip the runs** | Chosen. That a sample exists stays true, and each copy can tell whether it has it. |

Recorders always differ a little, and a crash must not make a recording `incomplete` for that. So a run counts only if the copy has nothing as good for over half a second: the same voice, or a picture in no lower layer.
A speaker's name stands in for the half second of a camera that it would clear. At first it did not, and a lost disk left a recording `incomplete` for seven pictures that would never have been played (`recorder-regions`, seed 7421).

**Cost.** A second fetch of each summary, about 1 kbps from each other holder. An answer of over 9 kB, as after a long cut, still waits behind media. `status` fails if it has not come in 9 s.

What a holder had not told of when its disk was lost cannot be sought. [That time is named](bug-a-loss-beyond-a-cut-is-not-named.md).

**The advice to widen a trunk flickered.** `status` gave it only while a round of repairs had lasted some seconds, so it went for about 4 s whenever a new round began, although the recording was still reported at risk. It is now also given while a chosen copy seeks a window that another in reach covers. With the test of two speakers watching for 45 s after the stop instead of 15 s, 3 of 12 runs failed before and 0 of 24 after. Which copies count as whole has not changed.

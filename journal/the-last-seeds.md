# The seeds that still failed

Each failure of 5,000 plain seeds, 2,500 with sound and some 3,600 partitions was read with its story, and some of 40,000 later seeds.

| Cause | Seeds | What was done |
|---|---|---|
| A trunk is squeezed to 300 to 450 kbps | 7 of 15 plain or with sound | See [congestion](../docs/congestion.md#limits). |
| A first join waits 2.3 s for its refusal on a stranded relay | 3 partitions | The client leaves at once. |
| A resume with the token alone finds an old copy and no majority, and shows the old view for 2.3 s | The commonest in partitions, and 1 in 3,000 plain | Below. |
| The hub of a star fails, and senders and viewers flee to different regions | 2 | All take the regions in one order. |
| A sender moves, and its tree is reversed | 1 | Below. |
| A relay loses the far gateway before its own neighbours, and takes the trunk as if its region were whole | 1 partition | Silent neighbours count as gone for that decision. |
| A sender gives up a session that was never saved, and its first source stays listed for 20 s | 1 | The Go client leaves that session first. |
| A session is lost with its disks, its client is replaced, and a relay that wakes from a stall lists a source that the last one saw end | 2 with stalls | The new client says `again`, which the Go client had no way to do. |
| The audit blamed a relay that had been cut off from the trunk for most of the second | 3 | The audit was wrong. |

**The reversed tree.** A relay asks its former parent for a keyframe too, since that may hold the tickets. One that had the keyframe but not the tickets asked for a newer one.
After a sender's move the former parent is a child, so that need ran down the tree and came back up, and every relay on the way passed over the cached keyframe.
In a chain of three regions the sender's home was asked 15 times, and is now asked once. A former parent answers only from its own cache.

**An early refusal.** `a865e10` refused such a resume after 1 s, like one that finds nothing, so that its client restates its view in time. Both seeds passed.
But a throttled relay loses its links too, and cannot be told from one that is cut off. In 10 of 1,750 harsh seeds a session that would have been found was refused, which breaks `acks_survive`.
That is the worse breach, so it was removed. Later sweeps kept finding the old view, so it came back for the one case that gains: a viewer that has not restated its view,
on a relay that is not short of CPU. That mended four of six partitions and two plain seeds, and took `acks_survive` from 14 to 16 of 1,500 harsh ones.

**Two links on one trunk.** `one_link` is the simulator's own check, and tickets keep the promises without it. In one seed both regions split, and the two pairs were joined only through a part
that had given up its trunks. Neither could learn of the other, short of waiting. The check was left as it is. It broke in 3 of the first 733 partitions, and in 6 of the next 13,900. In the other seeds it is a gateway that takes a new link while the far end of the old one still sends, for one crossing.

**Thin trunks with sound.** In four seeds that we traced, two or three microphones were open, and each took about 70 kbps ahead of the base layers. The lab's excuse counts one voice, without headers.
Sending faint voices last would mend it, but an encoder that states no level counts as faint too, and would lose its sound before its picture. Neither side was changed.

**What did not help.** We logged resumes of over 2.5 s, hoping for near misses that are commoner than failures. One seed in 20 had one, spread evenly up to 3 s: an outage with no path is counted
too when it is shorter than that.

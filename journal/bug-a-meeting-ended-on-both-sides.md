# A meeting that is ended on both sides of a cut can lose its last posts to the next

**Fixed** by [the gate](the-gate.md), which leaves nothing to carry (`TestAMeetingThatEndsInAPartitionKeepsItsLastPosts`), and by committing each ending, which gives them one order.

**Found by** a tester of events. A host on each side of a cut ended the meeting. In between, somebody joined with a new token and posted. After 3 of 21 heals that post was in the next meeting's lists, as after 7 of 16 on the last release.

**Cause.** A token from after the first ending is the next meeting's, so its posts are [carried](bug-posts-go-to-an-ended-meeting.md). The second ending voids that token after all. A relay that gets the post before that ending carries it, and nothing carries it back.

**Tried.** Making [the copy of a missed ending](bug-two-endings-in-a-cut.md) whole mends the side that has the second ending, and not the other.

**Not tried.** Carrying only once every relay in reach has named its generation, and this one has the latest.

**With no `If-Match`.** Two acknowledged endings at the API, one on each side, look just like those of [two meetings](bug-two-endings-in-a-cut.md). So what the API or a new token posts between them now always gets a generation of its own, which the export then gives by default. The rest is under `?generation=`, and the next meeting sees neither. The last release kept both in the first, and so merged two real meetings for good.

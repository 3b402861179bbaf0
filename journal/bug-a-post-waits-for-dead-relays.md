# An acknowledged post waited for dead relays

A post was lost with its relay, unacknowledged, and its client no longer repeated it: the page was reloaded, or the repeat was refused for good. The author's next post named it, and was acknowledged.
While any two relays stayed out of reach, that post and the author's later ones were neither shown nor exported.

**Cause.** For all a relay knew, two relays beyond a cut had acknowledged the first post, so [the wait had no limit](bug-an-authors-lines-out-of-order.md). `messages_survive` wants the second shown within 5 s.

**Fix.** The client knows, and now says so: beside `after` it gives `acked`, its last acknowledged post. The relay that takes the new post decides once.
If it has `after`, the post follows that as before. If not, the record names `acked` as its predecessor, is dated above both, and is marked as overtaking.

An overtaken post can still come, from a lone relay beyond a cut. It takes its place in the list, and is sent as `older`, so nobody is told of it as news after its author's next.

| Not chosen | Why |
|---|---|
| Store both places, and wait a few seconds for the unacknowledged one | It needs another constant, and older relays would still wait for good. A client gives up on an acknowledgement only after 2 s or a failover, by when a post that can spread has done so. |
| Delete the overtaken post | People beyond the cut have read it, and may have upvoted it. Another tab may still get it acknowledged. |
| Let clients announce nothing that is older than its author's latest | Two tabs that post at once would lose the news of acknowledged posts. |

**Older programs.** A post with no `acked` waits as it did, and so does one that an older relay takes. An older relay that reads the new record shows it at once, and sends an overtaken post as news.
So does any relay's first page after a move. The list is in order in each case.

**Tests.** `TestTwoDeadRelaysSilenceNoAuthorForGood` and `TestAnOvertakenLineThatComesAfterAllIsHistory` fail without the fix. `TestALineThatOvertakesALostOneWaitsForTheAcknowledgedOneBefore` holds the order through a cut of an hour.

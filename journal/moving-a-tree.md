# Moving a tree that still flows

[Tickets](tickets.md) have since replaced this design.

**Problem.** [An independent capture](independent-check.md) saw up to 126 packets reach a relay that had already sent them on, after
route changes. `no_loops` says that no packet "comes back to a relay process that sent it on".

**Is it a breach?** We hold that it is not. None of those that we traced descended from the relay's own copy: the old path and the new each brought
one, and the relay dropped the second. The guards make a true return impossible, and the audit checks that
[by descent](auditing-links.md#loops-follow-descent). But a checker that knows packets only by number would object, and the bytes are wasted.
So the lab counts these as `second_arrivals`, and we removed what we could.

| Simulated | Seeds run | Packets | In seeds |
|---|---|---|---|
| The new parent is asked at once | 640 | 224 | 32 |
| And what the old one still sends is dropped | 640 | 19 | 5 |
| The old trunk is emptied first | 5,760 | 162 | 32 |
| And a change inside a region waits 30 ms; today | see [the manual](../README.md#known-issues) | | |

Dropping fails where the old path is the slower: its copy is the second. It was a throwaway of three lines. Emptying
withdraws the demand, lets a round trip pass, and only then names a position to the new parent. It costs a gap of about the new
path's round trip, and only when the source was flowing: after a crash or a cut it has been silent for 400 ms, and nobody waits.

What is left: a trunk whose delay has just grown, a stream that stalled upstream and starts again, a local link that is made again, and a sender
that moves just as the route does. Closing those would put a wait into every failover.

## Two things that this brought out

- `TestTreesGoRoundACutWithOneKeyframeAndComeBackWithNone` began to fail. The old trunk lost one of its last packets and never repaired it, and the new
  parent was asked only for what followed the newest. A relay now also names its holes among the last 64.
- Trees moved onto a trunk as soon as it was back, when its link may replay nothing, and then waited for keyframes (seeds 16595 and 19077).
  Such a trunk is now avoided for 2.4 s, if there is another way.

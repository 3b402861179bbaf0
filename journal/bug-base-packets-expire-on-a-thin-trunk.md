# On a thin trunk, large keyframes kept a base layer from playing

**What still happens.** With under 500 kbps between two regions, large keyframes can freeze a picture for over 3 s.

**Found by.** The simulator's sweep: 7 of 2,500 `-thin` seeds failed, all with keyframes of twelve frames on a trunk of 300 to 450 kbps.

**Cause.** Such a keyframe holds the trunk for half a second. With a replay behind it, base packets waited 700 ms and were dropped. The gap drew another keyframe, and so on each second.

**Fix.** A base layer's packets may wait 1.2 s, which still plays.
A layer that only just fitted was also shed again at once, because its first keyframe raised its measured rate. On a scant trunk it now stays up to a tenth over the budget.

**Tests.** The regressions `base-packets-expire-on-a-thin-trunk-…`. Eight such scenarios, on 30 seeds each, failed 58 times before and 26 after. A wait of 1 s gave 29, and 1.5 s gave 27.
On 24 seeds each, that tenth took 19 failures to 11; a fifth did no better.

**Cost.** On a trunk that base layers fill, they can be half a second later than before.

## A stream came back behind its own old packets

**Found by.** A log of the allocations in the open scenario.

A shed stream's packets were dropped only at the head of the queue. If it was let back first, up to 1.2 s of them crossed ahead of its keyframe, and so did repairs of its broken chain.
A trunk that sheds a base layer now gives all those up (`TestAStreamThatIsLetBackWaitsBehindNoneOfItsOldPackets`).

On the 90 seeds that guided the work, this page's open scenario went from 20 failures to 9, and the one with [two voices](bug-control-floods-a-thin-trunk.md) from 27 to 16.
New seeds bear little of that out: 9 to 7 of 60, with 50 and 29 breaches, and 22 to 22.

**What failed.** Keeping a base layer for 2 s against a new speaker made it worse: 31 of 90.
Letting a meeting keep its share of the room through a change of speaker, so that no other meeting takes it meanwhile, changed nothing: 12 of 120 new seeds, against 11.

Letting no speaker ever displace a base layer that flows was worse too: 14 of 60, against 5.

**Still open.** Where a trunk has room for one or two of several base layers, each change of speaker swaps them, and the next comes before the keyframe has crossed.
`open/speakers-swap-on-a-thin-trunk.yaml` shows it.

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-base-packets-expire-on-a-thin-trunk.txt).

# A quota that is below a relay's fixed work still breaks deadlines

**What still happens.** On a quarter of its usual CPU, or when a crash overfills it, a relay's media and answers are late or stop.

**Open.**

**Found by.** The review of the release at cb3363e, and the simulator's sweep.

**How it shows.** Under a quota of about a quarter of the usual CPU or less, a notice or an answer comes after 3 s, a resume gets `no_quorum`, or a second holds a higher layer and lacks a base layer.
So it does when a crash sends clients to a relay whose quota fitted it while it was nearly empty, or [hundreds to one relay of a saturated machine](bug-an-empty-relay-gets-the-whole-rush.md). Of 388 harsh seeds with a quota under 35%, 52 failed.
With twelve real relays all at 25%, the outside check had 1 violation on a quiet machine, and 29 to 77 on a busy one, before and after these changes alike.
`all-quota50` broke promises in 4 of 5 runs on four busy cores, and [a machine that loses half of its cores for 16 s](runs-on-many-hosts.md#seven-runs) does too.

**Cause.** Reading links, senders and pings takes the whole quota. One turn then lasts several periods, and a resume needs several turns on each of several relays.
A starved gateway has one turn in 200 ms, in which a paced trunk takes only a few packets.
Media that was handed over before a stop leaves after it. A listener whose speaker's relay is starved gets no notice, since its own relay cannot tell that from silence.

| Tried | Result |
|---|---|
| [Notices and answers go first](bug-no-notice-under-a-deep-quota.md) | It halved the failing seeds. Kept. |
| [Trees go round such a relay](bug-a-starved-gateway-keeps-its-trees.md) | It spares the other regions. Kept. |
| A stop counts towards the lateness at which viewers are given up | 58 of 388 became 54. Kept. |
| Longer slices for signalling | They starved the links instead. |
| Slices that shrink with the quota, in the model only | 45 of 190 became 39. A real visit cannot be cut so short. |
| An overloaded relay's `pong` has clients probe it once a second, since probes were 45% of its work | 52 of 388 before and after. |
| [No dials for a link that is only halting, and slower idle heartbeats](bug-too-many-relays-lose-their-links.md) | On real relays, the outside check's `throttle-region` had `no_quorum` in 3 of 6 runs before, and in 3 of 8 after, nearly all for joins in the quota's first 2.5 s. A gateway's turns then last 200 to 400 ms, while it works off media that was sent before it had shed. One of the 8 had a breach of `base_last` in another region, which was not traced. The simulator charges nothing for a link's handshake, and 36 of 255 became 40. Kept, for the links' sake. |
| A region in which most relays are overloaded hands nobody on | The one relay with room had got a rush from all the others before it met its own quota. Kept, with `TestARegionThatIsShortOfCPUDoesNotRushItsLastRelay`. Such a region's last relay fills only by ordinary balance. |
| A client pings at most every 2.5 s while ICE checks can serve, and a relay that has given viewers up probes as soon as its stops end | 40 of 255 became 38. Not kept. |
| A relay that stops pictures hands its trunks to a neighbour that has CPU | It mended none of the 37 that failed among 603 seeds with a quota of 20 to 49%, and 52 broke `one_link`. Not kept. |
| Telling senders to send only base layers. In the model only, and at its best: a relay that stops pictures read all its senders' packets for free. | 20 of 152 harsh seeds with a quota under 35% became 19. Not built. |
| A relay that reads its links late sends its clients away | Three open scenarios failed on 60 of 90 seeds before, and on 61 after. Not kept. |

A relay that is short beside neighbours with room [is now left](leaving-a-slow-relay.md), so this needs a whole region that is short, or a relay that is alone in one.

At 45% of its audience, on four cores that the lab shared, `short-of-cpu.yaml` had 96 violations in its one run. Those that the report names came as the quota of 50% began.
Some relays took 3 to 4 s to find it, and meanwhile took its stops for a stutter. That run had [a rule that slowed the finding](bug-a-full-machine-passes-for-a-quota.md). Without it, the same quota alone broke nothing in three runs at 35%.

Not built: a notice from a starved home to its microphones' listeners. With sound 30 of those 152 seeds fail, and it could mend one at most, since the others show other breaches too.

All 20 have a quota under 25%. In five that we read, the relay had decided on the notice in time, and had no CPU to send it for seconds.

**A cheaper relay seemed to fail more,** since the lab's quota is a share of what a relay has used. So both builds were given a210a47d's quotas, in `short-of-cpu.yaml` cut to its first region's attendees, the 50% quota and the crash.
In turn, a210a47d had 380 (void), 530 and 274 violations, and d72f4f24 had 3, 223 and 0. Under the 50% quota their stages played for 0.81 to 0.94 and 0.94 to 0.98 of the time.

**It costs time, and no right answer.** `TestTooLittleCPUCostsTimeButNoRightAnswer` gives every relay 2 to 20% of its CPU, and crashes one. In 301 seeds no packet came twice, looped or was out of order, and no session was lost or stale.
On real processes, `offices.yaml` at half its audience and seed 912 broke nothing on four cores. On two it had 1,285 breaches of `base_last` and 342 of `resume_3s`, and none of any other promise.
Six of 500 new harsh seeds got `no_quorum`, five under a quota of 10 to 15%. We traced the sixth, at 50%: the client had moved to another region, and each datagram waited for a turn at every relay on its way to the session's cell.
The resume's rounds outlasted the time for an answer, and the right view came 0.8 s after the refusal. To call that refusal `overloaded` would only hide it from the lab.

**Sessions that were given up** have [a page of their own](bug-a-client-gives-up-an-acknowledged-session.md).

**Test.** `TestOpenBugs`, with the scenarios that `internal/lab/sim/testdata/open/bug-quota-below-the-fixed-work.txt` names.

# A few who leave a draining relay have a gap of over 300 ms

**What still happens.** In about one rolling restart of 12, a few viewers have a gap of up to 0.5 s. If all relays drain at once, or rarely otherwise, it can be 1.3 s.

**Open.** No promise breaks.

**Found by.** The simulator's test of `rolling-restart.yaml`, whose one seed began to give a p99 of 301 ms after changes to head counts and sessions.

| Seeds 1 to 24 | Median of the p99 | Over 300 ms |
|---|---|---|
| a210a47d | 202 ms | none; the worst is 269 |
| b338a15e | 200 ms | seed 1 with 301, and seed 23 with 424 |

Two against none does not tell a regression from chance.

**Seed 1.** Seven viewers have moved a second earlier. The draining relay is their region's gateway, and the speaker changes in the far region. One picture of each stands from 150 ms after that switch until 120 ms after the gateway's exit.
We guessed that the move had shut the new speaker's keyframe gate. It had not: her keyframe came 4 ms after the request. The rest is not traced.

**Seed 23.** All four pictures of one viewer stand during its move. Not traced.

**Tests.** Seeds 1 to 24 hold the limit on the p99 again. Of seeds 1 to 330, three were over it, by at most 4 ms. `TestNoneWhoLeavesADrainingRelayHasAGap` holds every viewer to it, and is expected to fail.

With the speaker's frames off the slow tick it showed in one of 36 seeds, and later in 5 of 330.

## One cause, fixed: a moved sender's keyframe waited on an idle trunk

We traced every gap of the whole run, also of those who stay. They began at a drain, in the other region, and ended at a keyframe.
We first blamed the trunk's 1% loss, but they stayed with none.

A sender that moves starts with a replayed keyframe. Replays yield to live base packets for 250 ms, and some live packet was always waiting for [its silence](bug-policer-begins-unseen.md).
Now a replay goes first if its own silence is over sooner. `TestABaseLayersReplayWaitsNoLongerForSilenceThanALivePacket` failed before.

| Seeds with any gap over 300 ms | Before | After |
|---|---|---|
| With no loss on the trunk | 22 of 30 | 8 of 30 |
| With 1%, where "before" also lacks some other changes | 51 of 75 | 23 of 75 |

The rest is open. In one of the 75 a viewer moved as asked to a relay that had just started, in the middle of a keyframe, and one tile stood for 1,272 ms. That is not traced.

## All relays at once

When the nine relays of a file [drain together](joining-and-leaving.md#clients-that-move-twice), whole regions had gaps of about a second. One sender's move is enough for that.

**Cause.** A relay that heard that a sender's connection was gone took its demand back at once. The sender was back 30 ms later, so its opening keyframe crossed the trunk while that word went the other way.
The next frame then met no demand. The relay had had its keyframe, and asked for no rest, so it waited for a repair that never came, and then at the gate.

**Fix.** Demand stays for up to a second while a sender is away, as after any change of parent. `TestASenderThatIsBackWithinATrunksRoundTripLosesNoPacket` failed before.

| Seeds 1 to 60 | With a gap of over 0.5 s |
|---|---|
| Before | 24 |
| The demand stays for its whole second. It then drew tickets to the old home, which could not pass them on. | 24 |
| It ends when the sender is back | 6 |

**Two more causes** showed in a trace of each packet's way.

| Cause | Fix |
|---|---|
| The old home asked the new one for its neighbours too, and so got their tickets for the opening keyframe. They had left it by then. | It leaves out the demand of relays that have a link to the new home (`TestASendersOldHomeDrawsNoNeighboursKeyframe`). |
| At the sender's return a relay withdrew its demand and made it anew, and so missed the rest of a replay, or of a trunk's handover. | The demand now stays, which the first fix has made harmless. |

Gaps of over 0.5 s showed on 9 of 60 seeds before, on 4 with the first fix, and on 2 of 80 with both. The second alone made that nearly half of all seeds.

The rest is not traced. `TestAllListedRelaysDrainAtOnceWithNoLongGap` shows it.

The first of those two fixes [cost a second when a link was lost during a drain](bug-a-lost-link-during-a-drain.md). That is mended.

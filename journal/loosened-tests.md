# Tests that were loosened after they failed

We ran the old form of each again, where the table gives a result. The governor's cases at 23% and 35% [are back](bug-no-notice-under-a-deep-quota.md).

## Restored

| Test | Old form |
|---|---|
| No copy on a trunk after a crash (7d34f26) | It holds since [the refill went](bug-refill-enters-twice.md). Scenario files again allow none, and `enters_once` again counts a copy that crossed to a dead relay. |
| A stage's share under a throttle (fe6fac6) | It is 0.96, against the old least of 0.9. |
| Clusters that cannot start under absurd timeouts (516aca7) | They are no longer skipped. Only the failure to start is let pass, since a lease of 25 ms is shorter than their trunks. Copies, loops and panics count. |

## Kept

| Test | Old form today | Why the new one is right |
|---|---|---|
| A quota stops a relay for at most 1.5 s of 10, not 1 s (dd842ac) | 1.11 s in one case of 18 | The 1 s measured rests that kept a loop from using its quota up, and those were removed. A promise lets a relay stop tiles only while it does use it up. The bound on lateness is unchanged. |
| A hung gateway freezes a picture for at most 400 ms, not 300 (9fb3f25) | 330 ms | Suspicion starts after 200 ms, not 100, on purpose: false alarms froze as much as true ones saved. The bound is still the lease, which is what suspicion must beat. |
| Trees leave a flooded trunk before its capacity is known, and not in 350 ms (91080f9) | 364 ms, and 483 ms since a new trunk is surveyed | The time depends on how much loss counts as a flood, which was raised so that ordinary loss moves no tree. The new form checks the order itself, and 200 ms for the move. That let the time grow unseen, so `TestTreesLeaveAFloodedTrunkSoon` has the old workload again, with a bound of 500 ms. |
| A cut takes one keyframe of each layer, not none (f2f904c, 4067d88) | One each | Tickets that went into the cut are lost. To send those packets another way would risk a second copy. |
| The death of a receiving gateway takes a keyframe (08737af) | 8 of 8 | What crossed to it may not cross again, for the same reason. |
| The library's race between relays is not tested (c2c3755) | Not run | Its code was deleted. `TestARelayThatStuttersIsLeft` checks the outcome in a browser. |
| A browser's test waits 3 s before it watches a notice, not 2.5 s (75be8d8) | Not run | The promise is a notice within 3 s, and the client's own comes after 2.6 s. |
| `scale/meetings.yaml` has one layer, not three (6afc56c) | A twenty-fifth of it passes in the simulator | Its viewers ask only for the low layer, so the others load only the senders' relays and the lab. [Its figure](../docs/figures.md) says "one tiny camera". The old form was not run at full size. |

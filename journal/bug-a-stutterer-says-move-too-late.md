# A relay that stuttered told its clients to move seconds late

**Found by.** Runs of `short-of-cpu.yaml` on real processes. Seeds 1 to 3 broke `resume_3s` at a24d70d, and none did at babbbbc.

**How it showed.** A few pictures were back 3.0 to 3.5 s after a relay began to stutter.

A relay with 250 viewers that runs for 10 ms at a time takes 1 to 2 s over one turn of its loop. Its `move` often came after every client had left for its silence.
The last to leave were those that got a packet in each run, and they then still waited for a keyframe.

| Cause | Fix | Test |
|---|---|---|
| Having found that it stutters, the relay waited for its next turn, to hear whether its neighbours do too. | It does not wait if a neighbour's packet arrived in the midst of a stop. | `TestARelayThatStuttersBesideRunningNeighboursSaysSoInThatTurn` |
| The `move` waited behind the shard's part of that turn, and the reads of all WebSockets. | It is written to up to 512 clients before the loop's next task. | `TestClientsAreToldToMoveBeforeTheRestOfASlowTurn` |
| A crowded relay excused stops of under 400 ms as a quota's, so it found a stutter after 3 s or never. | Only its waits for a core are excused. | `TestAContendedMachineExcusesOnlyWaitsForACore` |

**Result.** In traced runs, the first `move` left 2 ms after the relay had found the stutter, where it had taken up to 2.2 s. Seeds 1 to 3 broke no deadline after the stutter.
Those three ran side by side, and the lab called them void because its attendees ran late. Seed 1 had 11 late pictures, up to 3.5 s after the scenario's crash, which were not traced.

**Not found.** Which commit made it worse. All three causes are in babbbbc, which also missed the deadline on a busy machine, and runs there varied too much to bisect.
Our guess is that a relay which [keeps the media in its socket](bug-a-woken-relay-drops-its-media.md) is silent less often, so that fewer clients leave unasked.

**Cost.** Relays that all stutter, but not in step, say `move` a turn sooner, and then `stay`. A crowded relay that is also stopped gives its clients and trunks away as any other does.
A region's only relay has no neighbour to go by, and still waits for its next turn.

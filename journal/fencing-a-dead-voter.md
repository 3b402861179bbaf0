# Fencing a dead voter

**Problem.** With three voters, one dead and a second restarted within 10 s, both logs stopped until the first came back. The second's disk may have been rolled back, and the third cannot tell whether the other two had committed something without it. After 10 s the dead one is no voter, so the third has everything.

| Option | Why not |
|---|---|
| Trust a disk that passes for kept | The fault model allows one unseen rollback. |
| Replace a voter sooner | Each restart would change the voters twice, and the next restart of a rolling upgrade could come before the second change. |
| Take a closed port for proof | A firewall can send that answer for a relay that runs. |
| Have a relay that stops leave its testimony with one other | It does nothing for a crash, so it is [only a complement](#a-will). |
| **Fence the dead one** | Chosen |

A voter that finds another's port closed raises that one's incarnation to a value which no process takes. Messages already carry incarnations, so the leader learns of it and stands again. Once it has committed an entry, both living voters have all that the dead one was counted for.
The dead one cannot recover unknown to them. So until it does, either may testify in its place. A wrong report of a death costs one recovery, and no safety.

It costs an election. So it is done only when one more restart would stop the log: with one of three dead, or two of five.

**Silence does not set it off.** A voter that is fenced needs both others to come back. A dead one needs them anyway, but one that is only cut off does not. Fencing it would stop the log if a second died before the heal, which is as likely as the case that it mends.
So the 10 s remain for [a crash beside a machine that has stopped](bug-a-crash-beside-a-silent-voter.md). For two that stop at once, [no rule is safe](bug-racks-that-stop-in-turn.md).

**Checks.** Three real relays in one, two and three regions, with each dead in turn: all nine cases got 503 before. Porcupine passed 450 runs with fences of running voters, partitions and old disks.
Those runs found a planted fault that trusts a fence which no leader has had. They missed one that testifies before the commit, so that has a script.

## A will

Most restarts are orderly. Such a voter stops counting, and then tells one other how far its log goes, in one datagram (`consensus/retire.go`). Its next process needs only that holder, and a log that goes as far. If the datagram is lost, it needs both others as before.
Unlike a fence, this costs the silent voter nothing: it can still return and go on with the holder.

| Not chosen | Why |
|---|---|
| Tell both others | It could recover from one, commit, be rolled back, and recover from the other by a will that is out of date. |
| Hand over the whole log | That takes several datagrams and an answer. The voter's own disk has the log, and lacks only proof. |
| Have the drain wait until the silent one is replaced | It adds up to 10 s to a stop, and leaves two voters of which one is stopping. |

In a cluster of just three relays the restarted one votes again, so the third decides. It still [takes no join or request itself](../docs/moderation.md) until it has heard both others.

**Checks.** `retire_test.go` has scripts for a rolled-back disk and an outdated will, and random runs with orderly stops, moving partitions, fences, old disks and changes of voters. `TestDecisionsGoOnIfOneOfThreeVotersIsRestartedBesideASilentOne` has real relays.

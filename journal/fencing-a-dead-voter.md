# Fencing a dead voter

**Problem.** With three voters, one dead and a second restarted within 10 s, both logs stopped until the first came back. The second's disk may have been rolled back, and the third cannot tell whether the other two had committed something without it. After 10 s the dead one is no voter, so the third has everything.

| Option | Why not |
|---|---|
| Trust a disk that passes for kept | The fault model allows one unseen rollback. |
| Replace a voter sooner | Each restart would change the voters twice, and the next restart of a rolling upgrade could come before the second change. |
| Take a closed port for proof | A firewall can send that answer for a relay that runs. |
| Have a relay that stops leave its testimony with one other | It is safe, but does nothing for a crash. |
| **Fence the dead one** | Chosen |

A voter that finds another's port closed raises that one's incarnation to a value which no process takes. Messages already carry incarnations, so the leader learns of it and stands again. Once it has committed an entry, both living voters have all that the dead one was counted for.
The dead one cannot recover unknown to them. So until it does, either may testify in its place. A wrong report of a death costs one recovery, and no safety.

It costs an election. So it is done only when one more restart would stop the log: with one of three dead, or two of five.

**Silence does not set it off.** A voter that is fenced needs both others to come back. A dead one needs them anyway, but one that is only cut off does not. Fencing it would stop the log if a second died before the heal, which is as likely as the case that it mends.
So the 10 s remain for a machine that stops. For two that stop at once, [no rule is safe](bug-racks-that-stop-in-turn.md).

**Checks.** Three real relays in one, two and three regions, with each dead in turn: all nine cases got 503 before. Porcupine passed 450 runs with fences of running voters, partitions and old disks.
Those runs found a planted fault that trusts a fence which no leader has had. They missed one that testifies before the commit, so that has a script.

# Keeping the shaper on time

**Problem.** Every packet between relays passes through the shaper, on a machine that the relays and the crowd
fill. Relays estimate capacity from packet spacing, so a late shaper looks like a queue. The shaper records
how late it sent each packet; all figures below are that lag, on a 32-core machine that other work shared.

## Design

A packet enters the link model at the kernel's receive time, so reading late costs nothing on a trunk. Only
sending late does. One loop has all the sockets of a region, and so owns every queue into it without a lock.

## Waking per packet, or on a tick

Wake-ups looked like the main cost in a profile (`finish_task_switch`, 18%), so loops that nap between rounds
were tried. harborline.yaml at 5% of its audience, 6 s, one run each, load average about 50:

| Loops | Wake | Lag p50, ms | p99 | Cores |
|---|---|---|---|---|
| 8 | for each packet; deadlines on a 100 µs grid | 0.16 | 1.45 | 1.84 |
| 8 | at most every 200 µs | 0.29 | 1.48 | 1.83 |
| 4 | at most every 200 µs | 0.32 | 0.87 | 1.73 |
| 4 | at most every 400 µs | 0.48 | 1.03 | 1.64 |

The guess was wrong: a tick saves at most 0.2 core and doubles or triples the usual lag. Sending is 40% of the
profile whatever wakes the loop. The first design stayed.

## Priority

The whole lab process is raised, and not only the loops' threads. A goroutine that is locked to its thread needs
another thread to run whenever Go preempts it, and that one would still wait its turn. This is reasoning, not a
measurement. Relays that restart are started from a thread that has been set back, so they inherit nothing.

| Run of harborline.yaml | Scheduling | Lag p50, ms | p99 | Max |
|---|---|---|---|---|
| 10% of the audience | niceness -15 | 0.17 | 2.25 | 37 |
| 60%, load average 97 | niceness -15 | 0.22 | 3.98 | 14 |
| 60%, load average 231 | niceness -15 and a 100 µs slice | 0.21 | 3.66 | 29 |
| All of it, no idle core: 25 million packets in 153 s on 1.7 cores | niceness -15 | 0.63 | 8.09 | 444 |

The short slice held the same lag under more than twice the load, but those are single runs on a noisy machine.
The last run was void, as it should be. Niceness counts only within one scheduler autogroup, so it does nothing
against work started from another terminal.

## Leaving nothing behind

Linux's parent-death signal follows the thread that started the child, and macOS has none. Instead the relays join
the process group of a small shell that waits on a pipe from the lab and then kills its group. It ignores SIGHUP,
which the system sends to an orphaned group that has a stopped member: a lab killed while a relay is paused.

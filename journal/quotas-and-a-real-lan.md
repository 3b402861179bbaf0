# Policers, CPU quotas and a real LAN

Three things that deployments meet could not be staged in the lab: a rate limit that never queues, a container's CPU quota, and a LAN that is slow.

## A policer

It is a token bucket in the link model, so trunks, last miles and the simulator share it. Its drops count as overflows, since they are the sender's doing.
Counting them as random loss would have let a relay that ignores a policer pass `base_last`. On its first run, policers.yaml broke that promise 4,855 times.

## A quota without cgroups

A cgroup would be exact, but needs root or a delegated tree, which CI and laptops lack. A fixed share of stopped time is simple, but is no quota:
a relay that uses a tenth of a core loses nothing by running half of the time, and one that sheds load gains nothing.

So the lab reads the process's CPU clock, and sends SIGSTOP once the period's quota is used. It sleeps for as long as the relay's threads could not
use up the rest. What a relay overdraws comes out of its next period, as under Linux's own scheduler, and nothing is saved up. Each relay's periods have a
seeded phase, because those of different machines do not line up. The times at which it was stopped go to the audit.

On short-of-cpu.yaml with a quarter of the audience, seven relays that used 1.1 cores used 0.8 at 80%, and 0.4 at 50%.

## Whose delay is it?

Between hosts, link packets travel over TCP. With `lan: {real: true}` the network's part of that time is the scenario's, and the rest is still the lab's lag.
The sender stamps each packet as it writes. The hard part is to know when it arrived. Two ways were considered and not built:

- The kernel's receive time. On TCP it is that of the last segment in a read, so a stalled reader would pass its own lag off as the network's.
- Plain UDP between the hosts, which has exact times. But a packet that is lost on the way would be one that the audit believes delivered.

Instead the reader looks at its sockets every 200 µs, and takes a packet to have come at the last look that found none. That errs only against the lab.

The first version counted only packets between two relays of a region. But a trunk is shaped on one of its region's hosts, and the others' packets cross the LAN
to reach that one. They came later than its own, and the difference was counted as lag. That leg is now part of the LAN too.

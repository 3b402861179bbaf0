# Control on a trunk

**The pace below is undone,** since it [could lose records](bug-what-a-report-miscounts.md). With it, the manual had 2.4, 2.7 and 7.7 Mbps for its three sizes.

**Problem.** At [25,000 attendees](runs-on-many-hosts.md#the-runs) a trunk's worst second of control rose from 2.2 Mbps to 4.6 with the log of visits. The target is 2.

**Cause.** Relays that start together write every 5 s together, and after a crash nearly every connection has trouble to write. Each region fetched that at up to 18 Mbps.
The peaks fell on that 5 s grid, and on quiet trunks too. The median trunk's peak went from 0.36 Mbps a way to 1.66 with the log, and back to 0.54 with the pace below. Those are one run each, of different builds.

| Option | Verdict |
|---|---|
| A random phase for each relay | Not built. It spreads a burst over 5 s, but the bytes still grow with the audience. |
| Fetch only for a report | Not built. A lost region would take its records along. |
| One datagram in 40 ms from each other region | **Chosen.** That is about 200 kbps at any size. |

A report, a region's last leaver and a region with no whole copy each lift the pace.

**Cost.** The 13.5 MB of 100,000 visits would take about eight minutes over one trunk. A region that loses all its disks meanwhile loses what has not crossed.

**A trap.** A report waited only for the cursors of relays that run. A crashed relay's records could now be minutes away, and be left out unseen. So replicas also name what they hold of their own region.

## What still passes 2 Mbps

We counted a trunk's bytes by kind, in one simulated run of 285 relays and one overloaded run of 81 processes.

| When | What |
|---|---|
| A gateway of 50 meetings crashes | 1.75 Mbps in the simulator: entries, questions about them, and routes. About 0.6 of it is bytes sent again, since a loss repeats all that followed. Selective repeat was not built. |
| The first seconds after a cold start | Clocks are compared while 480 senders arrive. We left that pace alone: it decides how soon wrong clocks are outvoted. |

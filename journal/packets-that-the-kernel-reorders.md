# Packets that the lab's kernel reorders

**Problem.** Two saturated runs on 11 hosts reported 15 and 3 breaches of `ordered_once`, all "sent late or again, without having asked".
The first guess was a resend after transport-wide feedback, of a packet that the lab never saw. The second was an overflowing socket.

**What the examples showed.** Neither run had dropped a packet. The alarms were consecutive numbers of one slot at one instant, and one was padding,
which feedback never makes a relay resend. Ten milliseconds later came alarms for repairs on the same connection. That is one visit that arrived after the next:
the client sends a NACK, and then gets both the original and the repair for its one report.

Linux queues a loopback packet on the core that sent it. If that core is busy with a network card, or is stolen, and the thread moves, later packets pass it.

**Reproduction.** In a network namespace of its own, `rps_cpus` of `lo` was switched between two cores every millisecond, under 350 attendees for 20 s.

| Relay | Check | Alarms | Counted as overtaken |
|---|---|---|---|
| As it is | Old | 207, of the same shape, padding among them | |
| As it is | New | 0 | 189 |
| A mutant that holds back every 500th packet | New | 3,013 | 193 |

The saturated hosts were not run again, so that this was their cause is an inference from the shape.

| Option | Why not, or why |
|---|---|
| Excuse any packet that fills a gap | It hides a relay that reorders, which is the promise. |
| Go by transport-wide numbers | The relay writes them, and a plain resend repeats its number. |
| Pin the relays' threads | The lab would change what it measures. |
| Go by the kernel's date | **Chosen.** Loopback dates a packet as it is sent, so the dates are the relay's true order, and no relay can forge them. |

Between two hosts the date is that of arrival, so a network that reorders would still raise an alarm.

The first guess was a real gap too. A report of a number that never reached the lab allowed nothing, so a socket that overflowed caused alarms in void runs. It now allows one resend, of a packet that the lab has not seen delivered.

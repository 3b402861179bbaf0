# A lab that dropped packets blamed relays for their repairs

**Found by.** A full-size run in which the clients' sockets dropped 140,598 packets: [13 alarms of `ordered_once`](seventh-check.md#the-all-hands), each for a packet that came late or again and had not been asked for.

**Reproduction.** The simulator never dropped a packet ahead of the audit. Now it can, in spells of 1 ms to 4 s (`-run TestFullSockets`). 3 of the first 400 seeds gave that alarm.
In the one that we read, a client that had just joined had asked for the packet by NACK. Told of each dropped packet, the same audit of the same run found nothing.

**Cause.** A repair's place in its slot is encrypted, so the audit cannot pair it with a NACK of a packet that it never saw. It takes any such NACK first, and then a report of a transport-wide number that it never saw.
Two faults made that second kind of report fail.

| Fault | Fix |
|---|---|
| It knew the packets that it had missed only by those on either side of a gap. Between two of padding, which a lossy line gets after each base frame, it took them for delivered. Beside one, it took all earlier or later packets for missed. | Each stream keeps the origins that it skipped while the connection had a gap. |
| Numbers that were dropped while a busy relay left its numbers out, or just before or after, allowed nothing. | It counts the packets that came with no number. Only the rest allow a resend. |

The audit is stricter than before about a packet that it saw delivered. It can no longer tell a packet that the lab dropped from one of the same stream that the relay left out at that time. Resending either still takes a report of a number that never reached the lab.

**Result.** Of 900 new seeds, 5 gave the alarm before, one of them 31 times, and none after. No client was handed a packet twice or out of order in any of them.

**Tests.** `TestAPacketThatTheLabDroppedMayBeResentWhateverCameAroundIt`, `TestTheAuditBlamesNoRelayForARepairOfWhatAFullSocketDropped` and `TestFullSocketsCostTimeButNoRightAnswer`.

**What this does not show.** The real run kept no record, so that it had this cause is an inference from the words, the drops and the joins.
Of [the 78 in an old collapse](bug-foreign-ssrc-alarm.md#the-other-alarms-of-ordered_once), the one example is a layer sent from 47 packets back. No seed gave that, with stalls of up to 40 s beside the drops.

**Cost.** None to the product.

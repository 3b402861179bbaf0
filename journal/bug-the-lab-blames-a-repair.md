# A lab that dropped packets blamed relays for their repairs

**What still happens.** In a void run, the lab can blame a relay for repairing a packet that the lab itself dropped.

**Found by.** A full-size run in which the clients' sockets dropped 140,598 packets: [13 alarms of `ordered_once`](seventh-check.md#the-all-hands), each for a packet that came late or again and had not been asked for.

**Reproduction.** The simulator never dropped a packet ahead of the audit. Now it can, in spells of 1 ms to 4 s (`-run TestFullSockets`). 3 of the first 400 seeds gave that alarm.
In the one that we read, a client that had just joined had asked for the packet by NACK. Told of each dropped packet, the same audit of the same run found nothing.

**Cause.** A repair's place in its slot is encrypted, so the audit cannot pair it with a NACK of a packet that it never saw. It takes any such NACK first, and then a report of a transport-wide number that it never saw.
Two faults made that second kind of report fail.

| Fault | Fix |
|---|---|
| It knew the packets that it had missed only by those on either side of a gap. Between two of padding, which a lossy line gets after each base frame, it took them for delivered. Beside one, it took all earlier or later packets for missed. | A gap in a slot stands for the origins that were skipped by the stream just before it in that slot, and by the one just after it. Padding is looked past. |
| Numbers that were dropped while a busy relay left its numbers out, or just before or after, allowed nothing. | It counts the packets that came with no number. Only the rest allow a resend. |

**The first fix weakened the audit.** A tester of that fix planted one fault in each of 1,500 random connections, with and without spells of no numbers. A drop in any slot excused the repair of whatever any stream had skipped.
After the second fix, only a gap in the stream's own slot does. These are the faults that were caught while the lab dropped packets. With no drops, each audit caught all.

| Sent as a repair | Planted | Before | First fix | Last fix | Caught before, and not now |
|---|---|---|---|---|---|
| A packet that was delivered | 3,000 | 2,807 | 3,000 | 3,000 | 0 |
| One that the relay had left out | 2,950 | 2,626 | 2,451 | 2,749 | 27 |
| One from before the stream began | 2,909 | 1,693 | 822 | 2,842 | 11 |

Each of those 38 has an honest twin. Its slot dropped a packet next to that stream, at a place where the planted origin is in order. Had the dropped packet been that one, the repair would be right, and the audit would have been given the same.

**The second fix was still weaker in places.** The same tester added overtaken packets, moves between slots, late slots and bursts. Of 54,970 planted repairs, 327 with no honest twin were caught only before the first fix.

| Cause | Third fix |
|---|---|
| A packet that was overtaken before its hole opened stayed in the hole, and could be sent again. | Overtaken packets are remembered. None may come again, and each divides its stream's time. |
| A number that was only overtaken left a new slot open to every earlier origin. | The gap before a slot's first packet needs a number that is still missing at the repair, from before that packet. |
| A stream that moved between slots was excused by a gap from before its last packet, or after its next. | The drop must lie between those two in time. The gap shows that if it lies wholly there, and otherwise a missing number must. |

None of the 327 remains, and 9,056 are caught only now. As many fresh seeds showed one more, a packet left out just before an overtaken one, and it is mended too.
285 are still caught only by the first audit. In each, the lab dropped a packet at a place where the planted origin is in order. In 63 of them, that drop is not beside the stream in its slot.

**A wrong guess.** We held the origins to as many as the gap is wide. Seed 254 then blamed an honest relay: a gap of 16 packets spanned 22 origins, since a relay may leave packets out.

**Result.** Of 900 new seeds, 5 gave the alarm before, one of them 31 times, and none after the first fix. No client was handed a packet twice or out of order in any of them. Seeds 1 to 800 give no alarm now.

**Tests.** `TestADropExcusesOnlyTheRepairOfAPacketThatItMayHaveBeen`, `TestAPacketThatTheLabDroppedMayBeResentWhateverCameAroundIt`, `TestTheAuditBlamesNoRelayForARepairOfWhatAFullSocketDropped` and `TestFullSocketsCostTimeButNoRightAnswer`.

The first two were run against the audit as it was before each fix. The first fails before all three, and the second before the first.

**What this does not show.** The real run kept no record, so that it had this cause is an inference from the words, the drops and the joins.
Of [the 78 in an old collapse](bug-foreign-ssrc-alarm.md#the-other-alarms-of-ordered_once), the one example is a layer sent from 47 packets back. No seed gave that, with stalls of up to 40 s beside the drops.

**Open.** The audit can still blame an honest repair that no NACK asked for. In the same random connections, which send all reports at the end, it blamed 3 of 1,142 (30 before, none after the first fix).
With spells of no numbers it blamed 240 of 1,152 (458 before, 236 after the first fix). No seed gave one.
With overtaking and moves it blames 320 of 10,569 (880 before, 222 after the second fix), and 78 of those passed before. Where missing numbers cannot place a drop, the audit blames.

A search of short scripts found two causes. We have not shown that they explain every case above.

| Cause | State |
|---|---|
| The audit remembered only the last spell of no numbers. A drop beside one that was reported after the next allowed nothing. | Mended: it keeps each for its second, and each allows only as many repairs as it lost. `TestADropMayBeReportedAfterASecondSpellOfNoNumbers` |
| The dropped packets were all that their stream sent in that slot. | It stays. The audit is given the same as when another stream was dropped there, and the relay repairs a packet that it had left out. Such a run is void anyway. `TestTheRepairOfWhatTheLabDroppedIsNeverBlamed` is expected to fail. |

**Cost.** None to the product.

# A lab on many hosts raised false alarms of `ordered_once`

**Found by.** [Void runs on 14 to 27 hosts](runs-on-many-hosts.md#the-runs). We read the 100 examples in five reports, and each says that a packet was sent "late or again, without having asked for it".
None says that a client handed up a packet twice or out of order. A host keeps only its first 20 examples, and no packets were captured.

The lab has two faults that give those words, and tests reproduce both. **That they caused these alarms is an inference.** We found no fault in the relay or the client.

## Eight alarms inside one host: fixed

**What the records show.** The two viewers had not lost their relay. Each was moving to a relay that had just restarted. Each viewer's alarms share one millisecond, and seven of the eight are consecutive numbers.
Two are padding, which feedback never makes a relay resend. Neither host dropped a packet or counted one as overtaken.

**Cause.** During a handover the lab reads a client's two sockets, and sorts their datagrams by date. It adds the offset to the first host's clock to each date as it reads, and corrects that offset every 500 ms.
A correction backwards during a read put a socket's later packets before its earlier ones. The audit then blamed the relay for the lab's own order. An office's sockets were sorted in the same way.

The two viewers' alarms, on different hosts, are 985 ms apart. That fits corrections every 500 ms, but their times were not recorded.

| Option | Verdict |
|---|---|
| Excuse disorder in a handover | It hides a relay that reorders. |
| Read the offset once for each merge | Each batch from the kernel is also converted from the wall clock by itself, so dates could still go back. |
| Interleave the sockets by date, and keep each one's order | **Chosen.** The audit gets the same order and dates as with one socket, and is unchanged. |

**Test.** `TestMergingSocketsKeepsTheOrderOfEach` failed with the same words before the fix, in a handover and in an office. A relay that reorders is blamed before and after.

**A wrong guess.** That the restart or the silent crash mattered. They only began hundreds of handovers on each host.

## 411 alarms of media between hosts: fixed

**Cause.** Feedback about a packet that the lab never saw allows a repair only if the client's socket has dropped something. A drop between hosts was not counted there.
So the audit blamed an honest repair of such a loss, unless a NACK also asked for it.

**What is a guess.** We do not know that the tunnels dropped these very packets. This cause also cannot explain all: two of run 7's 120 such examples are padding.
Those fit [a network that reorders](packets-that-the-kernel-reorders.md), or the fault above. Sockets dropped 934,125 packets in that run, so [the audit's other gaps](bug-the-lab-blames-a-repair.md) may have a share.

| Option | Verdict |
|---|---|
| Assume loss on every connection between hosts, [as `trunkline load` does](bug-load-blames-repairs.md) | A relay that skips a number and sends the packet late would pass in a valid run. |
| Void the run in place of such an alarm | It would turn a relay's real fault into a void run. |
| Capture packets on the relay's host | It needs root, and the verdict would wait for the merge. |
| A proxy on the relay's host numbers and dates each datagram | **Chosen.** |

The client's host hands them to the audit in the proxy's order, each at most once. A number that it skips is the lab's own drop, exactly as at a full socket: it allows the reported repair, and voids the run.
With none skipped, the audit sees what it would on one host. The proxy's delay counts against the relays, and senders do not use it.

It first sent each datagram by itself, and [200 viewers filled a tunnel](runs-on-many-hosts.md#run-3). It now sends many to a TCP segment, as the shaper does. That carried 1.4 Gbps on one machine, but a host that was short of CPU [still dropped some](runs-on-many-hosts.md#run-5).

**Test.** `TestBetweenHostsARelayIsBlamedOnlyForWhatItDid` has four faults of the network and five of the relay.

**A relay that is [outside](../docs/hosts.md#a-real-loss-of-power)** has no proxy, so the lab cannot know who skipped a number. There the reported repair of such a number counts as the lab's drop, and voids the run.
So that run neither passes nor blames. A second repair, or one with no report, is still blamed (`TestAnOutsideRelaysRepairOfALossVoidsTheRun`). This has not run on several hosts.

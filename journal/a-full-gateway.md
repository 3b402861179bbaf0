# A full gateway

**Problem.** A gateway was to carry 400 Mbps each way, for hundreds of meetings, in half a core and 400 MB. We expected that one loop could not, and that the work would have to be spread.

`scenarios/cost/gateway.yaml` has one transit relay with both trunks, so it does the work twice. These are single runs on 8 cores, at 370 to 400 Mbps.

| | The transit relay | The largest relay, with 220 clients | Trunk overhead |
|---|---|---|---|
| Before | 0.60 cores, 297 MB | 859 MB | 1.17 |
| Thinner parity, and a decoder that remembers 1.25 s | 0.50 cores, 253 MB | 838 MB | 1.06 |
| Old frames let go | 0.47 cores, 227 MB | 589 MB | 1.06 |

One loop is enough. A third of its time is in the kernel.

**Parity was sized for a quiet trunk.** There a row must follow every few packets, or a loss waits for it. At 400 Mbps a row's 128 packets leave within 3 ms, and each packet was in 21 rows.
A dense trunk now sends rows in step with its loss alone. That also leaves a tenth more of a full trunk to media.

**Half of the memory was frames that had expired.** The list of a stream's recent frames is shared with the shards, so it was only cut at the front. Its array kept the old frames, and their packets, until it next grew.
We had blamed the decoder's 2 s.

A relay that has clients keeps 1.9 s of all that it receives, so one that is both a full gateway and a home stays above 400 MB.

## Long rings

In `scenarios/shapes/long-rings.yaml` a cut moves 200 Mbps onto two ways of 150 Mbps and six trunks each, and a transit relay then dies. In one run no promise broke.
The worst resume was 1.27 s, the asked-layer share over the whole run 0.957, and the crash froze 0.18 s. The cut froze 4.4 s over four streams: all of the load first takes the shorter ring, and floods it.

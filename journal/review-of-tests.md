# Are the tests still as strict?

**Problem.** Whoever changes the product can loosen a test without noticing. So a model that wrote none of the changes read each one,
and where in doubt took a guard out of the product to see whether a test failed. [Two earlier reviews](independent-check.md) did the same.

## A third check: review of changes to tests and checks

Every change from 701dc2e to ee7b488 that alters a test, a scenario or a mutant. No line of the lab's audit or its void rules changed.

| Change | As strict? |
|---|---|
| The edge's tests of a late keyframe gave way to one with a lagging feed | **No.** Its frames came in one batch, too long to replay in any case, so it passed with no guard. **Fixed**: they come one by one. |
| The test of `gone` gave way to one of vouched sources | Yes for what the old one held. But nothing failed if an unconfirmed source's change or floor was passed on, if `gone` alone was ignored, or if an answer was dated by a later question. **Fixed.** |
| The test of gathered saves lost its gathering, which then came back as postponing | **No.** A write that did not wait could pass one that did. **Fixed.** |
| The mutant "all sides favour one part" has a third edit | Yes. The first two together, the first alone and the third alone each fail `TestPartitionsThroughSeveralRegions`. The second alone fails no directed test, as before. |
| `ring.yaml` is 10 s longer and has a fourth fault | Yes. The three cuts stay, and the product must pass all four. |
| The seeds of `FuzzMessages` follow the formats | Yes. Its greeting and status had fallen behind earlier, and were refused unread. **Fixed.** |
| `TestResume` starts 400 ms later | Yes. It still fails without the guard for a client with no marks. |
| The quorum's simulation puts 70% of its holders in use; `abandonOn` | Yes. The checks are the same, and the rest behave as before. |
| The simulator's relay fences itself, says its company and marks holders in use | Yes. Each follows the real driver. |
| The edge's world answers questions, lags and stalls; the Go client's relays have a company | Yes. Every check on a packet stays. Its homes answer at once, so only `cascade` and the simulator test the delay. |
| Among hundreds of relays, the crowd has 29% of the cores and a higher priority, and the shaper runs in real time | Yes. The lab's lag has the same limits, and the relays get less of the machine. |
| The browser tests' mixed colours, within 20 and not 50 | Stricter. |
| The test for I/O forbids all unseeded randomness and timed contexts; `lull` is a driver | Stricter. |
| The test of long runs is gone; marks are `complete`; link version 3; benchmarks; URLs | Yes. The first went with its code, and the rest assert the same. |
| The demo's test reads each ping as 0 ms | The reviewer wrote this one. On two busy cores pings took over 40 ms, and 5 of 12 tabs left their ticket's region. The assertion is the same, and 8 of 8 runs pass. |

### The third recorder

Its author changed three rules after its first runs.

| Change | Fair? |
|---|---|
| A client with its token alone restates its view at the first `no_quorum` | Yes, as [the promises](../docs/sessions.md#what-a-cell-survives) say. It would also hide such a refusal after a single crash. At fd8bfcd all 116 came with two or more relays of one cell out. |
| Until it is restated, a view that was never acknowledged may play or not | Yes. `acks_survive` allows the last acknowledged view or a later one, and the join's `ack` is still checked. |
| `source.ended` is allowed from 30 s into a lag | Yes, by [the API's rule](../docs/api.md#webhooks) for relays out of reach. It excuses every source, which is wider than needed. At fd8bfcd it excused only those of two senders behind the lag, 32 s into it. |

### Two disks lost in a cluster of two

The audit counts both seeds as breaches of `acks_survive`, and was left as it is.

| Seed | What happens | Within the promise? |
|---|---|---|
| 2165 of the lag test | One relay is down with an empty disk when the other loses its own. | **No**: several relays are out together, and each refusal is explicit. The audit is stricter than its definition here. It counts a relay that is down as a part of one, so it never sees both of two as out. |
| 231627 | One returns with an empty disk. The other loses its own 272 ms later, 96 ms after their trunk came up, at a round trip of 88 ms. | **Yes, to the letter**, since they are never down together. So it is a breach, and [a listed limit](../docs/sessions.md#what-a-cell-survives). The first had not yet merged. |

The reviewer's own changes were reviewed in turn. All were as strict but the demo's test, which had been the only one to show that a client stays on a near relay.
The browser library's tests of placement now hold that.

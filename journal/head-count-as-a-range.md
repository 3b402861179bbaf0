# The head count as a range

**Partly overturned.** Steady moves never let the range close. [Snapshots now correct the count](bug-a-wrong-head-count-stays.md), and a relay that is new to a meeting goes on from the others' count.

**The problem.** A relay that woke from a stop made the count wrong for 2 to 3 s, as 40 or 16 of about 28. It also dipped when clients took over 2 s to resume.
[Three timing rules](bug-head-count-dips.md) each guessed from a relay's loss that people were moving.

**Cause.** The count is a sum of reports that differ in age by up to 6 s. Somebody who moves is in two of them, or in none. A bare number cannot tell a move from a join or a leave.
The new tests found a case that nobody had listed: a move between two live relays, where no loss starts any rule.

## Options

| Option | Verdict |
|---|---|
| Tell a change only once it has lasted 6 s | Right, but every join shows 6 s later. |
| Sets of sessions, or a HyperLogLog of them | A union ends double counts, but not dips. Sets grow with the meeting, and a sketch is off by a percent or more. |
| Counters of moves between each pair of relays | Exact, but a report grows with the cluster, and a restart loses its counters. |
| **Each report states how far it may be off** | Chosen. It adds two numbers, which are absent while nobody moves. |

## The design

A report has `clients`, `unsure` and `away`. They add up across relays, and the truth lies between `clients - unsure` and `clients + away`. A relay keeps the count that it has told while that is in the range, and else tells the nearest end.
A join or a leave moves both ends, so it shows as soon as before.

| Who | Counts as | For |
|---|---|---|
| Has resumed here | `unsure` | 6 to 8 s, by when the old relay's next report is everywhere |
| Has gone without a leave | `away` | The same |
| Was here when the relay was stopped for 2 s or more | `unsure` | The same |
| Is silent on a relay that is apart from most | `unsure` | Until 6 s after the cut |
| Was in a report whose home is lost | `away`, with no bound | 5 s, and up to 20 s while others are still resuming |

A relay's first resume is reported at once, so far regions know within those 5 s that the rest may follow.
A lost report has no number because a relay that is new to the meeting never had it, and a restarted relay overwrites its own.

**Cost.** Somebody who vanishes without a leave is counted for 6 to 8 s longer. While people move, a true change that is smaller than the range waits until they have settled.
Relays of a210a47d state no range and read none, so a crash during an upgrade can show for a few seconds.
A relay that is new to a meeting has no earlier count, and tells the plain sum for 6 s. A browser that has moved there keeps its own for 5 s.

**A wrong guess.** The first test of a wake expected a client that stays on a stopped relay to be counted throughout. After 5 s nobody can know that it is there, and it is rightly left out.

## People, and not connections

The page said "9 people" beside two caption programs and seven people, and "2" for two tabs. Programs are now a number in each report, and are subtracted.
Two devices may be on two relays, so a report also carries a **roll**: the 32-bit hashes of its people, and the count is the size of the union.

| Option | Verdict |
|---|---|
| Count subjects on each relay | Misses the usual case, since placement spreads newcomers. |
| Tabs tell each other by a browser lock | Misses a second device, and lets the audience hide. |
| A sample of the 64 lowest hashes | Works at any size, but with 5% second devices its error is near 3%, about the bias that it removes (calculated). |
| The whole roll, up to 100 people | Chosen first. Beyond that, each device counted. |
| The whole roll in every report | 24 kbps on a trunk for each region of 1,500 whose people come and go (calculated). |
| One page of the roll in each round | No burst, but all regions must be on one page at once, and those who move cannot be told from second devices. |
| **Whole rolls within a region, and roll calls between regions** | Chosen. |

Most second devices are in their owner's region, and those never count. A tally has its roll in one round of each power of two that keeps it to 200 bytes a second: 6 kB each 32 s for 1,500 people. The largest region's rounds are thus everybody's.
Each relay then finds how many people are in several regions, and subtracts that until the next roll call (`cascade/rollcall.go`). One that is new to the meeting takes the number from the tallies. Those who are `unsure` change it no more than they change the count.

**Cost.** A second device in another region counts until the next roll call, and is subtracted as long after it has gone. A roll call of 12,000 puts up to 42 kB on a trunk at once. About one such meeting in 60 has two people with one hash, who count as one (all calculated).

**A wrong guess.** The first version needed all rolls in one round, and so clocks within 0.6 s. Rolls are now kept for 6 s.

A report with people and no roll voids the union, so the result does not depend on the order of adding, and a relay of the earlier release gives the old count.

**Tests.** `cascade/census_test.go`. The older tests of the count keep their limits, and now say which clients have resumed.

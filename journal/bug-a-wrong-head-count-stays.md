# A wrong head count stayed while a few clients kept moving

**Found by.** The recorder's scenario `count`, in which 4 of 45 clients change relay every 3 to 7 s.

**Shows.** Relays that had just restarted or woken told 40 to 52. Others told 44 for as long as the run lasted.

**Cause.** [The count is a range](head-count-as-a-range.md), and a relay keeps what it has told while that is inside. Each move widens the range for 6 to 8 s, so steady moves never let it close.
The error is at most the moves of that time, and for up to 20 s after a relay is lost a count that is too high does not fall. A relay that is new to the meeting begins from a plain sum, which is furthest off just then.

## Options

| Option | Verdict |
|---|---|
| Hold the count between the least and the greatest plain sum of the last 10 s | Not enough alone. Reports differ in age by up to 6 s, so with a move a second the plain sum is nearly always off, to either side. |
| Name each mover in both relays' reports, and match the names | Exact for a few. But reports then grow with the moves, and a lost relay names nobody, so the range would stay too. |
| Count only joins and leaves | No move disturbs it, but nothing corrects it after a crash. |
| **Take all reports at one instant** | Chosen. It removes the cause, and adds no message. |

## The design

Relays report at the same instant of each 2 s by their wall clocks, which the meeting's name shifts. Tallies follow 0.5 s later, and the sum at 1.8 s.
That sum is off only by those who were between two connections at that instant. If the last five such snapshots and the present sum are all on one side of the count, it moves to the nearest.
The range still lets joins and leaves show at once, and holds the count through a crash. It needs no clock, so a wrong clock only makes the correction slower.

A tally also carries the count that its writer tells. A relay that is new to the meeting begins from that.

**Cost.** While others keep moving, a change that is smaller than the range shows after about 12 s.

**A wrong guess.** At first no snapshot could lower the count while a lost relay's clients were awaited. That wait goes on for 20 s while anybody resumes, so with a fault every few seconds it never ended, and the recorder's seed 2 told 47 of 45 throughout.
The count now waits only while the snapshots rise.

**What else it found.** Writing on a fixed beat made two tests crash a relay in the very millisecond of its last tally. The next process then started at the same version, so that tally passed for its own, and expired 20 s later with no successor.
A process now starts one version later.

**Tests.** `cascade/count_moving_test.go`, and the recorder's scenario `count`.

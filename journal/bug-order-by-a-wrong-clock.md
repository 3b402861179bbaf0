# Clocks that were 4 s apart put claims, hands and visits out of order

**Found by.** A tester of the operator's tools, who gave each relay a clock of its own.

| How it showed | Cause | Fix |
|---|---|---|
| A speaker that failed over took the floor back from a later claim. | The two claims were dated by different clocks. | The newest claim's entry says how old it is. A claim that is known to be later beats it, and is dated at least that much later. A relay whose own claim is displaced by one that is provably older makes it again. |
| A hand that was raised 2 s later was listed first. | Each relay dated hands by its own clock. | A hand is dated by the fastest clock that its relay has heard of, unless that is over 10 s ahead of the median. |
| A visit's `seconds` was 4 s short, or negative, after a clock had been put right. | It was the difference of two readings of the wall clock. | A stay reads the wall clock once, and counts on from there. The next relay moves the earlier parts to its own clock. |

**Ruled out.** Trusting an age that makes a rival claim seem later, or a clock that seems behind. Delay looks the same, so right clocks would give wrong answers on a lagging trunk.

**Tests.** `claim_age_test.go` in the cascade, `TestHandsAreDatedAlikeThoughAClockIsWrong`, and `clock_test.go` in `internal/ops/visits`.

**Cost.** One field in the speaker's entry, which earlier releases ignore. If the restating relay's clock is ahead, its speaker has the floor for one round trip before that is put right.

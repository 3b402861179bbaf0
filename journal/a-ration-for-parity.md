# A ration for parity

**Problem.** One seed with sound put 199 kB of parity on a trunk in 10 s, where `one_copy` allowed 136 kB. Rows ahead of loss, rows for sound and repairs each had an allowance,
and nothing bounded their sum. Repair was counted in rows, and a row is as long as its longest packet.

The promise must hold in every 10 s, also if media stops just after. So future media cannot pay, and a loss counts only in the spans that hold the lost packet, not in those that hold its report.

Frozen seconds in the simulator: one trunk of 35 ms, eight cameras with sound, 30 s, mean of 12 seeds.

| Design | 1% loss, bursts of 3 | 2%, bursts of 10 | 10%, bursts of 2 | 20% |
|---|---|---|---|---|
| Three allowances | 0.12 | 1.02 | 1.22 | 8.0 |
| A bucket of 24 kB that only media fills | 0.14 | 1.40 | 1.12 | 48.8, and 4 seeds broke a promise |
| Losses earn too, as of when they were sent; 24 kB | 0.14 | 1.38 | 1.37 | 6.9 |
| The same with 48 kB | 0.12 | 1.00 | 1.31 | 8.5, and 1 seed broke a promise |

The last was chosen, with 42 kB, which leaves 8 kB of the promise's 50 for a link that is retiring. We had guessed that half of the media would be enough at any loss. At 20% it is not.
The bucket was not committed.

It replaced the credit for repairs, and a rule that gave that credit up when streams were about to leave a trunk.

**What it rests on.** A loss is what the far end reports. A packet that its own socket dropped counts, though the trunk did not drop it.
Two links that share a trunk during a partition each have a ration.

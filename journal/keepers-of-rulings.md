# Five keepers in each region

## Problem

[Every relay kept every ruling](rulings-on-every-relay.md) for 90 days, on disk and in memory, and synced its disk for each. Adding relays
relieved nobody. Yet a removal must hold on whichever relay the person tries, and a join must work in a region that is cut off.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One cell in the whole cluster for each meeting | The only one whose cost is flat in the number of regions. But a region that cannot reach the cell must refuse the meeting or forget its removals, and a failover to a relay that is new to the meeting waits for a trip across the world. |
| Three keepers in each region | Two crashes would refuse rulings in some meetings, which a cell of five survives today. |
| Push only to keepers, who name the relays that follow the meeting | A keeper's list of followers must be right after its restart and during a reload, or `unreached` lies. It would save one datagram for each ruling and relay. |
| **A cell of five in each region, and a fetch by whoever serves the meeting** | Chosen. |

A region that is to admit rightly while cut off must hold every ruling. So the number of copies in a region can be fixed, and not made zero.
Mutes and places on stage counted for 24 hours and were kept for 90 days. They now go after their day.

| Relays in a region | 5 | 12 | 25 | 64 |
|---|---|---|---|---|
| Most that one keeps, of 640 rulings | 640 | 290 | 142 | 57 |

## What makes it safe

- A relay admits only on the word of a keeper that has itself caught up.
- A fetch can overtake a push on its way to that keeper. The push goes to the fetching relay too, which holds it for a minute, and no clean acknowledgement
  comes from a push sent later than 2.3 s. This is the one place where two clocks' rates matter.
- A relay gives up a share of the meetings only when each of their keepers has the same digest on disk. That one rule covers a changed layout,
  a log from before this change, and a first start, whose finder holds everything until the others have it.
- The log says which shares it has whole, as a ruling that decides nothing, so it is still format 1. A relay with a share tells the release before that its book is lost.

## What it cost, and what went wrong

- With the issuer dead and 36 relays cut off, comparing alone took 0.3 s to reach them all, and then 7.7 s: each comparison covers only a share.
  Letting the other side pull back on a mismatch gave 2.7 to 5.8 s over 40 seeds, for no idle traffic.
- While half of a cluster had yet to start, one region of 25 sent 12,300 datagrams a second across its trunks. Four relays of each region now go round the cluster, with no
  retries: 498. The first start of 200 then took over 3 s, against 1.8, until the others sped up on hearing any relay that is current: 2.8 s.
- Without retries, a lost first question blocked the handover to that keeper for 10 s.

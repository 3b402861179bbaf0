# Who had a bad time: the ranking and the report

## The problem

In a trial, 80 viewers behind one thin line were frozen for half of a minute's video, and the console named none of them. It found a person only by the start of an id.
Afterwards, attendance took every relay's log and `jq`. A crash dropped the records of those who did not resume, and nothing said so.

## The ranking

The shards know each picture's state, but asking them takes a turn of a media loop. The open records of visits already get every change, so the ranking reads those, 64 at a time under their lock.
Sampling 2,000 connections, a tenth of them frozen, takes 1.6 ms on another goroutine.

A list of N from each of 1,000 relays would be mostly thrown away. Each is asked for `2 + 4N/relays`, and asked again only if its last person made the list. The result is exact. It has run on nine relays at most.

A lowered picture weighs a tenth of a frozen one. That is a judgement, and no study. Groups rank by shares, or the largest would always come first.

## What to replicate

Only the last design was built. The sizes of the others are estimates.

| Design | Why not |
|---|---|
| Each finished record | It is written minutes late, or never after a crash, so the report could not know what it lacks. Joined spells also blur a plot. |
| Each spell, or each person's sums every 30 s | A bad hour for 200,000 is 24 million entries, sent just when trunks are short. |
| A relay's sums by reason every 5 s, and a connection when it opens, closes or its trouble doubles | Chosen. A bad hour is a dozen entries a person. A crash can cost up to half of a person's earlier trouble, but none of the plot's. |

No record passes between writers, so a cut repeats nothing. The reader joins connections by session, and sessions by participant.
A request first has every relay write, and waits for those cursors. A stream with open connections whose writer did not answer is thus a known gap.

An erasure is a dated record, as in [activity](activity.md), since a trim alone is forgotten at a restart.
Generations cannot tell last week's meeting from today's, because few hosts end one. Half an hour with nobody there does.

## Figures

Three relays as processes shared three cores of an AMD EPYC, on a busy machine. The visits were synthetic, an hour long, and 30% had trouble. Times are the median of three requests by `curl`.

| Visits | Page | CSV | On a keeper's disk |
|---|---|---|---|
| 50 | 9 ms | 6 ms | |
| 100,000 | 0.9 s | 1.5 s | 13.5 MB |

Asked 1 s after a start with an empty disk, under load, a relay gave the large report in 7.3 s.
With 94 clients, one relay was killed and its disk wiped, and another paused for 7 s. All three then gave the same sums, with 94 people.

## Wrong guesses

- That run called the paused relay's records complete, though it could not time its own freeze. A batch now says how late its writer's turn came.
- Expiry by the minute would rewrite the whole log every minute while old meetings ran out. It now moves once a day.
- Tests first froze a viewer by crashing the sender's relay. The sender often resumed before any freeze was noted.

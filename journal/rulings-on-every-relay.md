# Keeping a removal on every relay

[Five keepers in each region](keepers-of-rulings.md) have since replaced this design.

## Problem

A removal must hold on any relay that the person tries next, with a token that is still valid, and after crashes. Yet
a join must not get slower, and must work when much of the cluster is out of reach. Several hosts, and an operator, may
rule at once from different regions.

## Options

Only the last was built. The others were set aside by reasoning, and have no measurements.

| Option | Why not |
|---|---|
| A record in the session quorum, keyed by the meeting | Those records have one writer, a two-minute lease and 4,096 bytes. Hosts would fence each other, and somebody would have to renew the record of a meeting that is over. |
| A cell for each meeting, read by a relay when it starts to serve it | The first join on each relay waits a round trip to a region that may be across the world, and in a small meeting nearly every join is a first. With the cell out of reach the relay knows nothing, so it must refuse everybody or forget all removals. |
| Rulings in the source directory | That is soft state, and exists only where the meeting is served. It dies with the last client. |
| **Every ruling on every relay** | Chosen. |

Rulings are made by people, so they are few, and nothing about them grows with the audience. They also need no order
among them: for each meeting, participant and topic the later one wins, so copies merge with no leader. The quorum is
kept for what it is good for: a ruling is acknowledged only when a majority of the issuing relay's cell has synced it.

The price is that every relay stores the rulings of meetings that it never served, for 90 days. Each is its two names
and about ten bytes on disk.

## Finding what was missed

The issuer pushes to all. For what that misses, a relay sends another the XOR of its rulings' hashes. If they differ,
the other sends its newest rulings, and they compare what is older than those. What was missed is nearly always the
newest, so this ends in a round trip or two, with no tree of hashes and no cursor to keep for each peer.

On virtual time, 48 relays in a chain of four regions 40 ms apart, with 2% loss (`go test -v ./internal/store/moderation/ledger`):

| | |
|---|---|
| Acknowledged, with all 48 having it on disk | 275 ms |
| Acknowledged with one relay cut off | 705 ms |
| That relay has it, once it is back | 25 ms, in one run; pushes are then 500 ms apart |
| 36 relays learn of it by comparison alone, with the issuer dead | 315 ms, in one run; comparisons are a second apart, so this depends on their phase |
| An empty disk fetches 3,000 rulings within its region (three relays) | 1.02 s |
| Idle payload for each relay | 62 bytes a second; 93 when every relay compared with one anywhere, which made a trunk's load grow with the cluster |

## When a relay cannot know

A relay that is cut off admits by what it knows. Refusing would turn every partition into an outage of every meeting,
to keep one person from the senders on the same side of the cut. A relay that has just started is the one case where
waiting is cheap and ignorance is likely, so it holds joins until it has caught up, or has heard nothing for a second.

That costs time when a whole cluster starts at once, since relays then wait for their trunks. With all six relays of
smoke.yaml killed and started 2 s later, media was back 2.86 s after the crash at the median and 3.00 s at worst, against
2.45 and 2.79 s without the wait (one run each, on a shared machine). Answering joins at once and holding only their
media would win some of that back, and has not been tried.

### The second of silence was a hole

A relay with an old or empty disk that heard nobody for that second let a removed person in. Silence proves nothing, so it now waits
for evidence. The hard part is a start at which nobody is up to date yet.

| Rule for a cold start | Outcome |
|---|---|
| Hear every relay | Safe, but one dead server keeps a restarted cluster shut. Kept as the last resort. |
| Hear enough of every cell | The only rule that finds every acknowledged ruling, but one lost region shuts out all others. The host is told of unreached relays instead. |
| Trust a disk that is not a copy | It has still missed all that was ruled while it was down. |
| Enough kept disks of its own cell | **Chosen** for a restart. |
| A majority of its cell with no logs, for a first start | A region on disks that do not outlive a power cut looks the same, and its own links come up before its trunks. |
| A majority of the cluster with no logs | **Chosen** for a first start. One region of many can no longer open alone on the first day. |

A relay writes nothing until it has caught up, so a second restart cannot pass an empty disk off as a kept one. That needed no new field.
A participant's name did, and is saved as a ruling that decides nothing, so that the log stays format 1 for the release before.

A host used to get the same acknowledgement whether or not a relay was cut off. It now names those relays. A refusal was rejected,
because the ruling is saved and in force nearly everywhere, and existing clients would have reported failure.

## Ending a meeting whose name comes back

"all-hands" is held again next month, so an ending cannot bar the name. It bars the tokens issued up to then, which is
why tokens have `iat`. A removal does the opposite and bars new tokens too, since an application hands out a new one at
each page load.

## What went wrong

- Muting unpublishes a source and unmuting publishes it again in the same incarnation. The edge then extended its
  sequence numbers from the first cycle again, so after one wrap relays would have dropped it as old. This was found by
  reading. The numbers now only rise.
- A host who ends the meeting is among those closed, and would have been closed before the acknowledgement. Its
  connection now stays, with no media, until the reply is sent.

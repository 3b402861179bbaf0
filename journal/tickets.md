# One copy by tickets, not by timeouts

**Problem.** One copy and no loops rested on a 400 ms lease, a 100 ms margin, a 2.6 s span, a fence before each send and waits before a tree turned.
On starved machines copies crossed trunks, and one packet came back to the relay that had sent it. Two directed tests made copies at will: a gateway that hangs up
was taken to have been silent for a lease, and its heir dated packets by when it read them. Each fix had been one more sign that a packet might have crossed.

## Options

| Option | Outcome |
|---|---|
| The far side says what it lacks, and closes the old link first | Not built. A stalled old gateway still puts its packets on the trunk, and a copy counts whether or not it is read. Only the sending side can prevent one. |
| A ticket for each trunk | Not built. There can be 276 trunks, and the header has 24 bits. |
| **A ticket for each region**, as in BIER (RFC 8279) | **Chosen.** The whole proof is one function, `send`, that moves bits from one copy to another. |
| Inside a region: the entry relay and a hop count, as before | Stops a cycle, but not a second arrival by another path. |
| Inside a region: **a ticket for each relay** | **Chosen.** 64 bits do not fit the header, but the entry relay usually reaches everybody itself. They go after the payload, only on a detour. That freed a byte for the packet's lateness. |
| Sending tickets after their packet, in a message | [Built later](tickets-that-follow.md), for outages. It would save a keyframe where a ticket is stranded in a cache. Asking the former parent too covers moves, and no ticket was found stranded in the calm time of three all-hands runs. |
| A wildcard ticket for the regions that a cluster file lacks | Not built: its meaning changes with each reload, and media overtakes messages. A relay gives a number to any stranger that demand names instead. |

## What it costs

A dead gateway's heir may no longer replay the gap. ([Later](when-a-relay-dies.md) it got most of that back.) Simulated, just before and after the change, harborline.yaml with 2% of its audience:

| Seeds 1 to 4 | Timeouts | Tickets |
|---|---|---|
| Frozen stream-seconds in the two worst seconds of the gateway's crash | 622; 890; 602; 561 | 657; 914; 773; 588 |
| Worst resume on surviving relays, ms | 1,166; 1,862; 1,800; 1,744 | 1,358; 1,883; 1,782; 1,496 |
| Switch excess p50, ms | 54.5; 56.9; 55.0; 49.4 | 54.4; 57.0; 55.0; 49.3 |
| Switch excess p99, ms | 92; 96; 92; 90 | 92; 704; 93; 92 |
| Trunk overhead | 1.196 | 1.196 |

The 704 is at least 1% of that run's samples, or about one switch. Seed 2 has a worst wait of 862 ms on both sides; we did not trace it further.
A silent cut now takes a keyframe too, where a new route used to replay. Of 6,000 plain seeds, 15 had second arrivals before, and none after.

## What went wrong on the way

- **The old way forgot the source.** A relay that moved withdrew its interest, so the old gateway dropped the entry and with it the last packets.
- **Handing a trunk over at once** seemed right, since two links are now harmless. But a drain's moving senders open with a keyframe that cannot be asked for again for a second,
  and its tickets went down the way that was ending. The p99 gap of drain.yaml rose from about 170 ms to 1.2 s in 7 of 10 seeds. Clients now move first.
  We blamed three other things before we traced one packet.
- **A stale claim took a replay's tickets** from the branch that had the same claim on its route. Replays now rank claims as live packets do.
- **A branch that lost its own ticket still held back the others** that it claimed, so they went nowhere.
- **Two links each paced at the full capacity** of a thin trunk while they overlapped. One scenario broke `base_last` in 24 of 60 seeds while the next link surveyed beside the old one,
  in 27 when it inherited the estimate, and in none when each also took half.
- **A trunk that has just come back** was avoided only because its link could not replay, we thought. Without that wait, trunk-flaps.yaml froze about 690 streams in place of 450,
  and the worst for 2.5 s. The wait is back.
- Removing the wait before a second pair of parts takes a trunk made no copy and saved no deadline, but two links then shared a trunk in about 1 of 400 splits. It stays.

## Late media, and ended sources

A bound at each hop would let six starved hops add up to six bounds, so the header carries the sum. It leaves out the time in caches, or no keyframe could be replayed.

With stalls inside turns, 7 of 3,000 seeds listed an ended source again. A relay now keeps a source's last edition for as long as it has the meeting, and a home vouches only after
it has heard the sender. Most of what was left were clients that had given their session up, and so looked new; their joins now say `again`.

## Sound

The change dealt the seeds anew, and a test of lost sound failed. It had been failing in 28 of 100 seeds before. A quiet trunk earned too little parity for rows as long as a video packet.
Two packets of sound in a row now get a small row from an allowance of their own. The mean lost share over 100 seeds of sound.yaml fell from 0.00149 to 0.00066, and 6 seeds still pass 0.002.
A row after every packet of sound gave 0.00009, but can cost ten times the sound's own bytes.

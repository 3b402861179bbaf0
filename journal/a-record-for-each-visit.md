# A record for each visit

## Problem

Nothing said afterwards who had attended, or why a picture was bad. A visit can span relays, any of which may crash, and the record must cost a packet nothing.

## Where it lives

| Option | Why not |
|---|---|
| One record for each connection, joined by the reader | Simplest, but every drain doubles the attendance of a naive count. |
| In the saved session | A quorum write for each freeze, just when relays are in trouble. |
| In the resume token | It would survive a crash, but is up to 20 s stale, and is kilobytes for every client. |
| **In the relay's memory, claimed by the next relay** | Chosen. The token gains only the last relay and the time of the join, so a crash keeps who came and for how long. |

A relay claims only once its media is up, since a resume that its client has given up must not take the record of a live connection. The giver keeps its part until
the claim is confirmed. Claims go 45 to a datagram, because a relay keeps only 1,024 answers at once and a drain moves thousands.

## What it reads

The notices to the client were the first idea, and need no change to the edge. But none is sent for a freeze under 1.8 s, nor when a troubled picture leaves the view.
A check on each frame would be exact, and is on the forwarding path. So it reads what each review of a client has found anyway, and is good to half a second.

A list cut at some length would lose the very minute that somebody asks about. Instead the two closest like spells are joined: 1,200 spells in six hours become 48, and each is still inside one with its reason.

## What went wrong

With 400 meetings, two runs of four had one removed viewer with two records. It was being moved to a restarted relay, both relays put it out, and the first wrote before the
second's claim came. Any end but a leave now waits for a claim.

## A sender who has gone

A speaker who shut their browser gave each viewer 22 s of `source_unreachable`, which is a bad time in any meeting under 36 minutes. An outage looks the same until the sender returns.

| Option | Why not |
|---|---|
| Never count `source_unreachable` | It hides partitions, crashes and real outages. |
| Match viewers' troubles to the sender's visit in the report | Stored sums name no sender, and the console would stay wrong. |
| The edge takes the freeze back when the source ends | Office relays would need a new message. Viewers who leave within 20 s, as at a meeting's end, would keep it, and a longer outage would vanish. |
| **Hold the freeze back until the sender returns** | Chosen. The viewer's relay already has each sender's state in its directory, so no message or format changes. |

A return is any picture of that participant within a session's two minutes, so a reload counts. Up to 20 s of a stall before the loss is held too, since a dead line takes 15 s to find.
A sender whose relay is dead or cut off always counts, as does one who stalls and is removed while still connected.

It errs in two ways. A viewer who leaves or changes relay before the sender returns has none of that outage up to then. And tiles with one reason share a spell, which goes by the first tile's sender.

Leaves, mutes, removals and the meeting's end were already right. But a picture that stayed in a view through a rehearsal was counted on its return as frozen since its last frame: 15 s for a rehearsal of 15 s. A pause now counts from when the source was listed.
`TestASenderWhoHasGoneIsNoTrouble` has all of these.

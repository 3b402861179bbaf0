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

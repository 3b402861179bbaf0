# Inspection asks, and keeps nothing

An operator wants the whole cluster from any relay: its trunks, any source's tree, and why one attendee has one picture.
There is no master, the relays are short of CPU at full size, and nothing between them may grow with the attendees.

## How relays learn of each other

| Option | Why not, or why |
|---|---|
| Gossip summaries all the time | It costs trunk bytes while nobody looks, and cannot hold attendees. Not built. |
| Call the other relays' HTTP addresses | The least code. But those are for clients and may be behind proxies, an admin token would cross the network, and the answer would show the internet's partitions and not the backbone's. Not built. |
| Ask over the backbone's datagrams | Chosen. They are already authenticated and routed, and the mesh knows at once who cannot be reached. It needed under 200 lines to cut answers into pieces and ask again. |

With Harborline's 48 relays and trunks (1% loss), 48 attendees and one sender, 15 requests for `/status` took 244 to 771 ms, median 471, and
none left a relay out. The reply was 15 kB. The median is likely one lost datagram among 47 round trips, and the 300 ms before asking again.
With those requests and a console open, a trunk's control traffic peaked at 410 kbps. It has not been measured with 12,000 attendees.

## No counters on the packet path

A trunk's rate is summed on request from the estimator's history, which covers the last 450 ms (less above about 700 Mbps). So Prometheus gets a gauge
that samples, where a counter would be exact. Slots are counted by walking each shard's clients on its own goroutine.
Prometheus's own Go library adds 1.7 ms and 225 kB to a process's start, and brings the process and runtime metrics.

## Webhooks need one voice

No relay knows by itself that a meeting has ended. Ids made from what a relay sees were ruled out on paper: a camera that goes off and on has
the same source id and incarnation, and the relay that saw a meeting begin may be gone by its end. So one relay polls and keeps a book, two more
copy it before anything is sent, and each id is a hash of the one before. The price is a second or two of delay, and no event for anything
shorter than a poll. The book is not on disk: after three relays stop at once, an application must reconcile with `/meetings`.

## What the screenshots showed

Straight arrows between gateways passed through other relays of a region, so a tree seemed to use a relay that it did not.
They now bend until they are clear. At 48 relays the labels were unreadable, so text grows with the map and names lose their region.

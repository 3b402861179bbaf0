# Trees, demand and the directory

**Problem.** 12,000 views change every 2 s, a new speaker must reach everybody with no round trip, and a
route change must make neither a copy nor a long freeze.

**Naming the floor.** We considered a demand of its own for "whoever speaks", which would have to be
installed at every neighbour that could become the next speaker's parent, with no per-stream position to
guard it. Instead each source's demand has a second layer set, wanted while that source has the floor. It
aggregates up the same tree, never changes at a switch, and costs two bytes per source per link. The home
marks the speaker's packets, so forwarding does not wait for the notice.

**Adverts name parts, not pairs.** Our first sketch advertised "relay a has a link to relay b". Every
gateway crash would then have removed the trunk for one one-way delay, moved all trees round it, and moved
them back, with the one keyframe that the gate allows spent on the route that was about to be dropped.
An advert now names the parts at both ends, and counts while each end's origin is in the other's far part.

**Changing parent.** Three ways were weighed:

| Way | Freeze | Trouble |
|---|---|---|
| Start at the live edge, ask for a keyframe | a round trip, or up to 1.08 s at a closed gate | every reroute costs keyframes |
| Keep the old parent for a while | none, mostly | when two relays swap roles, a packet can cross in both directions at once |
| Leave the old parent, and ask the new one for the rest from a named sequence number | a round trip | a new link on a trunk must not replay what the last one carried |

We built the third. On a ring of five regions, cutting a trunk and restoring it takes no keyframe at all
(`TestTreesGoRoundACutWithOneKeyframeAndComeBackWithNone`). The named number also bars the new parent from sending
anything that may have crossed the other way. A new trunk link replays only packets that reached its relay
live after the last link can have stopped; when the far gateway is the one that died, that leaves a gap and
the need turns into a keyframe request by itself.

**The directory.** Flooding every source to every relay is simplest, but 5,000 small meetings would put
20,000 entries on each. A rendezvous relay per meeting puts a second failure into every sender's failover.
We send interest in a meeting along the trees towards each region, and entries come back down them. A relay
at first held all its own region's entries too. [Four hundred relays](four-hundred-relays.md) has why that ended, and what interest costs gateways.

**One cache.** Duplicate detection, what each link has sent, the keyframe cache and the reorder buffer were
four structures in the design. They are one ring per stream, with a bit per neighbour on each packet. The
reorder buffer has no give-up timer: it waits until a later keyframe is whole, and asks for one after 400 ms.

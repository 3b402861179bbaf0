# Changing a running cluster

Unless it says otherwise, options were compared on paper and only the chosen one was built.
[Joining and leaving](joining-and-leaving.md) has since overturned two things: places are given out again, and sessions with no connection are handed on.

## Numbers that differ between relays

**Problem.** A media header has a bit for each region passed and the place of the relay where it entered a region.
Interest in a meeting is a set of regions. All were positions in each relay's own file, so one inserted line made
neighbours misread each other, and files cannot change everywhere at once.

1. *Numbers written in the file.* No cost on the wire, but the operator must keep them, and a slip is unsafe.
2. *Link only relays with equal files.* Safe, and every reload splits the cluster.
3. *Names or hashes in the header.* Three bytes hold 24 regions now; hashes collide.
4. *Translate on each link.* A relay keeps its numbers for as long as it runs, and tells each neighbour what they mean.

We chose 4. Relays that number alike pay one branch a packet. Two tie-breaks that used numbers now use names.
With translation cut out, two of the reload tests fail.

Translation was not enough. A relay that lacks a gateway in its file sees that trunk as vacant, and with one such relay
on each side a second link came up and packets crossed twice. Now a status says whom its origin knows, and a relay that
a neighbour does not know takes no trunk. A digest of the file would have been shorter, but cannot tell "does not know
me" from "has not linked yet", so a restart with a new file would have made a healthy gateway yield.

## Sessions whose cell changes

**Problem.** A resume token lists its cell. Replace a region's relays one by one, and a long session has no majority left.

1. *Joint quorums*, as in Raft: a second protocol, with its own recovery.
2. *A forwarding record in the old cell*: useless once that cell is gone.
3. *Make the client reconnect*: a visible gap for a change of storage.
4. *Copy to a new key, and send a new token.*

We chose 4. The token and the acknowledgements share one ordered connection, so a client that has seen an acknowledgement
from the new cell has its token. The old record is held for 30 s more, so that a client which missed the token still
fences its old home. A session with no connection is not moved; it has two minutes to live anyway. Hosts' rulings are on
every relay, so nothing moves there.

## Keys

Ending the links of a retired key would hand every trunk over. Instead each end derives ciphers from every key with the
link's own nonces, and changes in place. Key ids have two bits and can collide, and a failed decryption wipes its
input, so packets are copied once while a relay has more than one key.

## Handing a trunk over

**Problem.** A draining gateway closed its link at once. The next link could not know what had crossed, so it waited for
keyframes, and a sender that had just made one kept everybody waiting for a second.

Now the next pair measures the trunk first, the old link stops and finishes its repairs, and its ends tell their regions
how far each stream has crossed. The new link replays from there.

The longest gap of each slot on surviving relays, p99 / max in ms, in the simulator:

| | `drain.yaml` | `rolling-restart.yaml` | the same with an 85 ms trunk |
|---|---|---|---|
| Close at once | 1,148 / 1,166 | 1,136 / 1,139 | 1,124 / 1,154 |
| Stop, and pass the marks on | 279 / 280 | 224 / 229 | 570 / 586 |
| Also measure ahead | 200 / 209 | 163 / 200 | 399 / 574 |

What is left is about two round trips of the trunk. Only two links at once would remove it, and one link for a trunk is
what the other promises rest on.

## What did not work

Attendees of the draining relay itself had a median gap of 133 ms and a p99 of 1,200 ms. Half of the lab's resume with
no marks, as browsers do, so they need a keyframe made after their move; when one has just been made, the limit of one
a second holds them. With marks for all, the p99 was 498 ms. We guessed that senders and attendees moving together was
the cause. It was not: moving senders 120 or 200 ms later, or attendees 700 or 1,200 ms later, left the p99 between
1,068 and 1,204 ms. All still move at once.
[Keeping the old relay playing](leaving-a-draining-relay.md) is what closed the gap.

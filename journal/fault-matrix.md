# The fault matrix

## The problem

The promises had been checked on a few single runs. `scenarios/faults/` has 45 scenarios, one for each fault, victim, shape
and kind of link, and `lab invent` draws more. Each real run had a 4-core virtual machine to itself. Failures were traced in the
simulator, which also ran seeds 1 to 20,480 after most changes.

The generator gives no attendee a thin last mile. So 2,800 of its scenarios were also simulated with full-rate layers and a random
last mile for each view: 600 kbps to 25 Mbps, up to 10 ms of jitter and 2% loss, queues of 30 to 500 ms. That rewrite is not in the tree.

## Faults found

| Seen | Cause | Fix |
|---|---|---|
| `ordered_once`, 281 times after a quick restart | A gateway with no attendees assembled its cached frames when the first one came, and they passed for live. | A frame's age counts from its first packet. |
| `ordered_once`, 5 times in one real run of two relays | Probably a keyframe that waited for the 10 ms batch inside the region, and so arrived after a client that had had it. Not reproduced. | Keyframes are not batched. |
| Base overflow on thin trunks, 219 seeds | A trunk squeezed under a light load showed no queue or loss until the load rose. A survey that a shallow queue cut off counted as no limit. | Large packets are timed against small ones, and a train confirms. A cut-off survey is believed. 15 seeds are left. |
| A trunk of 200 kbps was flooded for seconds | Both ends flooded it, so the reports were lost too. | Reports of heavy loss are repeated, and a collapse needs no full window. |
| No media for 2 s after a takeover on a squeezed trunk | The standby link had taken the active link's queue for its own and measured 40 kbps. Its pacer kept that debt at the true rate. | A survey starts afresh, and debt is paid at the new rate. |
| Phones had their base layers 96.4% of the time | A lost end of a frame showed only with the next frame, and keyframes queued in slot order. | Padding follows each base frame, and the longest-waiting slot goes first. Now 99.1% in `phones.yaml`, 98.7% with failovers, and 99.0 to 99.4% in the all-hands at 6% of its audience. |
| Overflow on lines of 2 to 10 Mbps | Keyframes left together at 20 Mbps, and resends were not paced. | Bursts are timed, and resends wait for the pacer. |
| Overflow on last miles whose load rose late, 86 of 2,700 | Nothing had measured them. | A burst that a queue cuts off gives the rate. 9 of 2,800 are left. |
| A phone was flooded for over a second and reported nothing | Its handshake was not over, and the repeats drowned. | A client that reports nothing for 450 ms is held to 700 kbps and told. DTLS repeats do not back off. |
| No media for 3 s and no notice | A client looked for a slot's lost start 4 packets at a time, without end. | Up to 32 at a time, and a keyframe after 500 ms. |
| A phone had nothing of the last speaker for 1 s | The old layer stopped before the base keyframe came, and the request was lost. | It plays on meanwhile. |
| A trunk withheld a wanted base layer | A last mile that could not carry it had dropped the demand. | The demand stays. |
| A join got no answer in 3 s, in a real run only | A relay that had just started held it for 742 ms while it fetched rulings, and then gave the quorum its full time. | The wait counts. |
| Void runs: a restarted relay's port was taken | That machine hands out ports from 16384. | The lab stays below the system's range. |

Two changes answer faults of overloaded full-size runs, and have not been seen to work in one. A turn of the backbone that
stalls for 300 ms sends nothing, since another gateway may have sent the same; no test covers it. Clients back off from their third
silent relay; a unit test does.

## Tried and dropped

- Holding a phone's new speaker at the base layer until the old one had fallen. The median switch took 150 ms instead of 279,
  but late viewers asked for a second keyframe, and base layers played 98.8% of the time instead of 99.1%.
- Shutting the keyframe gate for every new sender. Viewers who moved in its first second would wait it out.
- Taking turns between slots first broke `ordered_once` in 372 of 2,800 runs: a batch reordered two runs of one slot. The unit tests missed it.

## Results

Each round of real runs had a new seed for the 45, and 51 or 52 generated scenarios that had not been run before, with `--crowd 8`.

| Commit | Matrix: run, valid, broken | Generated: run, valid, broken | Simulator: failed of 20,480 |
|---|---|---|---|
| Before these fixes | 45, 45, 3 | 51, 49, 1 | 357 |
| Four rounds during them | 177, 175, 3 | 201, 201, 6 | 140 to 66 |
| `362539b`, two rounds | 90, 88, 3 | 101, 97, 1 | 65 |
| `f637f4a` | 45, 43, 2 | 51, 47, 0 | 65 |
| `eb754d3` | 45, 44, 1 | 52, 49, 0 | 42 |
| **`451998c`, the last** | **45, 45, 2** | **52, 51, 0** | **20** |

Eight runs of the earlier rounds left no report that was collected, and are not counted. The void runs from `362539b` on are the lab's own lag;
why they became more common is not known. At `f637f4a` the all-hands at 6% of its audience held on four seeds, on 8 cores.

## A second look at the 65 seeds

Other changes had moved the packets by then, and 49 of the 65 still failed. After the fixes below 46 do. Every change reshuffles the
seeds that miss by little, so neither number is a failure rate. The 20,480 were not run again, and no fix has been tried in a real lab run.

| Seen | Cause | Fix |
|---|---|---|
| `acks_survive`: seeds 6557, 7421, 12260 | A client was told that a source had ended, and moved to a relay that a partition or a pause had kept from hearing so. | The join names what is `gone`. The relay hides those from that client while they are out of its reach. A plain list of ended ids would not do: a source that is unmuted or published again has the same id. |
| `keyframe_rate`: 2939, 16915 | The only relay restarted without its sessions. A sender began a new one, which the gate took for a sender that had never been asked. | A relay asks nobody in its first second. |
| `resume_3s`: 1998, 2615, 3213, and `shape-two-relays` | Clients of a stranded relay went on searching after it had recovered. They moved for nothing, and senders restarted their streams. | The relay says `stay`. The three seeds fail again if the client ignores it. `shape-two-relays` passed 6 simulated seeds of 6, against 5 of 6 before. |
| A keyframe that a client had had, on overloaded real relays | The new relay ran later than the old, so the keyframe arrived after the move. | Its lateness against the quickest cached frame counts, by RTP timestamps. Only a unit test covers it. A relay that is equally late for the whole cache of 1.9 s is still fooled. |

The browser client neither sends `gone` nor heeds `stay`. The lab's clients that resume with their token alone do not send `gone`, since
they must restate nothing, so an ended source can still be listed to them. A sender whose refused resume takes it to another relay that has been
up for longer can still be asked twice in a second.

## A third look

Of 77 seeds that had failed at some time, 38 still did. The partitions are in [split regions](split-regions.md), the copies in [the takeover](takeover-replay.md),
and two more in [moving a tree](moving-a-tree.md). The rest:

| Seeds | Cause | Fix |
|---|---|---|
| 7956, 18743 | A resume with its token alone waited 1 s to be refused, though its relay knew that no path led to any copy. | The mesh reports what it cannot deliver, and the refusal takes 0.2 s. |
| 18035 | A view that had never been acknowledged waited 2.3 s for the join's refusal. | It follows the `answer`. |
| 12265 | As a cluster restarted, a client waited for a relay 430 ms away while its own region came back. | Near relays are tried again meanwhile. |
| 6130 | A client that first joined in a far region took that for its own. | Its region is its first seed's. |
| 6734 | A client that joined a stranded relay as a last resort never looked again. | It goes on looking. |
| 8625 | A relay was paused 2.2 s into a join. | A silent relay is left when a request is 2.9 s old, whatever the back-off. |
| 1453 | A refusal at 2.6 s met TCP stalls. | The desk refuses at 2.35 s. |
| 12791, 16725 | A sender whose first join was refused stayed listed for 20 s. | Its sources end with its connection. |
| 6557, 14341 | A relay gave the floor to a source that the client knew had ended, or kept the claim of one that it had forgotten. | Both go with the entry. |
| 21457 | What a dead parent had shed stayed shed after the sender had moved to this very relay. | It goes with the parent. |
| 39238 | A relay that did not follow a meeting kept an entry that had been flooded, and never heard of its end. | Flooded entries are recalled. |
| 104484, 119620 | A follower's last speaker came back into view before its slot was given up, and its status was not repeated. | It is. |
| 11098, 13407, 16912 | The check was wrong. With no relay up, the 3 s start later, and it forgot that the slot had emptied with a notice. | An empty slot is judged by its last source. |

A seed that is fixed says little of the rest: seeds 1 to 20,480 had been worked on, and 20 failed at `451998c`, but 40 of 20,480 new ones did,
and one copy entered a trunk (117895, not traced).
Several fixes also broke other seeds, which only the next sweep showed.

Traced and left:

- **An ended source is listed again** (4724, 106220, 118240) by a relay that a partition or a lost region kept from hearing of its end, to a client that could not
  name it in `gone`. Hiding every source that is out of reach would make clients drop senders that are merely failing over. [Fixed later](asking-the-home.md).
- **A client is judged where it last lands** (3829, 25474). It had no path for most of the 3 s, and was told so, but then moved to a relay that had one.
- **Sides that fall into fragments** (7421, 28529, 31152). A relay cannot know which is the greatest, and clients go different ways.
- **Far from home** (6829). A sender moved to a relay 370 ms away, and needs six round trips.
- **A second fault** within the 3 s, while the keyframe gate was shut (4326), or a drained relay that was the only way through (34559, 34784).
- **Two claims to the floor** 8 ms apart took effect in the other order, and the winner's session had been lost (19692).

## Still failing

- Nothing on real processes: at `9d5a6de` all 45 scenarios and 50 newly generated ones (seeds 600001 to 600050, `--crowd 8`) were valid and held, each run once, seven at a time.
  The slowest resume was 2,997 ms. In earlier rounds `link-shallow-queue`, `last-miles` and `squeeze-swings` had broken `base_last`; [thin links](thin-links.md) has the fixes.
- The simulator's seeds, in [the known issues](../README.md#known-issues). Unseen ranges failed in 35 of 20,480 at `701dc2e`, and in 18 of 40,960 at `ee7b488`.
  Only some of those were traced.
- Not measured again since `f637f4a`: random loss of 8% on a trunk and 5% on last miles gave an asked-layer share of 0.989, probably from freezes,
  and a line of 1,500 kbps with a 1 s queue had its base layers about 95% of the time.
- [Congestion](../docs/congestion.md#limits) has the limits of thin links.

In the simulator `squeeze-fair-shares` gives both small meetings all that they ask for, beside a large one that asks for five high layers. In real runs full
quality was back 1.5 s after a squeeze below the base layers, and 3.5 s at worst while capacity swung for a minute. The lab has no figure for flapping;
only the emulated link's test bounds it.

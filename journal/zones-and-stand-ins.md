# Saving through the loss of a zone or a region

**Problem.** Cells were fixed by the file, so they included dead relays even for new sessions, and knew no zones.
With two of each region's four relays gone, `outages/zone-silent.yaml` had about 5,000 `no_quorum` in 19 s, and refused 33 of 38 newcomers. Rulings got `no_quorum` too. Only an edit of the file helped.

## Zones

`cluster.Spread` takes a region's zones in turn, so a cell of five has at most two in any of three zones. Cells and keepers both use it.

| Option | Verdict |
|---|---|
| From each zone, the next relay on the ring of ids | Not built. Like names have like ids, so one relay would follow a whole zone and be in all of its cells. |
| From each zone, the relay at the same rank as the home in its own | **Chosen.** In regions of 5 to 64 with three even zones, no relay is in over 8 cells, where the mean is 5. |
| Also scramble the ring where no zones are named | Not built. Relays of two releases would disagree on a meeting's keepers during an upgrade, and the older would refuse its joins. Name the zones instead. |

A reload that adds zones is an ordinary change of cells. Connected sessions move if their cell would fail with one zone. Keepers hand their shelves over.

## New sessions

| Option | Verdict |
|---|---|
| Draw every cell from the relays that run | Not built. After one crash, cells would be smaller than promised, and all would have to move at the restart. |
| Use another cell of the file that has its majority | Not enough. With two of four dead in every region there is none. |
| Borrow running relays from the next region | Not built. Regions count their ages apart. The survivors would leap, and the sessions of their first cell would run out. |
| While most of the cell is absent, the running relays of one region stand in | **Chosen.** Two are enough, since both then save everything. A lone survivor holds its sessions in the next region, from outside. |

Sessions move back when the cell has its majority again. Nothing changes while it has.
Two old rules had to give. An outsider could write only after a claim, and may now create a key that is younger than the member's process.
And a refilled log took a relay that was down as a source on the word of others, who know of no stand-in. It now lists such relays apart.

## Sessions whose cell is out of reach

**Overturned:** this [gave wrong answers](bug-an-earlier-token-beyond-a-cut.md), and sessions wait for their cell again.

A holder already went on alone when its cell had left the file. A relay that has been absent for 5 s now counts the same, so there is no new kind of move.
The holder must have been able to save for 3 s, or a relay whose own cut heals would give up the far regions, which it reaches last.

| Which side of a cut may do so | Verdict |
|---|---|
| The one with most relays | Not built. The largest region can be most of the cluster. |
| Any with two relays | **Chosen.** The copy has a new key, and the client gets its token before any `ack`. [An earlier token can be wrong](bug-an-earlier-token-beyond-a-cut.md) while the cut lasts. |

The former record's tombstone is tried for only two minutes, and dies with its relay. So the holder also sets a **retired** bit, which [spreads as ends do](decided-ends.md).
A region that returns after an hour then serves no earlier token. If the client had in fact gone back to the former record, its holder sees the bit and moves it.

A copy moves again when its client goes home to another region. Else each of its changes would cross a trunk for the rest of the meeting.

### What failed

| Found by | Fault | Fix |
|---|---|---|
| 2 of 400 new seeds of the long outages | A relay that its client had left made a copy on the minority's side. The latest token followed the way there, on one member's word, to an older view. | A way counts only if no majority is unheard. Otherwise the client must restate its view. |
| The outside check: 17 of 96 sessions | An old connection stayed open, and each side of a cut had its own record. No epoch fenced it after the heal, and its token gave an older view. | A holder sets a bit for each earlier incarnation, at a move and while two relays are absent. |

Two tests' clients had to be changed. One counted acknowledgements from a connection whose new token it had ignored. The other tried earlier tokens during a cut of over 5 s.

### Leaves outlast `nothing_left`

At full size, the simulator fails `zone-silent` on `nothing_left`, in each of seeds 1 to 3. The cause is a timer, and no leak. At 5% of the audience, as in CI, the scenario passes.

```sh
go test ./internal/lab/sim -run TestFigures -scenario $PWD/scenarios/outages/zone-silent.yaml -seeds 1-3 -reports /tmp
```

The failure names only the first relay. A throwaway build listed every holder, and ran on:

| Seed | Held 35 s after everybody left | On relays | All gone after |
|---|---|---|---|
| 1 | 11 | 6 | 102 s |
| 2 | 11 | 8 | 102 s |
| 3 | 11 | 6 | 102 s |

We had guessed at former records' tombstones, but no holder was forwarding. Each was the tombstone of a leave, detached, in a cell with two of its four relays silent.
`expire` in `quorum/round.go` tries such a write until a `Lease` of two minutes has passed since its last majority. That was 53 to 66 s old at the check.

The promise allows 35 s, which covers a directory entry and not a lease. Neither limit was changed, so the full-size run failed. **Since then** the check waits a lease longer for sessions alone, and only while a region has no majority.

## Rulings

A ruling already went to every relay, and only the count of disks was regional. After 0.7 s, other regions' keepers now count too. If those are too few, the issuer lodges the ruling with relays in reach,
which save it and push it to the keepers every second. It is confirmed on as many disks as a majority has, or on all in reach if those are at least two.

To make the stand-ins keepers was not built. A keeper must first catch up on its whole shelf, which it cannot while the others are dead.
A meeting whose every keeper is dead still cannot begin on another relay, since somebody may have been removed from it. That takes a cluster of one region, with no zones.

## Figures

These are real processes, with the lab on the same three cores, in files of `scenarios/outages`. Each is one run, unless it gives two.
None of them refused a join, left a change unsaved for 10 s, or ended a session.

| File | `--audience` | Pictures back, at worst | Dials for each attendee in 10 s |
|---|---|---|---|
| `zone-then-region` | 0.2 | 2.3 and 2.5 s, and sound in 1.6 and 1.5 | 3.8 and 3.9 |
| The same, killed and not silent | 0.2 | 1.7 s, and sound in 0.8 | 5.1 |
| `zone-silent` | 0.2 | 2.5 s | 2.1 |
| `large-region-silent` | 0.2 | 1.8 s | 5.6 |
| `rack-of-32` | 0.2 | 1.6 s | 2.7 |
| `half-dead-redial-storm` | 0.1 | 1.5 s | 2.8 |
| `power-cut` | 0.07 | 3.0 s, of which the processes took 0.8 to start | 144 |

At 0.2, `power-cut` used up the cores, took 4.0 s, and broke `resume_3s`. [Staggered boots are late too.](bug-relays-boot-one-by-one.md)

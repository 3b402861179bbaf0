# Relays that join and leave by themselves

**Problem.** Going from 6 relays to 20 and back took 11 rounds of edits. When 14 of 20 were just stopped, a meeting whose keepers were all among them let nobody in: 1 of 12 in the outside case, even with [stand-ins](zones-and-stand-ins.md).

## The file and the log

| Option | Verdict |
|---|---|
| The [log](an-agreed-log.md) holds the whole layout, and SIGHUP proposes the file's changes | Not built. Taking a dead majority out of the file would stop working, and so would a cluster with one older relay. |
| Temporary relays, which keep no data | Not built. The six would save every session of the twenty, and under Kubernetes all are temporary. |
| The log holds only the difference from the file | **Chosen.** A cluster in which nobody joins runs as before. The stores were already right under layouts that differ, so a change of members is one more reload. |

SIGTERM does not say whether a relay will be back. One that has joined always leaves. One of the file's leaves only as the third of its region to stop, which could break a cell. So a rolling restart copies nothing.
It stays in the links' layout. Otherwise 14 that came back with empty disks would hear only each other, and take that for a cluster's first start.

A newcomer applies over HTTP, since it has no link yet and a load balancer should do. The application is sealed under the key. An admin token would be given to whoever answers at that address.

## Sessions that are away

A connected session moves by itself. One that is away has a token that names five relays, and all five may leave.

| Option | Verdict |
|---|---|
| Wait out the two minutes of its lease | Not built. Kubernetes allows 30 s by default. |
| The leaver claims the record and moves it | Not built. It cannot tell a client that is away from one beyond a cut, and would end the second's session. |
| Another relay runs the leaver's store for a while | Not built. One crash would take several members of a cell. |
| The leaver stops answering, and gives its last copies to two others | **Chosen.** Those are as good as promises, since their member will never accept again. A resume asks all relays for them, and goes on under a new key. |

This also mends [a removal beside a restart](bug-a-move-waits-for-good.md), where the relay still runs. The members that stay then cannot recover, but together with the last copies they show as much as a recovery would read.

### Copies that are out of date

Last copies take no promises, and at first three resumes could get an older view from them. Each has a test in `session/handoff_test.go`.

| Who got it | Why | Fix |
|---|---|---|
| An earlier token, for about a second | The retired bit spread by gossip. | The new record acknowledges nothing until every relay in reach has saved the bit. That adds a round trip to the farthest. |
| An earlier token, until the copies ran out | A client that restated its view went on alone, and set no bit, since no member stayed. | The same, for any move that leaves copies behind. |
| The latest token, with no `saved` | The cell came back with its disks, saved a change, and then lost them. | That write sets a bit for the epoch that it replaced. The resume is then refused. |

Telling only the heirs would be cheaper, but nobody knows them all: they leave too. The message also has the way to the new key, so a client that misses its new token is led on.

### A name that leaves twice

The roster has one boot for each name, so a second leave voided the first copies. A rolling restart after a scale-in does that. Every leaver [now pulls](bug-too-few-last-copies-after-a-restart.md) what it lacks.

| Option | Verdict |
|---|---|
| Keep a list of boots | Not built. The member may have taken writes in between, and a resume cannot tell that a later copy is missing. |
| The heirs stamp their copies with the new boot | Not built. One that leaves at that moment has passed on the old stamp. |
| The leaver pulls its earlier copies back, and hands them off with its own | **Chosen.** It waits while two relays are out of reach, for up to 2 minutes. If it is killed meanwhile, the first copies still count. |

## The other stores

- **Rulings** already moved with their shelves. But a relay with an old list of members could hear "all" relays, none of which kept the shelf any more, and count itself current. A pull now states its roster, and gets no answer if that is old.
- **Streams.** A leaver is no keeper, and asks the keepers how far they have synced.
- **The webhook's book** needs a majority of all, and of those that stay.
- **Places.** A ticket's number is given out again after it has stood for nobody for 10 s, and has been struck from every cached packet.

## What failed

| Found by | Fault | Fix |
|---|---|---|
| A whole region that left: 13.4 s | Only its first keeper knew a keeper in the next region, so they went one by one. | All ask those. It takes 4.8 s. |
| A cut of 3 s in the simulator | Half of the leavers saw no voters, gave up at once, and exited with their data. | They wait 20 s. |
| A restart of all six after the fourteen had left | Sessions with three members that stayed had no majority that counted. | The rule above. |
| The outside check: relays left, and came back under their names with empty disks | Their return voided their last copies, so sessions that were away were lost. | The copies count for 6 minutes more, if every member is heard too. |
| A resume just after its whole cell had left, in 2 runs of 60 | With no path to any member it was refused after 200 ms, before it could use the last copies. | It waits 1 s if a member has left. |
| The outside check: a listed relay that had left started again | It caught up on rulings before the others pushed to it, and missed a mute for 1.5 s. | It catches up once it is a member again. A relay that hears of that late [can still leave it out](bug-a-push-leaves-out-a-relay-that-is-back.md). |
| Ten rounds in the lab | It opened a socket for each pair of 146 relays. | A relay that has left gets no closed port. |
| The same: three void runs, with freezes from the seventh round on | We blamed the relays' CPU. But at each event the crowd worked out every earlier era again, and stood still for 0.4 s. | It skips that while some relay has had no event. Frozen time fell from 9.1 to 2.1 s. |
| The outside check: 3 of a region's 6 took 11 to 16 s to leave | They held a live recording, which waits for 3 s of overlap and a copy. And each that left made the others prove their rulings again, which takes 1 to 2 s. | Proofs last while the keepers are the same. The wait for a recording stays. |

## Figures

Each is one run on three cores, unless it says more. None refused a join or a change, or ended a session.

| Run | Promises | Longest gap at a drain |
|---|---|---|
| `outages/in-and-out.yaml` at `--audience 0.7`, real processes: 6 relays to 20 and back, ten times | Held | 1,104 ms, where the aim is 500. The p99 is 228 ms, and 333 for those who moved. |
| The same at 0.5, in the simulator. No client was on a relay that left. | Held | 261 ms |
| Its first two rounds at full size, in the simulator, three seeds | Held | 306 ms |
| The all-hands with outages and a change of size, at 0.005, in the simulator | Held | 464 ms |

The longest real gap is as long as one wait at the keyframe gate: see [below](#clients-that-move-twice).
`TestAClusterGrowsAndShrinksBesideAFault -scaling 30` loses no ruling, post or event. In seed 2 a relay is paused within 3 s of the drains, and tiles are back 3.4 s after those.

## Clients that move twice

We suspected gateways that leave together, but no trunk changed hands in the traced run. Relays that stop together begin to drain a few hundred milliseconds apart, so a client can move to one that drains next.
It has room for two relays. Its second join dropped the first relay, which still played the streams that had had no keyframe yet.
With the 14 signals spread over 1.5 s, all 430 gaps over 400 ms in 30 simulated seeds were of clients that had just moved twice.

| Option | Verdict |
|---|---|
| A relay refuses joins from its signal on | Not built. It does nothing for a signal that comes a second later. |
| The client puts its second move off | Not built. Every client would need it. |
| A draining relay asks a client to move only once its overlap is over | **Chosen.** That drain takes up to 1.3 s longer, within the same limit. |

Simulated seeds with a gap over 500 ms fell from 24 of 30 to 0 of 12, and the longest from 1,117 to 363 ms.
One real run of `in-and-out.yaml` at 0.7 then had a longest gap of 387 ms, and a p99 of 333 for those who moved. It also had [a faster replay](bug-a-gap-at-a-drain.md).

**Left.** When all nine listed relays of three regions drain within 400 ms, with every sender and gateway, 6 of 9 simulated seeds have a gap of 0.7 to 1.1 s. That is not traced.

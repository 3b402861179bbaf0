# A twelfth check

[The recorder](../tools/recorder/README.md) was set on this release's new mechanisms, by a model that wrote none of them.

## Findings

| Found | Cause | What became of it |
|---|---|---|
| Nine relays left at once. For 2.5 s, two clients had a `complete` list that lacked about 100 acknowledged questions, and had a deleted one. | A stream's node learned only once, at its start, that a whole replica was among its peers. All three replicas of its region were now new. | Fixed. A node that is no whole replica answers only while it has one as a peer, or is the first. |
| A recording played nothing more of a speaker who was sent back, and whose renewed token made her a host. She was live. | A recorder noted a source's role only once. | Fixed. It was found by reading the code. |
| Three relays rejoined with empty disks after a fourth had left. `/readyz` still said `recovering sessions` after 30 s. | Each waited for the other two to vouch for old records, of which they were as unsure. | Fixed. Only a member that may be sure is waited for. |
| Leaves took 20 s to over 60 s, under about 40 rulings a second. | Each ruling voids the leaver's proofs. | [Open](bug-a-leave-waits-for-a-lull-in-rulings.md). |
| After a cut and a power cut, two sessions' tokens alone got `no_quorum`. | A connection beyond the cut had retired them. | [Open](bug-a-former-connection-retires-a-session.md). |

Only listed, with no test:

- A recording's `holders` named one relay while three recorded, 5 s after two recorders had lost their disks. By the code, a reader asks only the holders that it knows of.
- A caller stopped and deleted a recording, and started another beyond the same cut. That start was confirmed with the deleted id and six relays unreached, so nothing of it was kept.
- A recording lacked 0.62 s of a voice at the start of a cut, near a stall of the recorder.
- One `no_quorum` was called needless while its whole region was dead. It was not traced.
- A tile stood for 6.5 s after a power cut within a cut. Two were just over 3 s late on lagging trunks.

## Where the checks were wrong

All were in the new scenarios.

- An unmuted source starts again for the webhook, and the webhook's check skips the meeting that `muted-beyond` uses.
- No sender of the recorder's has sent the packets of `ingest`.
- SIGTERM has a joined relay leave, which takes over a drain's 4 s. So the quick drains moved from `members-heirs` to `drains`, whose relays are listed.
- A relay of 93fcb809 plays what was muted beyond a cut, so later readings seemed to have lost it.

## The runs

Runs had five senders and about three cores of a busy machine. So they prove answers, and say little of deadlines under load. Main was changing, from cd920c25 to d52749a2.

| Seed | Viewers | Broke nothing | Others |
|---|---|---|---|
| 5201 | 12 | `members-replaced` | `upgrade-and-replace` from 93fcb809: the incomplete lists. It kept `resume_3s`. |
| 5202 | 4 | | `muted-beyond`: a wrong check. `studio`: void, with no `weed`. `members-new`: slow leaves and two late tiles, and no missed ruling. `show-loners`: void, since no post overtook. |
| 5203 | 4 | | `studio`, `muted-mixed`, `members-mixed`: only wrong checks. `members-heirs`: those, and the unready relays. |
| 5204 | 12 | `upgrade` from a210a47d, `show-loners` | `hop-disks`: the retired sessions, and a late tile |
| 5205 | 40 | `gateways`, `office` | `recorder-regions`: the deleted id, the gap in a voice, and the `no_quorum` |
| 5206 | 4 | After the fix: `members-heirs`, `drains` | Before it, `members-heirs`: the unready relays |
| 5210 | 12 | `upgrade-and-replace`, `show-disks` | |
| 5211 | 40 | `flaps`, `flaps-mixed`, `pause` | |
| 5212 | 100 | `rush` | |
| 5213 | 8 | `members-troubled` | `recorders`: void, since its data was deleted by mistake |
| 5214 | 12 | `zone-lost`, `show-cuts`, `webhook-disks` | |
| 5215 | 8 | `studio` | `recorders`: the one holder |

The recorder has no spare connections or shared lines, so the lab ran those, and no promise broke. Seed 5207 had 450 attendees through two crashes and a pause.
Seed 5208 had 90 on relays with the race detector, which found nothing. Seed 5209 was `zone-and-office.yaml`.

## After the last fix

The build was f7c7a12c, whose product code is that of a0dc032b. Three scenarios ran side by side on six cores. Nothing was lost, and no answer was wrong.

| Seed | Viewers | Broke nothing | Others |
|---|---|---|---|
| 5220 | 30 | `gateways`, `crash-all`, `rulings-crash`, `muted-beyond` | |
| 5221 | 8 | `upgrade-and-replace`, `api-disks` | `show-disks` broke `resume_3s` three times and `sound_3s` once. When a relay crashed during a region's cut, one viewer's stage and sound stood for 3.4 s in that region, and two tiles for 7.4 s, until the heal. It was not traced, and has no test. |
| 5222 | 4 | `members-heirs`, `show-loners`, `drains` | |

Never run in this check: the other scenarios, RTMP, SRT, MP4, browsers, and a full disk. No check reads how a recording's sound is dated beside its pictures.

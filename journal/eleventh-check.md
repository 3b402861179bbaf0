# An eleventh check

[The recorder](../tools/recorder/README.md) now has relays join and leave, reads recordings by their documented format, runs office relays, and knows zones. [Promises](../tools/recorder/promises.md) P100 to P122 are new.
A model that wrote none of those features wrote the checks. Each has a planted fault that it catches.

Runs had three or four cores, five senders, and 4 to 40 viewers. So they prove answers, and say little of deadlines under load.

## Findings

| Found | Cause | What became of it |
|---|---|---|
| Sessions that were away got `no_quorum` for good, when their relays left and the names came back with empty disks. | Joining again voided the copies that the leaver had handed on. | [Fixed](joining-and-leaving.md). |
| All relays of the file came back empty, beside relays that had joined, and began a second cluster. Rulings, posts and recordings were missing there. | Nothing in the file leads to a relay that has joined. | Fixed, [unless those are all out of reach](bug-the-files-relays-begin-again.md). |
| A post behind a lost one stayed hidden, even after `trunkline recover`. | Relays of the file that had left were counted as out of reach. Recordings counted them too, before they expire or stop by themselves. | Fixed. It still [waits while two members are dead](bug-a-post-waits-for-dead-relays.md). |
| A recording played no picture for 14 s, and three times none for one speaker's turn of 2 s. The pictures were on disk. | When a speaker got the floor again, a recorder took leftover frames of the last turn. They continued the old GOP, which the cut took to cover the time between. | Fixed in the cut. Dropping the recorder's own leftovers was not enough, so a few old frames may still be stored. |
| `trunkline office add` refused every region that lists no relay, as under the Helm chart. | It read the layout that leaves such regions out. | Fixed. |
| A muted voice was forwarded and recorded for 0.4 s, a second after an ack that named no relay as unreached. | It seems that a relay of the file that had left caught up before the others counted it again, and so missed a mute of that moment. | Such a relay now catches up only once it is readmitted. **Not closed:** `members-replaced` with seed 4222 then had it take one outdated `If-Match`, just after a far relay had confirmed a change. |
| A session was acknowledged on a relay whose name had just come back, and its client went away. The other three relays left, and the power was cut. Its token then got `no_quorum` for the 64 s that it tried. | A resume ignored the logs of relays whose names had left, also for sessions that began after their return. | [Fixed](bug-too-few-last-copies-after-a-restart.md). Two related cases are open. |

Only listed:

- A session was held on both sides of a cut, and then all relays lost power. After the heal its token alone got `no_quorum`, so its client had to restate it. That was 1 of 2,301 checks of `hop-disks`.
- On starved cores, two voters gave up their leave beside a restart, and no later leave was granted. A stopped recording was not ready after 40 s. Neither showed on calm cores.
- With sessions, posts and recordings in flight, a leave took 6 to 15 s, and once 39 s.
- On busy cores a recording lacked the first 0.8 s of a new voice from another region.
- Pictures are up to 2 s late after all relays restart at once.

## Where the checks were wrong

- The upgrade wanted a backstage refused beside d72f4f24, which has one. It now asks first, and also wants a recording refused.
- A mute ends a source for the webhook. A meeting that has been empty may start again.
- A stop holds on unreached relays only after the heal, and a start there goes on under the same id.
- A removal that stands shuts its person out of earlier generations' recordings too.
- A viewer behind an office relay wants nothing of its own relay's trunk.
- A post behind a lost one waits a minute across trunks, so `orphans` has one region, where that is 5 s.
- Not mended: the recorder's layers have one picture size, so after a stall a relay can rank them otherwise, which `one_copy` reports. After a stall it can also read two sound slots out of order.

Four scenarios side by side on four cores were void: the recorder stalled for up to 5.6 s.

## The runs

Seeds were 4201 to 4218 while main was changing. These broke nothing but what is above:

| Of | Scenarios |
|---|---|
| What is new | All `members-*`, `recorders`, `recorder-regions`, `kept-and-deleted`, `who-may-watch`, `office`, `office-outlives`, `orphans`, `zone-lost`, `zone-silent` |
| Upgrades | `upgrade` from d72f4f24 and from a210a47d, and `upgrade-and-replace` from d72f4f24 |
| Posts, events and the count | `show-cuts`, `-disks`, `-minorities`, `-wide`, `-tls`, `erasure`, `two-tabs`, all `webhook-*`, `pair-show`, `pair-webhook`, `count` |
| Sessions and rulings | `hop-cuts`, `hop-disks`, `api-cuts`, `-disks`, `-held-up`, `pair-api`, `rulings-cut`, `-crash`, `rollback`, `rebuilt`, `crash-all`, `sign-in` |
| Media | `partition`, `regions-killed`, `leave-paused`, `grey` |

The last build was d2d08a5e. On it `crash`, `pause`, `heels`, `mixed`, `drain`, `recorders`, `members-troubled` and `members-file-wiped` broke nothing, and `members-replaced` and `members-founded` had the two open findings.
The other new scenarios and both upgrades broke nothing on the builds of the ten minutes before. Another program took a port of `members-taken-out` then, so only its earlier run counts. There an unconfirmed ruling was still unknown 7 s after the heal.

Going home needs the product's own client, so the lab ran it: `region-stays-abroad` for 85 s, with seed 4211 and 60 attendees. No promise broke, and nobody was abroad 64 s after the region's return.

Not run: the other older scenarios, S3, a full disk, captions and screens in a recording, exports, TURN, ingest, and browsers. An office relay's link was not read, so what it is sent is known only from what its viewers got.

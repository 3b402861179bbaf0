# Scenes

**Problem.** In a trial as a producer, three people could not be put side by side, the crew had tiles, and the recording had slides with no face.

## Where a scene is kept

It is the pin's register, so it is committed, lapses and ends as a pin does. That has 128 bytes, and one participant's id can fill them.

| Option | Verdict |
|---|---|
| A document, like the event | Its parts can come after it. A relay would have to show everybody, or nobody, meanwhile. Documents also never lapse. |
| Ids in numbered notes | The next scene's notes can come first, and the last scene then loses its people. |
| **Eight bytes of each id's hash in the register, and a note under each hash** | Chosen. One ruling has all that is enforced, and only the words wait for the notes. Twelve people fit. |

That was not quite so: the API answers in those words. On seed 14003375 a read that overlapped the decision gave its version with nobody on air, and a change on that version then replaced a scene that its caller had never seen. Such a read is now refused, like that of a document whose parts are late.

An unpin from an old page would have cleared the scene, and put the crew on air. So the leader refuses pins and unpins under a scene.

## Who withholds

| Option | Verdict |
|---|---|
| Those off air send into the backstage's room | It is safe even beside an old relay. But the crew would have to watch two rooms, and a browser's screen needs a new connection to change room. |
| A second directory in each shard, for the audience | A shard has one watch and one demand for each meeting, and a change of role would empty the client's list. |
| **The cascade marks a source as off air, and the edge filters for each client** | Chosen. Offices and recorders are told that the source has ended, so an old office relay obeys too. |

Two things were not plain. A voice that is off air must not mask one on air, or count as a rival for the floor. And a relay that feeds an office may not have the meeting's rulings yet, so nobody is on air there until it has.

**The upgrade.** Refusing a scene beside an old relay was not enough: one can be rolled back, or be silent while the others restart. An old relay admits nobody until it has pulled the rulings, so its pulls get no answer while a scene stands.
A relay in its first run after the upgrade also wants to have heard from every member. With the real old binary, a scene was refused, then taken, and the rolled-back relay stayed unready until it was cleared.
Two cases escape that: an old relay that is no voter, and runs on beyond a partition while the leader restarts twice, and so many rolled back at once that they catch up from each other.
Only code for old programs could close them, so the upgrade step excludes both. The first is from reading.

The real binary of 0e3df26c was then tried beside this one, with Go clients, once each:

| Rolled back under a scene | Seen |
|---|---|
| The only relay between two regions | It passed [the off-air mark](#what-was-sent-off-air) on. Beyond it the crew had all 100 frames of 4 s and the audience none, nor any older one when their sender came on air. |
| One or two of six | They stayed unready for the 20 s until the scene was cleared. |
| A whole region, three of six | They became ready, and a viewer heard 78 packets from off air. |

An old relay takes the mark for an unknown codec, and ends the connection of a viewer who is due such a frame. That also happened just after a scene was cleared, from a cache. So the step waits 30 s, the longest that a frame is kept.

## What was sent off air

Caches outlast a scene. With a keyframe made 0.3 s before the change, viewers on three relays and the recording all began seven frames before their sender was on air.

| Option | Verdict |
|---|---|
| Each relay empties its cache as it hears of the scene | A relay that is new to the stream gets its parent's. And the home's new keyframe can come before the scene does, with no other for a second. |
| The home lists the first number on air in the directory | The entry races both the ruling and the packets. |
| **The home marks each packet that it takes off air** | Chosen. It is the codec's unused bit, which an old relay passes on. Only the crew may start before a marked frame, and offices and recorders get none. |

If the crew asked for a keyframe just before, the next waits up to a second at the gate. `scenarios/faults/panels.yaml` had every panel on every screen within 671 ms on three seeds.
[A still screen](bug-a-still-screen-brings-its-past.md) needed a rule of its own.

## What a recorder took off air

A recorder beyond a partition goes on under the older scene. What it took is withheld and erased, as muted speech is. Reading suggested that some stayed stored, so each case got a test (`internal/e2e/event/erased_scenes_test.go`):

| Case | Sounds played | Stored | Fix |
|---|---|---|---|
| The scene is chosen on a side with no recorder | 300 of 300 | All | A relay there begins to record, as for a mute. |
| The piece that says whose a source is gets lost | 300 of 300 | All | That is noted again at each scene, with its version, or a merge drops it as a repeat. |
| Any other piece is lost | None | All | A history of scenes |
| A recorder begins beyond the partition, and never hears of that very scene | None | All | The same. Its notes look like a restore's. |
| Speech after a stop: on disks after a crash, and in the bucket, also with its recorders' disks lost | None | None | None needed |

The guess was that nothing was played. The seeded test had found neither of the first two. It now asks for this erasure too, which held in 1,100 seeds.

A decision that replaces a scene leaves a note of it, with both versions. So no gap in the history, as an earlier release's leader leaves, can stretch a scene. A scene that the history lacks is erased by the recorders' notes alone, as before.
While a copy may lack a scene's first note, its date withholds within the stretches that are named.

Notes are repeated, in case [the first is lost](bug-a-lost-note-of-a-scene.md). From reading, what followed the stop of a recording that 0e3df26c started also stays stored, since that stop may have been refused. The fault model's rule on releases covers that.

## Speed

`trunkline lab run` with `harborline-show`'s eight regions and trunks, two relays in each, 120 viewers and 11 panels in a row, on five cores that other work shared. The time is from the API's request until a viewer has played all four.

| | Seed | p50 | p99 | Most | Trunks' peak |
|---|---|---|---|---|---|
| The home asks for keyframes as it hears of the scene | 1 | 510 ms | 946 | 1,295 | 14 Mbps |
| | 2 | 509 | 826 | 1,045 | 17 |
| New pictures also flow unasked, as a new speaker's do | 1 | 495 | 890 | 1,063 | 32 |
| | 2 | 497 | 794 | 952 | 33 |

The guess was that the demand's way to the home mattered. It was worth 15 ms at the median, for twice the load on trunks, so that was dropped.

`scenarios/harborline-scenes.yaml` changes between all three layouts through `harborline-show`'s faults. With 6,000 viewers its first three seeds were void, and changes took up to 2.1 s at p99.
Each source that came or went had a message of its own, 52 to every viewer. After each the relay filled every view again, and the viewer might state a new one.
A shard now takes a run of such changes together, and the lab decodes a list once for all its attendees. With 8 relays, 360 viewers and five panels on three cores, once each:

| | A change, p50 and p99 | Switch excess, p99 | Frozen in all | The lab's requests late, p99 |
|---|---|---|---|---|
| A message for each source | 724, 1,152 ms | 708 ms | 7.5 s | 60 ms, and so void |
| **One message** | 534, 882 | 134 | 1.8 | 4 |

Those void runs broke `base_last` three times at a change, and `explicit_refusal` once just after one. The two that were read name a tile that had gone off air, of which its viewer had not heard a second later.
A change that has a sender beyond a partition counts as missed by everybody, as on seed 4202.
In one of four small runs the recording's stage went back by 293 ms at a plain switch, on busy cores. It did not recur, and is [not traced](bug-seeds-that-are-not-traced.md#more-of-them).
With 16 relays and 182 viewers, seed 4202 then had a slide of 3.6 s before as its screen's home crashed. A screen is shown however old its picture is, and the gap was filled from a layer that had been wanted for a moment. A layer that stopped before the one shown no longer counts.
In those four runs a change outside the partition took 470 to 1,000 ms at the median, and 710 to 1,560 at p99. So the aim of 1 s is missed. In one, some viewers beyond the partition had a count of votes that was one short 5 s after the heal. [A fetch could stall](bug-a-lost-flight-stalls-a-fetch.md), which fits it.

## The recording

Composing in the recorder would need a video encoder on three relays. So each face is a track as it was sent, notes say where it goes, and the player and the export draw it.
Tracks by place in the layout would have needed a keyframe whenever somebody moved, so they go by source.

A note in each piece would have made every copy rewrite every piece, to take the others' notes. So a recorder notes only changes, and may die or be cut off after its last.
The index goes by the latest scene, and among its notes by the one whose faces have pictures. Notes of whose each source is let it leave out what a recorder took under an older scene.

A recorder that took over squeezed a face's cached pictures up to its own start, which put one 83 ms behind its sound. They now keep their dates.
It also dated its first packet of a voice late, by up to 86 ms. That ended once a replay was dated by its newest sound.

The lab first owed the recording nothing for a second at each end of a panel. It now owes the stage throughout, and takes its sender's face for it.
In five runs of `panels.yaml` on shared cores that held each time. But in one, with seed 2, a face lacked 240 ms from just before a recorder's crash. [It had waited for its own layer](bug-a-recorded-picture-waits-for-its-own-layer.md), as longer lacks of that seed showed.

A seek fetches every piece since a resting slide's keyframe. Faces would have made that megabytes, so such pieces are asked for without them.

Each input of ffmpeg is a file. Through one pipe, a resting screen would keep the decoded faces of a whole stretch in memory.
160 s of test scenes in flat colours took 29 core-seconds for WebM and 21 for MP4. Real pictures will take longer.

## One whole event

Chromium held it twice from the organiser's page to the published replay: four faces and then slides with one, a viewer on WebRTC and one on HTTPS, and a feed out by RTMP to ffmpeg. The relay of the host, both viewers, the feed and two faces was killed.
Each picture showed a clock in bars, and each voice's pitch rose with that clock. All shared three cores. The second time, the sound was this much behind its own sender's pictures, in milliseconds:

| Output | Medians of the four faces | Slides | Pictures over 80 ms apart |
|---|---|---|---|
| WebRTC | −21 to 53 | 1 | 1 in 70 |
| HTTPS | −21 to 54 | −37 | 1 in 230 |
| The replay | −4 to 69 | −13 | 1 in 40 |
| Its export | −11 to 60 | −15 | 1 in 45 |
| The feed out | 4 to 84 | −18 | 1 in 9 |

The same face was the furthest off in every output, so most of that is likely its sender's. It was not measured there.

| Seen | Outcome |
|---|---|
| The export closed on the earlier panel, with the names of those off air. An ending voids the scene, so the dead recorder's last note was the latest again. | A later scene's note now ends the earlier ones for good. |
| Over HTTPS the slides were 183 ms before the sound, since only a voice's own camera waited for it. | Pictures with no voice now wait as long. A silent face still keeps to its own last voice for 10 s, which was up to 270 ms from another's. |
| The replay, the export and the feed had more contrast than the page. | [Since fixed](bug-a-recording-loses-a-colour-space.md). A canvas is filmed in [full range](colour-space.md), and a recording had no place to say so. |

# Scenes

**Problem.** In a trial as a producer, three people could not be put side by side, the crew had tiles, and the recording had slides with no face.

## Where a scene is kept

It is the pin's register, so it is committed, lapses and ends as a pin does. That has 128 bytes, and one participant's id can fill them.

| Option | Verdict |
|---|---|
| A document, like the event | Its parts can come after it. A relay would have to show everybody, or nobody, meanwhile. Documents also never lapse. |
| Ids in numbered notes | The next scene's notes can come first, and the last scene then loses its people. |
| **Eight bytes of each id's hash in the register, and a note under each hash** | Chosen. One ruling has all that is enforced, and only the words wait for the notes. Twelve people fit. |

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
Still open: an old relay that is no voter, and runs on beyond a partition while the leader restarts twice. And so many rolled back at once that they catch up from each other.

## What was sent off air

Caches outlast a scene. With a keyframe made 0.3 s before the change, viewers on three relays and the recording all began seven frames before their sender was on air.

| Option | Verdict |
|---|---|
| Each relay empties its cache as it hears of the scene | A relay that is new to the stream gets its parent's. And the home's new keyframe can come before the scene does, with no other for a second. |
| The home lists the first number on air in the directory | The entry races both the ruling and the packets. |
| **The home marks each packet that it takes off air** | Chosen. It is the codec's unused bit, which an old relay passes on. Only the crew may start before a marked frame, and offices and recorders get none. |

If the crew asked for a keyframe just before, the next waits up to a second at the gate. `scenarios/faults/panels.yaml` had every panel on every screen within 671 ms on three seeds.
[A still screen](bug-a-still-screen-brings-its-past.md) needed a rule of its own.

What a recorder beyond a partition took is erased, as muted speech is. Scenes have no history to check the notes against, so it stays stored if a piece is missing, or if the notes look like a lapse or a restore.
A recorder that began beyond the partition, and never heard of that very scene, looks the same. So the seeded test does not ask for this erasure, and one scripted test does.

## Speed

`trunkline lab run` with `harborline-show`'s eight regions and trunks, two relays in each, 120 viewers and 11 panels in a row, on five cores that other work shared. The time is from the API's request until a viewer has played all four.

| | Seed | p50 | p99 | Most | Trunks' peak |
|---|---|---|---|---|---|
| The home asks for keyframes as it hears of the scene | 1 | 510 ms | 946 | 1,295 | 14 Mbps |
| | 2 | 509 | 826 | 1,045 | 17 |
| New pictures also flow unasked, as a new speaker's do | 1 | 495 | 890 | 1,063 | 32 |
| | 2 | 497 | 794 | 952 | 33 |

The guess was that the demand's way to the home mattered. It was worth 15 ms at the median, for twice the load on trunks, so that was dropped.
With all 48 relays and 360 viewers the five cores fell short, and the run was void: p50 798 ms and p99 1,308, with `recording_whole` held. It has not been run with 12,000.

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

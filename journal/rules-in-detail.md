# Rules that the manual leaves out

The manual gives what a user needs. These finer rules stood in it up to 0.12.0, and held then. They are grouped by the page and the section that they belong to, whose terms they use.

## activity.md

### [What holds](../docs/activity.md)

- **Nobody is shown an item twice, or before its author's last acknowledged item** from the same browser. It waits for that through any cut, until every relay has said that it lacks it, as after a restore. A Go client hands its `LastPost` to the next.

- **A relay that is out of touch takes only captions and reactions.** It is in touch while it reaches most [voters](../docs/members.md#voters), or all relays but one. It refuses the rest as `no_quorum` with `later`, until it is in touch and has caught up, for which a voter that has just lost its disk does not count. What it took in the 2 s before it saw the partition slots into the lists afterwards.

### [How long it is kept](../docs/activity.md)

A deleted item's words and name leave the disks within two minutes, plus one for each 16 MB of the cluster's activity.

A relay that is out of touch may have missed an ending. So it shows somebody whose token is newer than the partition nothing from before that token, and does not [name the generation](../docs/tokens.md). If the relay has started in the partition, any token counts as newer.

### [The API](../docs/activity.md)

`GET /meetings/M/activity` gives: All items of the last generation that has any, with their totals. The rules are the present meeting's if it has set any. `?generation=` picks another of its `generations`. Some may be missing with two or more relays `unreached`, or with one if another has lost its disk.

## api.md

### [Versions](../docs/api.md)

Of a caller's `Trunkline-Sequence`: After 16 other callers it is forgotten, and the request is guarded as one with no header.

Even without the headers, a relay drops a request whose caller hangs up within 100 ms. It answers 503 if the opposite was ruled while the request waited there, and for a second after it was itself paused for a second or more.
With neither header, a connection's first request counts as waiting from the handshake on, if that was over 100 ms before. Such a request also gets 503 if the meeting ended meanwhile. Repeat a request that gets 503.
A later request on a kept connection gets 307 to the same URL if that has happened since the connection's last reply. Behind a reverse proxy it gets 428 if that happened in the last 15 minutes, so send a header there. That goes for every request to a relay whose `http.url` has a folder, or is HTTPS with no `tls`.

### [Webhooks](../docs/api.md)

After a relay's restart, the 5 s and 20 s of its clients count from when it is ready, or at the latest from 30 s after its start.

One relay posts the events: the first in the cluster file that a majority can reach, or in a cluster of two only the first. It posts each once a majority has saved it. A relay that runs without `webhook` posts nothing, and its meetings are reported from when the posting relay first reaches it.
About 130,000 events can wait. They name meetings and senders, and stay in `streams/streams.log` and `webhooks/book.log` after they are posted, at most until no meeting runs and every relay has been heard.

- The first event waits until every relay in the file has started. Later events wait while most relays are out of reach, or have disks that are lost or restored, and the log says so.
- What happens beyond a network cut of over 30 s is reported after the cut, with its own timestamps. An earlier meeting then comes after a running one of its name. Late sources of an ended meeting come within a further start and end.
- After a [`recover`](../docs/members.md#voters) during a cut, both sides may post. An end can then come twice under one `id`, once with a presumed date.
- They wait for failing disks only while some relay is out of reach. If every disk fails and all relays then crash, a start can come again under a new `id`, or get no end.

## architecture.md

### [Scale](../docs/architecture.md)

| What | Costs |
|---|---|
| Finding a meeting's regions | Each gateway about a kilobyte, whenever a region begins to serve a meeting |
| The directory | A trunk about 300 bps for each source of a meeting that crosses it. Beyond half the trunk or 8 Mbps, sources lapse from the far list. |
| Routes | Each relay one record for each end of each trunk |
| A cold start | Every relay dials across its trunks at once. Each region then compares clocks with 128 far relays a second. |
| A show of hands | A host's relay the first 600 hands, and a small datagram a second from every other relay |
| A list from [the API](../docs/api.md) | One answer from every relay. The console waits a second for each hundred relays. |
| A [ruling](../docs/moderation.md) | One datagram to every relay |
| [Webhooks](../docs/api.md#webhooks) | The reporting relay holds all meetings, and exchanges 12 kbps with every relay while events come. |

### [When a relay dies](../docs/architecture.md)

A gateway that hangs sends no ICMP. So its standby polls it, and learns how soon it usually answers. If it is far later, and the trunk's far end hears nothing either, the standby takes over before the links time out.

Each relay states its **health**. One that is [much worse than its neighbours](../docs/operations.md#faults) gives them its trunks and clients. It may have no CPU for that, so they call its clients on their spare connections.

### [Gateways](../docs/architecture.md)

A stranded relay asks its clients to move. If most clients find no better relay in 5 s, a stranded relay serves on.

## browser.md

### [The page](../docs/browser.md)

Of the page's `Content-Security-Policy`: If the relays' origins exceed 3,000 bytes, or one is an IPv6 address, it names only their scheme.

## changes.md

### [Reload](../docs/changes.md)

A relay refuses a file that has a mistake or a lower epoch, lacks this relay or the region of a running member, or moves this relay to another region. It also refuses a signing key that it has never seen.
Since a file may be half copied, it refuses one that leaves a region with no trunk, or that drops a relay or a trunk and keeps the epoch, or that ends in a lower `keep_days` with no new line. It then logs the cause, and runs on as it was. A start with such a `keep_days`, or with a lower one in a file of a lower epoch, keeps the last one.

## configuration.md

### [A relay](../docs/configuration.md)

It stops offering an address that its host has lost. With no address left, or with a socket on the lost one, it is not ready and asks its clients to move.

## congestion.md

### [Choosing layers](../docs/congestion.md)

While keyframes are frequent, a thin line's base layers wait up to 60 ms, so that their frames arrive evenly.

### [Finding the capacity](../docs/congestion.md)

The far end reports when each packet arrived, or that it was lost. The estimate is always a rate that the link was seen to carry, so it can fall in one step.
A weak sign of trouble lowers no layer: the relay only slows down, and measures the link with a **probe** of padding.

| The relay sees | Cause | It does this |
|---|---|---|
| Delay, on a link that is busy with its packets | Its own queue | Lowers the estimate to what arrives |
| Delay that came in one step | A longer route | Nothing |
| Delay that climbs, or loss while packets wait, on a link with time to spare | Cross traffic, such as a download | Sends only base layers, until 10 s after the last sign |
| Loss, and a probe gets through | Random loss | Repairs it |
| Loss, and a probe is cut off | A **policer**: a rate limit that drops, and never queues | Lowers the estimate to what got through |

A policer looks like a wide line until its saved-up burst is spent. So a new last mile is **surveyed** with 512 kB of padding, and a new trunk with up to 1 MB.

Only a probe raises the estimate. Probes take about 3% of a link while a layer is lowered, and an idle trunk carries about 32 kbps of them. Whatever a viewer reports, its probes average at most half of its view's rate, or 1 Mbps.
[`internal/congestion`](../internal/congestion) has each rule.

### [A shared line](../docs/congestion.md)

When a third of an address's viewers, and at least three, queue behind each other, or are lowered and still lose packets, the relays **ration** the whole line.
If that ends the trouble, it stays rationed until it has had room for three times the demand for 30 s. If not, as behind a VPN, its viewers are treated separately for ten minutes.
A policer that the first viewer has measured is rationed from the second on, unless probes show that they do not share it.

### [Detours](../docs/congestion.md)

All relays sort the sources by the same hash. If a trunk has room for 12 of 30 cameras, its gateway names the 13th, and every relay routes the sources from there on another way.

### [Steering routes](../docs/congestion.md)

Of a region with `transit: false`: Of two regions that only it then joins, its voters count for the one whose name comes first. It does hand on its copy of the posts of a relay that it has lost.

### [Limits](../docs/congestion.md)

- Cross traffic on a trunk is recognised only once its queue overflows. Two links that share a thin trunk for long can overflow it together.
- On a trunk of under 500 kbps, feedback and repair take a third of the link.
- A lightly loaded link or detour has shown no limit. If it is thin, it overflows briefly when the load comes.
- With 10 ms of jitter, a probe proves only about 80% of a link, so a rising estimate can stop there.

- Separate lines at one address can pass for a shared one, if most have policers.

- No source gives way to a later one, which leaves room unused where every trunk is thin. Room inside a region plays no part in routes.

## cpu.md

### [Who gets in](../docs/cpu.md)

A contended relay that has given layers up admits only about 5% and two attendees more each second.

## events.md

### [Events](../docs/events.md)

The set-up is kept with [the rulings](../docs/moderation.md#where-rulings-are-kept) until you delete it. Relays then take it off their disks, with what failed saves have left. One with a full disk first waits until two or three others have all its rulings.

### [Backstage](../docs/events.md)

- **Nothing that is sent backstage reaches the audience or a WHEP player,** even on a relay that has not heard of the rehearsal. Nor do they learn who is there. Webhooks report only live sources.
- **A failover or a reload puts nobody on air.** But a speaker who joins such a relay afresh is live there.
- **A relay that is cut off stays as it was,** and hosts are told that it is `unreached`. If it was live, its speakers are told so, and are seen on its side alone. In an event, or a meeting that a host has taken live, whoever joins there, also by a reload, sends nothing until the relay is in touch again. Its `standing` has `off_air`, with every kind `muted`.
- A source goes live when its own relay hears. Whatever a slow line has held up until then is dropped. A WHIP encoder cannot confirm that, so its sound goes live 0.3 s later.
- A browser that has rehearsed makes a new connection for its screen: on going live if it is sharing, or else at its next share. Its sound and pictures pause meanwhile.
- A guest waits with the audience, and is told the role `audience` until the meeting is live.

### [Scenes](../docs/events.md)

- A picture comes on air with a new keyframe. If it changed off air and its sender makes none, viewers get `source_stalled`.

## go-client.md

### [Watch](../docs/go-client.md)

A relay [sends a resting source's frames again](../docs/media.md#keyframes) when anybody waits for it. `OnFrame` skips the frames that it has already had, unless another layer has played since. `OnPacket` gets them as new packets.

## hosts.md

### [The network](../docs/hosts.md)

- Clients that lose their region, or find its relays short of CPU, take their media from other hosts. The lab carries that media, and a drop voids the run.

### [Who does what](../docs/hosts.md)

A client runs on the host of its first relay and prefers that host after a fault. So a scenario with faults is refused if a relay of over 200 attendees would be alone on its host.
An office runs on one host, and its relays link only with that host's.

## lab.md

### [The lab](../docs/lab.md)

One lab's stalled relay may send to a port that another lab has just taken, which then shows under `ordered_once`.

### [Defaults and details](../docs/lab.md)

- A client knows only its invitation link and what relays tell it. The link leads to the nearest relay that runs, and stays with the first that answers.
- A silent relay is stopped, and killed when it restarts. So its kernel still accepts connections, which the lab's clients do not make.
- An office's attendees share the line's queue towards them. Their feedback and signalling get only its delay and loss in common. Each office has an address in 127.1.0.0/16.

### [The promises, as checked](../docs/lab.md)

#### How the links are audited

The shaper reads only [the open part](../docs/links.md) of each header. It matches each media packet to a frame that a sender sent, and follows it hop by hop.
What a header says of its route is never believed. A base layer is withheld if it reached a trunk's near end, could be decoded from there, and nothing of its source crossed for a second.
A packet that a trunk lost at random counts as repaired, unless its gateway crashed within a second and the parity that arrived cannot rebuild it.

#### How the clients are audited

Clients take the kernel's time of arrival, so reading late changes no measurement. After a crash, every client reads its saved view back, and each that had left tries to resume.
A busy kernel can reorder packets, and its timestamps tell that from a relay's fault. The report counts those as `overtaken_packets`.

The journal explains the tolerances for [links](auditing-links.md) and [clients](auditing-clients.md).

### [Figures](../docs/lab.md)

More figures:

| Figure | Definition |
|---|---|
| Changes refused | Changes of view with no acknowledgement, of themselves or a later one, within 10 s of being asked or of a fault that began in those. |
| Sessions ended | Connected sessions that were closed for good while their client wanted to stay. |
| Dials per attendee | All connections that attendees opened in the worst 10 s, over their number. |
| Abroad | Media sent to attendees of another region, in the worst second and pair of regions. The end share is of attendees on such a relay when the run ends. |
| Office figures | The worst office's `stage_all_share` and lost share of sound, over the whole run, and its overhead as for a trunk. For its relays, a line is judged as a trunk too. |
| Load spread | The attendees of a region's fullest relay over its mean, in the worst region. |

## limits.md

### [What the limits do not cover](../docs/limits.md)

Of `max_sources`: After a failover or a change of room, a source that was waiting leaves the others 10 s to take their places again.

## media.md

### [Keyframes](../docs/media.md)

That second counts from the sender's answer, or from the end of a silence in which the request may have been held up.
In a meeting of 1,000 or more, for 5 s after a change of speaker that moves tiles, cameras are asked for a base keyframe every 1.5 s, so new tiles start at once.
From 32 people on, keyframes of over 64 kB are spaced by their size, by up to 6 s. Meanwhile a newcomer, or a client that has lost its chain, plays the base layer. A new speaker and a client that moves do not wait.
A slot that a fault has cut off **borrows** a lower layer, never a higher one, until its own has a keyframe.

### [Sending to viewers](../docs/media.md)

Tiles wait for the stage's next frame. Once a thread works or waits for a core a quarter of the time, the relay is **busy**: it waits for every second frame, and pads more.
A new stage, a late frame and a thin line never wait.

### [The floor](../docs/media.md)

Of the floor: Of several who begin together, it goes to the loudest in the region where the first began.

A person's second device is a voice like any other. But their voice does not take the floor from their own screen, or their own camera with no microphone, until that source has been out of reach for 3 s.

## members.md

### [Relays that join and leave by themselves](../docs/members.md)

`/healthz` is 200 as soon as the relay has its settings, and `/readyz` once it is active and has caught up. It waits for a cluster that is down, and also tries the members that its disk names. With `--key-file`, that needs `--data-dir`.
It exits with 2 for a wrong key, an unknown or full region, a name or address that a running relay has, or a `--host` that is a loopback address only on its own machine.

A member may start again at other addresses, which takes up to 3 s longer. All may at once, if `--join` leads to some of them.

### [Leaving](../docs/members.md)

1. The relay becomes `leaving`. Others send it no more clients, and copy connected sessions off it.
2. It [drains](../docs/changes.md#drain).
3. It waits until active relays have saved its rulings, posts, webhook events and recordings.
4. It hands on the sessions whose clients are away, and exits.

Leaving takes 3 to 5 s, or longer if [voters](../docs/members.md#voters) must be replaced across far trunks. A live recording adds about 6 s.
It can take minutes with long recordings, while half of a cell that stays is out of reach and has not been [taken out](../docs/members.md#relays-that-stay-dead), or if a name leaves twice in 6 minutes while two relays are. The log says what is awaited.
Set the service manager's grace period to match. A relay that is killed sooner counts as crashed.

### [Relays that stay dead](../docs/members.md)

A relay that has joined is taken out after 3 minutes out of reach. If it runs, it lets no session be resumed from its disk after 2.5, or after a restart, until it reaches most voters or its whole region. The cluster waits while half of all relays are out of reach, or a whole [cell](../docs/sessions.md) of its region.
So a whole region is never taken out, and neither is a relay of the file.
A relay that was only cut off joins again by itself, and brings what it has saved meanwhile.

### [Voters](../docs/members.md)

Any one disk may have been rolled back unseen. So a voter that starts votes only after it has heard all the others, or a majority that have kept running, or once four of five run with their own disks.
After a power cut, a cluster of under five relays therefore needs each of its voters, or `recover`, before anything is decided or another relay can join. So does a cluster of three voters in which one crashes within 10 s of another falling silent, or about 1 s if that one's port is closed. `trunkline status` shows both.

## moderation.md

### [Roles and moderation](../docs/moderation.md)

If the clocks leap, or the whole cluster was off for over two days, relays believe the new date only 24 hours after they first saw it. Until then it ends no mute, and deletes no recording, post or visit.

[The ledger's package comment](../internal/store/moderation/ledger/doc.go) says what wrong clocks do.

### [Endings](../docs/moderation.md)

A meeting's name can be used again. Each ending raises its **generation**, which [the API](../docs/api.md#requests) gives, and voids tokens that claim an earlier `meeting_generation`. During an upgrade, claim one only if no relay was `unreached`.
Tokens with no such claim are void if they were issued before the ending or in the 5 to 6 s after it, which the API and our clients wait out. A later token opens the next meeting, with no rulings. Issue none for more than 90 days.
A session belongs to the meeting that it began in, whatever token it shows later. A host's request that reaches the leader after the ending is refused, and a second ending changes nothing.

### [Speed](../docs/moderation.md)

On virtual time, with Harborline's eight regions, 1% loss on each trunk and syncs of 1 to 21 ms:

| | Median | p99 |
|---|---|---|
| From a request on any relay, until a mute is in force on any other | 0.27 s | 0.53 s |
| The same, at 100 decisions a second | 0.28 s | 0.54 s |
| From the loss of the leader's region, until a decision is committed | 1.3 s | 2.0 s |

`go test ./internal/store/moderation -v -run 'EightRegions|BackSoon' -samples 100` measures them. A leader that drains hands over first. With 1.2 s of round trip between all regions, a host waits 5 s, and a mute is a hold at first.

### [Holds](../docs/moderation.md)

A mute, removal or sending back that is refused for want of voters, or is not decided within a second, becomes a **hold**: it stops that person at once on the relays in reach. All hosts there see it in their list.
Its relay retries the decision each second, on the version that the host saw. If somebody has decided otherwise meanwhile, the hold ends, and hosts are told.

Any host or program lifts a hold by asking for the opposite. A try that was already with the leader can still be decided.
A hold is on no disk, and cuts nothing out of a recording. It lapses 4.5 s after its relay is lost, unless the host's client states it to another, as ours do. A relay keeps up to 256.

## operations.md

### [Operations](../docs/operations.md)

A stranded relay stays ready at `/readyz` until it is alone or most of its clients have left. `/readyz` takes any HTTP method.

### [Status](../docs/operations.md)

A relay with a full disk can still erase, since the logs of activity, visits and rulings each keep as much room spare as they take.

### [Faults](../docs/operations.md)

A grey relay acts after 1 to 4 s, and returns after 5 s of good links. After any fault a relay is the last choice for 10 s. Both waits double with each relapse, up to 160 s. No more grey relays leave than stay. In a region of two, only a trunk can show which is at fault. Loss that only clients see is not judged.

## recording.md

### [Copies](../docs/recording.md)

- **A lost copy or a damaged piece is made again** at once, and a silent relay's copy after a minute. Until then `trunkline status` fails, and a relay that has lost its disk is not ready.
- **A copy that has missed half a second of a voice or of the best layer does not count** until it has fetched that. So if a thin trunk leaves a speaker's best layer on one disk, `trunkline status` fails until the trunk has had room to copy it.
- **Each relay reads its copies through** at 2 MiB a second, to find damage. An unreadable piece is renamed to `.damaged`, and taken back if it reads later.
- **A region that is cut off records its own speakers.** When the partition heals, their voices are added, and their pictures where the stage had none.
  If its recorders lose their disks first, any other relay there tells of that, and the time is `missing`, with up to a minute more.
- **A source that was muted beyond such a partition is not played or exported,** from the mute to the unmute, and its picture turns black.
  Once the recording has stopped and every relay is in reach, that is also erased from the disks and the bucket. What may have followed an unmute in a `missing` piece stays stored.

### [States](../docs/recording.md)

`missing` has `from_s` and `to_s`, in seconds since the recording began. With no `to_s`, it goes on to the end. The API, the webhook and `recording list` give it. A recording's own reply adds `at_s`, its place on the player's clock.
Time in which no source was live is not missing. Nor is time in which all recorders were down, once all are back with their disks: `interrupted` lists those pieces likewise.
`unheard` lists the times in which some `relays` were out of the recorders' reach, and a lost recorder's last seconds. The recording has nothing that was said only there. Each goes once that relay is back with its disk, unless a voice from there broke off for over 0.4 s and no recorder had it, as when a speaker's relay crashes. Shorter losses are not named.
`holders` names the relays that are recording, and otherwise only the copies that lack nothing which another has.

### [Where it is kept](../docs/recording.md)

A recorder hands over 32 MB before that. If something else fills the disk, it may write that much more, and its successor takes the rest from its memory.

Clusters with different keys may share a bucket and a prefix: none lists, plays or deletes another's recordings, unless one was made from the other's backup or has had its key. A `recording.json` with no `cluster`, as an earlier release wrote it, belongs to the one that has its region. If several have, it is `unreached` until you claim it, and stays for the longest of their `keep_days`.
Each cluster then states those in `PREFIX/MARK.cluster`, every hour. Delete that file of one that is gone. To claim a recording, add `"cluster": "MARK"`, as the refusal to read it says.
A cluster keeps its recordings through a rotation of its key. If you rebuild it with a key that it never had, take `cluster` out of each `recording.json`, or out of `start.json` where there is none.
After a restore from before two rotations, what it recorded under the last key is `unreached`, and is not removed. Add that key as the key file's second line, or take `cluster` out, before you rotate again.
Give a second cluster that you make from a backup another `prefix`, since it would take the first one's recordings for its own.

If a backup brings back as live a recording that the bucket has finished, it stops again. Otherwise what followed the backup is `missing`, but for the pieces that the bucket has.
If every copy is lost during a recording, it is `incomplete`, with what the bucket had: up to about 10 s before the loss. That waits until every relay answers.
The bucket's `start.json` then says whose the pieces are. Such a recording's silences are `missing` too.

A deletion is final: a relay that was cut off deletes its copy when it hears.
A relay hides a recording by its own `keep_days`. It is removed once more than half of the relays are in reach, and all of those agree.
An expiry is no deletion: if you raise `keep_days`, a copy on a disk that was away counts again.
A caption that a host deletes is no longer played or exported, and is erased from the pieces once the recording has stopped. To erase a meeting's activity leaves its recordings' captions.

### [Watching](../docs/recording.md)

The page plays from the nearest region, never from an office relay. It fetches 24 s ahead, to outlast a relay.
Each region caches a piece on one relay, so the piece crosses a trunk once. A relay caches up to 4 GiB, leaves 1 GiB of its disk free, and drops a recording within a minute of its deletion, or a day after its last viewer. It mixes voices on at most one core.

### [Who may watch](../docs/recording.md)

Once a cut, a hiding or a deletion is answered, no relay serves what it withholds. So a relay serves no recording from 3 s after it has lost most voters, and the answer waits that long if any is `unreached`. One of only two voters goes on until it restarts, unless a decision was under way.

### [In an application](../docs/recording.md)

The webhook's `recording.ready` waits for the bucket unless that fails, as its `in_bucket` says. For an `incomplete` recording it waits 10 s, or 10 minutes while relays are away.
While `webhook` is being added, it waits until the first holder has been restarted with it. It comes again, with another `id`, if the recording then becomes whole or is started again.

## sessions.md

### [When a cell is out of reach](../docs/sessions.md)

New sessions do not wait. A relay that has seen that most of its cell is gone saves them on a **stand-in**: two to five running relays of its region, or else of the nearest.
With no two relays of one region in reach, it refuses them with `no_quorum`.

Until a removal, no token finds an older view, on either side. When the cut heals, a leave on one side ends the session on the other, and a resume shuts earlier connections out.

### [Lost disks](../docs/sessions.md)

A relay cannot notice a snapshot, or a backup that overwrites the file and leaves no extended attributes, as `rsync -X --inplace` does.
A cell repairs one such disk, if no other is lost. With more, only a client that states [`saved`](../docs/protocol.md#failover), as ours do, is safe from an older view. A token alone can go back by the 20 s in which it is renewed.

### [Lifetimes and limits](../docs/sessions.md)

- A session whose connection is gone can resume for 95 to 120 s. Its record is forgotten 6 minutes after its last write. Both times run only while a majority of the cell can write.
- A client has **stayed** if it is connected, or its resume token is under 120 s old. Its session outlives an outage of any length.
- While any relay is out of reach, and for two minutes more, expired records are kept for such clients: for up to a day, and 100,000 on a relay.
- Relays remember that a session has left, by one bit that names nobody, for about four million sessions.

## visits.md

### [During a meeting](../docs/visits.md)

Of the reason `source_unreachable`: A lost connection counts only if they return within two minutes, during the viewer's connection.

### [The report](../docs/visits.md)

Relays write arrivals and departures every second, and the rest every 5 s. Three in each region keep a copy, in memory and in `visits/streams.log`. So a report outlasts a restart, a leave or a lost disk.
Records reach the next regions at once, behind media, and the rest at 200 kbps.
The report states what it lacks, such as crashed, paused, unreached or older relays. If whole people may be missing, the CSV says why in a last row with the role `missing`.
If a relay crashes, people who never resume lose their last 5 s. Once a quarter of the room below is used, that is 30 s if it had under ten of their meeting. A crash can also halve a person's recorded trouble. The CSV's `complete` is then `false`.

### [Records in the log](../docs/visits.md)

The line is logged within seconds of a leave, or two minutes after a lost connection.
If its relay crashes and the client resumes, it keeps `joined`, and that stay is `unreported`. If the client never does, another relay writes it three minutes later, with `incomplete: true` and no `troubles`. While that whole region is out of reach, this waits for an hour.
A stop or a cut can split it into parts with one `id`, which may overlap.

## whip.md

### [Limits](../docs/whip.md)

A relay that is cut off ends a player whose picture has been out of reach for 2 s, and after 5 s an encoder that nobody there watches. ffmpeg would not notice that, so it is kept, and is seen again when the partition ends.

# Following the manual as a newcomer

The manual had 44,000 words, and no page that led from nothing to a finished event. The steps of an all-hands were spread over six pages.
So [two](../docs/all-hands.md) [walks](../docs/cluster.md) were written from the reference pages, and then followed. A script took the commands and files from their code blocks.

## The set-up

Each of six servers, an office's router, its relay, a desk in the office and a home had its own network and mount namespaces. The office was behind a NAT.
The servers installed the Debian package, and served HTTPS on port 443 under a private authority. The provider was mockoidc, which `lab/mockprovider` wraps.
Chromium 156 played a host, two speakers, a captioner and a viewer, and pressed buttons by their labels. Cameras were still drawings, and the voice was espeak-ng's. All shared two cores.

Every step of both walks ran. The viewer in the office played from the office relay, and a stranger was refused. With the first relay stopped, the shared name still signed a viewer in, and played the recording.
On the README's three relays, the all-hands was followed only as far as going live.

## What tripped it

The first four rows showed while the steps were being written down, and the rest in the runs.

| Step | What happened | Change |
|---|---|---|
| Adding an office | The package had no service for an office relay. | `trunkline-office.service` |
| | The printed entry lacked `offices:`. At the file's end it would be read as a trunk. | It has the key when the file has no office. |
| | `status` named an office only when it was in trouble, so nothing showed success. | It has a table of offices. |
| Starting a relay | The manual gave the service's user only `cluster.key`. It must also read the TLS key and the client secret. | The walks say so. |
| Ending the meeting | The page warned that links stop working, just when a host wants them to open the recording. | New words |
| The demo | It exited 2 on two busy cores, with every promise kept, since the shaper was 7 to 12 ms late at p99. | A void demo that broke no promise exits 0. `lab run` is unchanged. |
| The npm package's example | A token from `trunkline token > file` was "malformed". The JWT library refuses the line break. | Relays trim a token. |
| | It sent a camera and no microphone, so nobody got the floor, and the Go example beside it had no frame. | It sends both. |

The first draft of the walk was wrong too. It had a host confirm going live and recording, and named tabs without the buttons that open them.

These were left:

- `event set` prints the first relay's link unless it is given `--url`. A provider that knows only the shared name would refuse that link. The cluster file has no key for a shared name.
- The speech recogniser counts as a person, in the head count and the report, and so does `trunkline ingest`. They join as a typing captioner or a speaker does, so a relay cannot tell them from people. The manual says so.

A speaker whose browser was shut stays listed for 20 s, and the report gave all who had that tile a bad time. [That is fixed](a-record-for-each-visit.md#a-sender-who-has-gone).

## What was not run

- systemd. A script ran the installed units' commands as their user, so their sandboxing, `systemctl`'s patterns and `journalctl` are untried. `sysctl --system` would have changed the whole machine.
- A real provider, authority or DNS server. The mock's issuer needed `/oidc` after the walk's URL. Names came from `/etc/hosts`, where Chromium's own resolver tried only a name's first address, so the stopped relay was tried with the system's resolver.
- `docker build`, for want of an engine, and screen sharing.
- The sizes. They come from earlier runs of [the all-hands](twelfth-runs.md) and of single relays. There 12,000 viewers got 33 Gbps, or 2.75 Mbps each, with 14% on top. The 2.9 Mbps that the manual used to give was too low.

The demo ran from the archive, the Debian package and a clone of a `file://` URL. From other projects, the packed npm library sent a camera, and the Go page's example received it.

## A shorter manual

Most of the cut was rules that comments beside the code already gave, with their constants: how congestion, a quota or a grey relay is detected. The manual keeps what an operator sees and can change.
What only the manual had moved to package comments: the formats of the session log, recordings and lab reports, the arguments about stalls, and the simulator's modes.

Shorter sentences were not the way. Earlier cuts had left riddles such as "that one", so the protocol page was reworded, and kept its length.

## Again, for 0.12.0

Both walks, the README's relays and the demo were followed once more, by a model that had written none of it. Seven servers and an office each had their own namespaces, and installed the Debian package with `apt`.
The provider was the npm package `oidc-provider`, and three Chromiums played a host, a speaker and a viewer in the office. The machine was heavily loaded by other work.

| Step | What happened | Change |
|---|---|---|
| Bringing a guest on stage | With every relay well, the host's list said "Not yet in force everywhere" in three tries of four, and went on saying it. The list was built between the ruling and its receipts, and nothing rebuilt it if they all came in time. | A relay counts as unreached only once the ruling has been answered for, and that rebuilds the list. None of twelve rulings was then marked. |
| | Under a scene, the guest was off air. | The walk says to add them. |
| `load` | It gave a seventh of its viewers and a third of its senders to the tiebreaker, which takes no clients. 14% of viewers counted as abroad. | The status marks a tiebreaker, and `load` passes it over. |
| | With 100 viewers it ended with `NO VERDICT` twice, since the machine was short of cores. With 12 it was `READY`. | The walk says what that means. |
| Resetting a rehearsal | Its recording stays in the hosts' list, beside the real one. | The walk says to delete it. |
| A clip | The file plays from when `ingest` starts, and its feed must be chosen. | New words |
| Captions | PocketSphinx printed nothing while one microphone never paused. | New words |
| The ending | The link did not say that the event had ended, since the walk's start was still ahead. | New words |
| `sign-in.secret` | In a clone, git offered to add it. | It is ignored. |
| A token signed with openssl | It was refused for want of a `role`, which the manual seemed to make optional. | New words |

Two alarms were false. A script's click on **Mute**, just after the tab had opened, did nothing: the page ignores a click on a list that has only just changed, and says so.
And a relay that joins is listed as `unheard` by a live recording, but only for some seconds.

These also ran as the manual has them: an upgrade of seven relays by package, a rotation of the key, a relay that joins and leaves, links for a staff list, and a feed out by HLS. The manual's flags and metrics were compared with the program's.
systemd, `sysctl --system`, Docker, screen sharing and a company's provider were again not run, and the office had no NAT.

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

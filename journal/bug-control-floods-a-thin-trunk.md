# On a thin trunk, control packets and dials crowd the base layers out

**Found by.** The review of the release at cb3363e.

**How it showed.** A trunk was squeezed to 300 kbps. Control took up to 380 kbps of it, and a tile stood for over 3 s.

**Cause.** A loop. Loss made the trunk's four links ping and answer every 25 ms, repeat their messages, and dial other standbys. That made more loss, and the active link took it all for a lower capacity.

**Fix.** A gateway's status already gives the trunk's capacity. Below 1 Mbps every link on that trunk keeps its control packets 40 ms apart, and repeats no message ahead of loss. Standbys are dialled once a second while the trunk has a gateway.

**Tests.** `TestControlLeavesAThinTrunkToItsMedia`, and the regression `control-floods-a-thin-trunk-7400888`. On four such scenarios, failures fell from 69 of 124 seeds to 21 of 184.

Keeping the repeats gave 33 of 184. Halving the standbys' heartbeats changed nothing.

**Cost.** On such a trunk a message may wait 40 ms, and a lost one a round trip.

**Still open.** A microphone takes 60 kbps and its parity 20 or more, four links' heartbeats take 50, and a base layer 165. On a trunk of 300 kbps the picture may then be shed, with a notice, until the squeeze ends.
`TestOpenBugs` shows it with `a-voice-and-a-picture-on-300-kbps.yaml`, on 19 of 60 seeds. With no parity for sound and half the standbys' heartbeats, 12 still failed, so we kept both.

# The page lost what was clicked as its relay died, and could not join without that relay

**Found by.** The review of the release at cb3363e.

**Seen.** A host's mute or a raised hand was lost, with "servers cannot be reached". The same words followed a person's own mute, which had worked.
If the link's relay died, neither Join nor "Join again" got in.

**Cause.** The library [failed requests with their relay](bug-requests-lost-in-a-failover.md). The page hid every notice while it was reconnecting, and gave each `Meeting` only its own address.

**Fix.** A notice now stands beside "Reconnecting…". The page keeps every relay that it hears of: from the check of the link, from its last meeting, and from `site.json`.
That last is for a relay that dies before a token is pasted, and so before any hello. A device that the meeting refuses is turned off.

**Cost.** `site.json` lists the relays' public addresses, as hellos and the page's policy do.

**Tests.** `TestAHostsMuteOutlivesTheHostsRelay`, `TestWhatIsAskedWithNoRelayIsDoneOrReported`, `TestStoppingAsTheRelayDiesShowsNoError`, `TestALinkOutlivesItsRelay`, `TestAHandKeepsItsPlaceInAFailoverAndDropsOnStage`.

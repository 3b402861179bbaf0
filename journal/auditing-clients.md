# What the client-side audit takes as evidence

## Problem

Several promises have an exception that a relay could claim for itself: a notice excuses a stream that
does not resume, and a base layer is only withheld if it had reached the relay. A check that believes
the relay cannot fail. Yet no single worker knows enough to judge them.

## Decision

Checkers report what is certain at once, and keep the rest as suspicions in records that merge. One
pass at the end decides those from the scenario, the timeline and all clients together.

| Question | Evidence | Rejected |
|---|---|---|
| Was no path or capacity left? | The graph of relays that the events leave. A client is expected on the best-connected part of its region. | The notice's own reason: a relay could say "unreachable" to everybody. |
| Had a base layer reached the relay? | Another attendee of that relay played the source for that whole second. | The relay's counters. The price is that a source with one viewer on a relay is not judged on its last mile. |
| Is a frame decodable? | The sender's own packet numbers, inside the checksum. | The client's flag, which trusts the relay's renumbering. |
| Was a first transmission in order? | RTP headers, read before the last mile. | Hand-ups alone: the client would hide the fault by sorting. |
| Is a slot served? | A slot with nobody to ask for counts against the asked-layer share. | Counting subscriptions only: a relay could drop a sender from its list for free. |

## False alarms that we fixed

Each has a test beside the planted fault that it resembles.

- A client sent a leave, failed over before the answer, and was told that its session had ended.
  That was true.
- A sender whose only disk was lost joined afresh, as a new source. Its origins start again, and
  were compared with the old source's.
- Clients of a region that was wholly out were expected in the largest part of the cluster, which
  they cannot know. They are now judged where they land.

## Synthetic frames

A VP8 decoder reads zero bytes as the first choice at every step, so a frame header and 64 zeros are a
valid grey picture and no encoder is needed. Chromium's decoder took 60 of 60 such frames, over all
three layers, with filler and tags behind them. The filler is random, because parity over zeros is
zeros and would hide a faulty repair.

## Replays in the delay figures

Calm time includes the joining, and a frame replayed from a cache is old when it is handed up. On
one-relay.yaml that put the stage delay's p99 at 558 ms, against a p50 of 5.9 ms. The defined figure
stays as defined. The "live" figures beside it leave out keyframes and each subscription's first second.

## The rules in full

The manual gives only their idea.

The crowd runs in worker processes. Each client is played at the kernel's arrival times plus its last mile, so
reading late changes no measurement. Answering late would, so that is reported under `crowd`, and can void the run.

- A client that resumes with its token alone states neither its view nor its marks.
- From 1 to 2.5 s after a crash, and again after the restart, each client that was not displaced recalls its view,
  and each that has left tries to resume. A client whose session is refused starts a new one.
- A slot resumes with a frame captured at least 20 ms after the fault. After a drain it is watched for 2 s.
- A subscription counts as lowered after 3 s below its layer, or 3 s in which frames keep being left out. A move to another relay restarts no clock.
  Any notice about the speaker during a switch makes it a miss.
- Resends are judged before the last mile can drop them, by the source and origin in their header.
- A busy kernel can reorder or drop packets before the lab sees them. A late packet was sent in its turn if it fills a gap, fits between its neighbours, and has an earlier
  kernel date than the one that passed it. These are counted in `overtaken_packets`. A report of a number that never reached the lab allows one resend of a packet that it has not seen delivered.
- A stalled relay can send to a port that has since gone to another attendee. Packets with an SSRC of a connection that has hung up are only counted, in
  `stray_packets`. Any other SSRC that the answer did not name breaks `ordered_once`.
- On a last mile, seconds slide as on trunks. A base layer is withheld if it has been wanted for 1.5 s, and for that whole second it reached the relay whole or
  another attendee there played it. Random loss on the way is taken to be repaired, unless its trunk dropped a tenth in that second. After a higher layer stops, the relay first has 1.5 s to get a keyframe, unless one reaches it sooner.
- For the frozen share, freezes lie within one source: the wait for its first frame counts in the switch or the join, and after 1 s in the asked-layer share, as does an empty slot.

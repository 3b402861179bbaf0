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

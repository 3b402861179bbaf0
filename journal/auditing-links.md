# Auditing the links while the run goes on

**Problem.** `one_copy`, `no_loops`, `base_last` and the unneeded share each need two views: what crossed the
links, and what senders sent and attendees asked for. The all-hands puts about 70,000 media packets a second on
links (4.4 million in a 65 s run), and the second view is in other processes.

## When to judge

| Option | Cost | Outcome |
|---|---|---|
| Keep every crossing, and judge at the end | By arithmetic, 56 bytes each: 0.55 GB for the all-hands' media alone, and no bound for a soak | Not built |
| Judge in the shaper's loops | Cannot know yet whether a header is real or who asks; takes time from forwarding | Not built |
| Judge 400 ms behind, after the clients' facts for that instant have come | 9% of the lab process's CPU in a profile at full size; that process held 240 to 440 MB in three readings | Chosen |

Running behind made the checks simpler too. Each is a plain function of one ordered stream, with the timeline
already known, so the simulator feeds the same code.

## What a packet is

The first sketch kept a bit for each (source, incarnation, layer, sequence number) on each trunk. That takes the
relay's word for a packet's identity: a copy under a new incarnation would pass as a new packet. Now each header
is resolved to the frame that a sender recorded, and the hops hang on that frame. One lookup then serves the
"was it really sent" check, copies, loops, the unneeded share and the keyframe traces, and retiring the frame
bounds them all. A packet that turns up after its frame is retired matches nothing, which is a violation, so the
bound hides nothing.

## Loops follow descent

"A relay gets a packet that it has already sent" is too wide. While a tree is rebuilt, two copies can pass each
other on two paths, and neither has looped. So each hop records the hop whose copy it sends on, and only an
ancestor counts. A packet that parity rebuilt never shows as arriving; its parent is the hop that was dropped.
Without that rule such a packet would look like a new origin, and a loop through it would be missed.

## "Withheld" needs a culprit

A region has several trunks, and a source that is missing there was withheld by at most one. Blaming every trunk
that carries higher layers would break `base_last` on a ring whenever one trunk is rightly squeezed to base
layers. The check walks from the attendee's region along the trunks that last brought the source, and stops at
the first whose near end has it. Higher layers must fall in the middle of the silent second: at its edge they
may only be the last packets before a crash.

Each of these has a planted fault and a near miss in `internal/lab/linkaudit/checks_test.go`.

## The rules in full

The manual gives only their idea.

The shaper sits on every relay's advertised link address and reads only the open part of each header. Each
media packet is matched to the frame that a sender sent, and followed hop by hop for at least 5 s after its
capture, plus the scenario's longest pause, stutter or throttle. One that enters a trunk later than that matches nothing, and is followed afresh.

- What a relay sends may descend from any copy that has reached it. If none has, it descends from one that was
  dropped on the way there, which the relay rebuilt from parity. What the header says of its route is never used.
- Sending a packet back breaks `no_loops` even if the path then drops it. A restarted relay is a new process.
  A copy that reaches it by another path has not come back, and is counted in `second_arrivals`.
- Parity over fewer than two packets breaks `one_copy`.
- Seconds slide in steps of 200 ms. A base layer counts as withheld when nothing of its source came into a region
  for a whole second, and higher layers were offered in the middle of that second. The trunk at fault is the one
  that last brought the source there, or else the one on the path of least delay. It is not at fault while
  the attendee's wish could not reach it.
- For the unneeded share, a packet reaches those who are asking when it arrives at their relay, or within 100 ms.
  A packet that is lost at random shares the fate of its repair.
- Control counts both ways of a trunk together, and the peak rate one way.

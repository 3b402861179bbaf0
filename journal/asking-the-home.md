# After a move, ask the source's home

**Problem.** A client that changes relay can know more than its new relay. Two promises broke for that reason.

- `ordered_once`: with no marks, it was sent a keyframe that it had had, by a relay to which the stream came late. Overloaded real relays showed it, with up to 23 s of lag.
- `acks_survive`: with its token alone, it was told of a source that it had seen end, by a relay that had missed the end (seeds 106220 and 220356).

The ordinary seeds showed the second once in 40,960, and never the first. `TestLagCostsTimeButNoRightAnswer` lets trunks fall up to 4 s behind, and displaces more clients.

## Options

| Option | Outcome |
|---|---|
| Guess a frame's age from the caches that it has passed, the route's delay, and its RTP timestamp against the quickest frame of the last minute | The old code. A stream that has been late from its start looks punctual. |
| The client names what is `gone`, and the relay hides those while they are out of reach | The old code. A client with its token alone names nothing. |
| Stamp packets and entries with the home's wall clock | Not built. Nothing else in the product needs clocks to agree. |
| Save positions in the session | Not built. They change with every packet, and a save takes a sync on a majority. |
| Ask the home, and date its answer by when the question left | **Chosen.** The answer was given after the question was sent, however long either took. One message settles both breaches. |

| Of 4,000 lagging seeds, those that broke | Guessing | Asking |
|---|---|---|
| `ordered_once` | 19 | 0 |
| `acks_survive` | 25 | 1 |

The one that is left (2165) is beyond the promise: the added faults keep one relay of two down until the other has lost its disk too.
Of the ordinary seeds 206,001 to 212,000, three failed before and four after, all on `resume_3s`. The attendee of the fourth had not moved, and was behind a congested trunk.

## Cost

In the simulator, harborline.yaml with 2% of its audience, five seeds. Displaced attendees' frozen streams played again after:

| ms | p50 | Worst |
|---|---|---|
| Guessing | 600; 676; 656; 676; 1,072 | 1,501; 1,329; 1,755; 1,417; 1,345 |
| Asking | 592; 676; 682; 686; 1,072 | 1,496; 1,454; 1,756; 1,448; 1,345 |

The question travels while the client's handshake and the keyframe request do, so it seldom adds a wait.

It does add control. With 60 senders in one region and 900 attendees in another, a crash and a drain, the trunk's worst second over six seeds was:

| Least time between questions for a source | kbps |
|---|---|
| No questions | 803 to 978 |
| The one-way delay, or 20 ms | 1,364 to 2,067 |
| 100 ms | 1,235 to 1,505 |
| 100 ms if it is watched, else 700 ms (**chosen**) | 1,163 to 1,347 |

## What went wrong on the way

- The floor waited for its source's answer, but statuses did not. A follower got its stage's status first, and took it for lapsed (seed 202270). It is now told again.
- A sender that has moved takes the floor back unless it hears of another speaker, so a floor that came a round trip late could have undone a switch. Senders hear it at once.
- With sound, 2 of 1,500 lagging seeds still broke `ordered_once`, both at a drain soon after another move. The draining relay marked the last packet that it had heard, which
  can be behind the client, and nothing for a source that had gone. Each client now has a position in each voice, as in each picture: 0 of 3,000.
- Any mark was taken to mean that the client had named all its streams. A client that took a session over knows only what it has played itself, so one that moved again at once
  got up to 6 packets twice, in the independent check. Dropping the 1.9 s for everybody would make a switch just after a failover wait at the keyframe gate. So a list now
  says whether it is `complete`, and one that does not say so is not trusted. The simulator's clients send all their marks or none, so no seed could show this.
- A shard read its clock before it took its mail. A stall between the two would have dated a move too early.

## What it gives up

- A source that is out of reach for 2.5 s after a move leaves that client's list until its home answers. Before, it stayed, with `source_unreachable`.
- A former home that has noticed neither that its sender left nor the news from the next home still vouches for the source. That needs a sender's connection to die
  in silence, and lasts until its 15 s of silence are over.

## Two smaller wrong answers

**`keyframe_rate`.** A sender whose resume was refused began a new session on a relay that took it for one that had never been asked. Only a relay's first second was guarded.
Now every sender's gate is shut for one interval from its join. Its opening keyframe stays cached for longer than that.

**`explicit_refusal`.** An attendee of a relay with almost no CPU had 3.6 s with no media and no notice. We have no trace of it, and closed two ways in which it can happen.
The relay began a slot's wait anew when the handshake ended, however long that took; now only 500 ms of it are left out. And a relay that does not run can say nothing, while
the next one counts afresh, so the Go client gives a notice of its own after 2.6 s. The lab's clients do not ask for those, so its audit still judges the relays alone.

# A source whose join was never saved is announced as ended, and comes back

**Found by.** The simulator's sweep, in seed 570127 of `TestStallsCost`.

**How it showed.** The backbone of `ra-1` stalled from 4.0 s to 12.0 s, while its signalling ran on.

| At | What happened |
|---|---|
| 6.5 s | A sender joins `ra-1`, and is given a resume token and a source id. |
| 8.8 s | Its join is refused with `no_quorum`. It hangs up, and resumes on `ra-2` with the same source. |
| 9.4 s | It resumes on `ra-1`. |
| 11.6 s | It leaves. |
| 12.0 s | The backbone wakes, and works off its inbox in order. A viewer is told of the source, `gone`, the source again, and `gone`, all at one instant. |

**Cause.** `vacate`, in `internal/signal/signalling/session.go`, ends the sources of a new session whose connection closes before anything was acknowledged.
But its client holds a token, and may resume with the same ids. So the first `gone` is false.
The source's [return is not confirmed](bug-ended-source-listed-again.md) either, since it comes from the same home.

The stall only held these four messages until the sender had left, which is when the judge begins to count a `gone`. The viewer's list ends up right.
By the code, the false `gone` needs no stall, and also ends a pin on that source. Neither was tried.

**Fix.** `clientSession.unsaved` is deleted, so such a source is lost, like any whose sender may resume.

**Test.** `TestASourceWhoseJoinWasNeverSavedEndsOnlyOnce` runs that seed.

**Its cost.** If such a sender never resumes and does not `leave`, its source stays listed as unreachable for 20 s.

**The refusals in the same seed are right.** It also prints `no_quorum` for an acknowledged session, from 5.0 s on. Two of the three relays of that session's cell were stalled then, for 11 s and 27 s.
The judge's `keptApart` does not take a stall for an outage, so it lists such refusals under `acks_survive`. The stall tests subtract them as `sessions_out_of_reach`, so they fail no seed.

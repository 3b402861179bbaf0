# Behind trunks that lag by seconds, a client that keeps moving can miss a notice

**What still happens.** If regions lag by seconds and a client keeps changing relay, a picture can freeze or be lowered with no notice.

**Open.**

**Found by.** The simulator's sweep: 8 of lag seeds 1,000,001 to 1,000,800. That mode adds three faults to each seed's own.

| Seeds | What is known of the cause |
|---|---|
| 1000340, 1000466, 1000618, 1200038 | Two or three relays in a row crash or pause under the client, each before its notice is due or sent. When the 3 s end it has no relay, or has had one for a few milliseconds. |
| 1000031, 1000433 | The client resumes with its token alone, and its new relay goes by an older view while the session's other relays are out of reach. It says nothing of a source that it does not know to be wanted. |
| 1000106, 1000732 | Frames are left out now and then for 3 s. In the second the client changes relay twice meanwhile, and each relay counts its breaks afresh. The first is not traced. |

Where no media comes at all, the Go client and the browser library give a notice of their own after 2.6 s. The lab's clients do not ask for it.

Seeds 1000031 and 1000106 no longer show it. In 1000433 the last relay's frames of the right layer seem to come too late to play, and the next relay does not know the speaker yet.
A change to resume tokens has since reshuffled the seeds. Of those named here, 1000340, 1200038 and 1200116 still show it.
Of lag seeds 1,200,001 to 1,200,600 two are left: 1200038, and 1200116, whose client also has no relay.

**What is mended.** In 1000648 a new session had no media before its relay paused, and did not tell the next how long it had waited. Every join now does (`TestAClientThatHasHadNoMediaYetSaysHowLongItHasWaited`).
So are [three other causes](bug-three-late-notices.md), and [two that need no move](bug-a-followers-wait-puts-off-its-notice.md).

In 1000031 the client restated its view 2.3 s after it had moved, and the slot began a whole new wait. A slot that has been frozen ever since a move now tells of its next source at once (`TestAPictureThatStoodBeforeAMoveHasANoticeInTime`).

**What is left.** In 1000340 and 1200116 the client has no relay. In 1000433, and in 3 of lag seeds 9,100,001 to 9,100,400, a follower's picture is lowered or thinned, not frozen, and the client moves before that is told.

**What was not tried.** No relay can tell a client that has none. A follower that has moved could be told after 0.5 s that nobody speaks, but that would blank its stage whenever the speaker is moving too.

**What failed.** We had `stood_ms` count from the last packet of the layer that was asked for, and the next relay take that wait over. Of the four that fail among lag seeds 1,000,001 to 1,000,500, three still did, so it was not kept.
The fourth, 1000023, played a lower layer through two moves.

**Test.** `TestEveryLackHasANoticeThroughSeveralMoves`.

# Behind trunks that lag by seconds, a client that keeps moving can miss a notice

This is open.

**Found by.** The simulator's sweep: 8 of lag seeds 1,000,001 to 1,000,800. That mode adds three faults to each seed's own.

| Seeds | What is known of the cause |
|---|---|
| 1000340, 1000466, 1000618 | Two or three relays in a row crash or pause under the client, each before its notice is due or sent. |
| 1000648 | The client's new session never had media before its relay paused. Such a client does not tell the next relay how long it has waited. |
| 1000031, 1000433 | The client resumes with its token alone, and its new relay goes by an older view while the session's other relays are out of reach. It says nothing of a source that it does not know to be wanted. |
| 1000106, 1000732 | Frames are left out now and then for 3 s. In the second the client changes relay twice meanwhile, and each relay counts its breaks afresh. The first is not traced. |

Where no media comes at all, the Go client and the browser library give a notice of their own after 2.6 s. The lab's clients do not ask for it.

No fix was tried for these. [Three other causes are mended](bug-three-late-notices.md).

**Test.** `TestEveryLackHasANoticeThroughSeveralMoves`.

# A slide that its sender would not repair left the old one, called still

Mended, but for what cannot be known: all of a slide is lost, and its sender may have sent something else in its place.

**Found by.** Reading the fix for [the old slide that stayed](bug-old-slide-stays.md).

**Seen.** A resting screen's line lost a slide, and the sender answered neither a NACK nor a request for a keyframe. Viewers kept the old slide with `source_still`, and not `source_stalled`.

**Cause.** The home gave up after three reports, and took the silence for a rest.

**Fix.** At each report at rest, the home judges whether a layer is stale, and lists that with the source. Its viewers get `source_stalled`. A layer is stale if its newest media ends no frame or follows a gap,
or if the count in the reports has run ahead of the numbers that came. The count is believed only of a sender that has sent nothing but new media.

**What failed, on paper.** Calling the layer stopped: its viewers would no longer ask for keyframes, which mend it for a sender that answers only those.
Trusting the first count: it may hold an earlier share, or a lost opening.

**Cost.** One more tagged field in a source's listing. Viewers on relays of an earlier release still get `source_still`.

**Tests.** `TestViewersAreToldOfALostSlideThatItsSenderWillNotRepair`, `TestAScreenIsStaleOnlyWhenAPictureIsSurelyMissing`, `TestPacketsFromBeforeAPublicationMakeNoScreenStale`.

## A sender that only pads: mended

A report also counts octets. RFC 3550 leaves padding out of those, but the home does not rely on that. One packet holds at most 255 bytes of padding, since one byte gives its length.
So if more than 255 octets are missing for each packet that has not come, some of them are media (`internal/edge/publish/octets.go`).
The sums run from a report at rest. They start again when nothing is missing, or when a keyframe has followed a gap.

That media is a new slide unless the sender repeats old ones. So the verdict is used only if the sender has negotiated no RTX, and has never been seen to repeat a packet.

| Tried | Why not |
|---|---|
| Summing from the first keyframe that comes | A lost opening, a second keyframe and one lost packet of padding gave a healthy screen `source_stalled`. |
| Believing a sender with RTX until its first probe is seen (on paper) | That probe may be the packet that is lost. |
| Refusing screens that negotiate neither NACK nor PLI (on paper) | They work on a clean line, and a sender that negotiates them may still not answer. |

`TestTheOctetCountShowsALostSlideOfASenderThatOnlyPads` has 13 scripts, each for a sender that counts its padding and one that does not. The 7 with a lost slide failed before.

## What cannot be known

**Claim.** No relay can tell viewers `source_stalled` for every wholly lost slide, and `source_still` for every screen that has its last slide, if senders may do all of the following:

1. probe the line with RTX copies of old packets, and count those in their reports, as Chromium does;
2. ignore NACK and PLI;
3. send nothing but reports afterwards.

**Proof.** A relay's notices depend only on what it receives, when, and its own random choices. Fix those choices, and take two runs that are equal up to an instant T, by which a slide of one packet with n bytes of payload has come.

- In run A the sender probes at T with a copy of that packet. With the original sequence number, its payload has n + 2 bytes.
- In run B it sends a new slide at T, of one packet with as many bytes as the copy counts for.

The line loses that packet in both, and no other. Afterwards both senders send only reports, at the same instants. A report has a date, a timestamp for that date, and two counts.
The first two follow the sender's clock and not its frames. The counts have risen by one packet and the same octets in both runs. Transport-wide and RTX numbers travel only in RTP, and no more of that comes.
So the relay receives the same bytes at the same instants, for as long as it sends the same. By induction it does send the same, and by 2 neither sender answers it.
It therefore gives the same notices in both runs, for ever. Yet A has its last slide and B has not, so one of them is told wrongly. ∎

Two smaller cases follow by the same argument, for a sender with no RTX:

| Run B loses a slide | Run A, which looks the same |
|---|---|
| of at most 255 bytes a packet | loses as many packets of padding, and counts their octets |
| before its first report at rest | loses an opening keyframe, makes another, and rests. A stream's first number is random, so no gap shows. |

**A third answer.** The proof rests on there being two notices. If octets are missing, three NACKs have brought nothing, and the sender has never been seen to repeat a packet, viewers now get `source_unconfirmed`. That is true in both runs, and the slide stays lost.
It costs one more tagged field. Viewers behind an older relay get `source_still`.

**What is left.** Of a sender that has repeated packets, the relay says `source_still`. Chromium's probes are lost on any lossy line, and Chromium answers a NACK for a slide, so run A is common and run B needs a sender that breaks [the protocol](../docs/protocol.md#media).
The third answer would there stand on nearly every healthy screen.
We also weighed asking such a sender for a keyframe, and giving the third answer only if none came. Each lost probe would then cost every viewer a slide's keyframe, so it was not built.

**Tests.** `TestAScreenThatMayHaveLostASlideIsUnconfirmed` and `TestViewersAreToldThatAScreenIsUnconfirmed`. `TestAWhollyLostSlideOfASenderThatRepeatsPacketsPassesForARest` shows the limit.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of senders. Its test is no longer marked, and checks what the manual says.

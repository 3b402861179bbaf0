# A packet that was sent during a mute was shown after the unmute

**What still happens.** If ffmpeg's input pauses just before an unmute by WHIP, it is heard up to 5 s late.

Mended for the Go client, which states its sequence numbers, and for [a browser](#a-browser), which makes a new connection. For any other sender it is [mended by an ICE check](#a-lag-that-stands), or else by timestamps.

**Found by.** A tester in [the ninth check](ninth-check.md#testers).

**Cause.** The home drops what comes during a mute, and remembers how far those numbers got. A packet that is still on its way at the unmute has a higher number, and looks new.
The Go client goes on sending while it is muted, so each unmute let through as much as its line held: 20 ms of sound on a good line, and seconds behind a full queue.

**Fix.** A sender that joins with `sequence_messages` gets a `sequence` message whenever a withheld track is allowed again, also on coming on stage. It answers with each layer's next number.
The track stays withheld until every such message has been answered, and then nothing below those numbers is forwarded or asked for (`internal/edge/publish/unmute.go`).
The client reads the message after the unmute, so every packet from those numbers on was written after it. No clock is read.

| Not chosen | Why |
|---|---|
| The Go client stops sending when it hears of the mute | What it sent before it heard can still outlast a short mute. |
| The client states its numbers unasked, at each `standing` | The relay must know which mute an answer ends. Counting its own questions tells it, with no id. |
| A header extension that counts unmutes | It would save a round trip, but cost bytes in every packet. |

**Cost.** An unmuted Go sender is heard one round trip later. A keyframe that overtakes the answer is dropped, and another is asked for. A relay of the last release never asks, and a client of it is never asked.

**Tests.** `TestAPictureThatWasWrittenDuringAMuteIsNotShownAfterIt` holds up a real client's datagrams through an unmute, and failed before. Its first version counted on the client's pacer to hold them, and passed without the fix.
`TestWhatASenderSentBeforeItKnewOfItsUnmuteIsNotForwarded`, `TestTheAnswerToOneUnmuteDoesNotEndTheNextMute`, `TestAKeyframeThatOvertakesTheAnswerIsAskedForAgain`, `TestAnAnswerHoldsForALayerWhoseSSRCIsNotKnownYet`.

## A browser

A page is not told the sequence numbers of what it sends. It joins with `resumes_at_unmute`, and a kind that a ruling has withheld then stays withheld on that connection (`internal/signal/signalling/withheld.go`).
The page resumes when it hears that the kind is allowed again. The new connection has new SRTP keys, so no muted packet can pass, whatever the browser queues or repeats.
It resumes at the host's unmute, and not when the person turns the device on, so no first word waits for it.

| Not chosen | Why |
|---|---|
| Spare sections in the offer | They run out, so a new connection is needed anyway. |
| A new section at each unmute | Relays never renegotiate. |
| A bound from `packetsSent` | It is a cached count, and a packet in the pacer's queue has no number yet. |
| Join with `sequence_messages`, and resume in place of an answer | The relay also asks after a person's own mute, which would cost a round trip and a keyframe each time. |

**Cost.** The unmuted person's pictures, both ways, stand for one resume. A page in the audience has no sending section, and resumed at its first track before too.

**Test.** `TestWhatABrowserSentDuringAMuteIsNotShownAfterIt` films green in a mute, and holds those datagrams through the unmute. A viewer saw green in Chromium and in Firefox before the fix.

## An encoder's voice

Each unmute passed the sound that a WHIP encoder's line held, which after a stall was seconds. Going live passed the line's least delay.

The home now follows the encoder's sound timestamps through a mute too. At an unmute, or on going live, it drops what they date before then, and 300 ms more for the line. Timestamps only ever refuse a packet here, so a wrong clock lets no more through than before.

**What failed.** A browser's timestamps stand still while it has no track, and a tester of the fix lost 6.5 s of speech so. After 300 ms the home now drops only what comes a quarter faster than it was made. A backlog that drains more slowly passes. That let a steadily late rehearsal go live, as the same tester showed, so it holds only at an unmute. A lag that had stood for some seconds still passed for the line's own, since the home forgot its quickest packet every 10 s. The tester heard a rehearsal so in 3 runs of 10, as on the release.

**Cost.** The encoder is heard 0.3 s later.

**Test.** `TestAnEncodersVoiceFromBeforeAnUnmuteOrGoingLiveIsNotHeard`.

## An encoder's picture

A stall through an unmute showed the muted keyframe that the line held, and all that followed it. The same rule now holds for pictures, with no margin for the line, which would drop the keyframe that the unmute asks for.

**Cost.** One that answers under an old timestamp is shown at a later answer. A tester measured up to 2.9 s.

**Tests.** `TestAnEncodersKeyframeFromBeforeAnUnmuteIsNotShown` failed before. `TestAnEncoderThatRepeatsAnOldTimestampIsShownAfterAnUnmute` guards it.

## A stall over the whole mute

**Found by.** A tester of the two fixes above. Viewers got all the pictures and sound of the mute.

**Cause.** The home forgot an encoder's pace at the mute, and no packet came to teach it again.

**Fix.** It keeps the pace. But a resting encoder's clock may stand still, and a slide of its that is dropped may be lost for good.
So the first new packet decides. One that is dated before the stream was last heard, by a packet or a report, cannot be from a backlog, and all passes as before.

**Cost.** If such a clock stood, and nothing was heard since its last frame, the encoder's first 0.3 s are dropped.

**Tests.** `TestAnEncoderWhoseLineStallsOverAWholeMuteShowsNothingOfIt` failed before. `TestASlideJustAfterAnUnmuteIsShownThoughItsEncodersClockStood` guards it. On real relays, 338 muted frames and packets of three mutes became none.

## An old timestamp on going live

**Found by.** The same tester. A resting encoder whose clock stood still had no picture for 11 s, since all its keyframes seemed to be from the rehearsal.

**Fix.** The home also follows the dates in its reports. One that was written since the move, and finds the stream at rest, shows that the line holds nothing older. The picture then came after 1.1 s.

**Test.** `TestAnEncoderThatRepeatsAnOldTimestampGoesLiveOnceItsLineIsEmpty` failed before.

## A lag that stands

This was held to be unknowable: a packet that was held up looks the same as a new one from a sender whose clock ran fast. But that proof assumed that the sender echoes nothing. Most answer an ICE check, and the answer queues behind all that they sent before.

**Fix.** At an unmute, or on going live, a sender that is told of neither gets a check. Its track stays withheld until the answer (`internal/edge/publish/uplinkcheck.go`). Five checks after its first media show whether it answers at all.

**The wrong guess** was that all do. ffmpeg 9.0.2 answers none once it sends. For such an encoder the timestamps are taken as true: the home keeps its quickest packet for the whole session, less 100 ppm for a slow clock, and gives no benefit of the doubt. Keeping it only through the mute would pass a lag that had begun earlier.

On real relays, each was muted for 26 s, and its line was put 3 s behind after the first. What is heard sooner than 3 s after the unmute is from the mute.

| Heard after | Before, no lag | Now, no lag | Before, 3 s behind | Now, 3 s behind |
|---|---|---|---|---|
| Chromium by WHIP | 0.38 s | 0.07 s | 0.39 s | 3.09 s |
| ffmpeg | 0.39 s | 0.40 s | 0.43 s | 3.40 s |
| libdatachannel, as in OBS | | 0.06 s | | |

**That lost speech.** Once ffmpeg's input had paused for 8 s, each later unmute was heard after 8.5 s, and a slow sound card would add up likewise. But its sender reports carry its wall clock, and queue with its media. So the lag of a report is the line's, and whatever more the next packet lags is the encoder's own. The same unmute is now heard after 0.5 s.

**Open.** If such an encoder's timestamps have stood since its last report, its unmute is as much later, until the next: 5 s at most with ffmpeg, and 20 s with no reports. Until then it cannot be told from a line that has just fallen behind. `TestAnEncoderWhoseClockStoodIsSoonHeardThoughItAnswersNoCheck` is marked.

**Tests.** `TestNothingUnseenIsForwardedThoughTheLineHasLongBeenBehind`, `TestAnEncodersReportsTellALateClockFromALateLine`, and `TestAMutedPacketThatComesLateIsNotShownOfAnySender`. The two tests above of a clock that stood now have an encoder that answers.

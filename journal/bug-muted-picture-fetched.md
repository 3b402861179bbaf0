# An unmute fetched a picture that was made while muted

**Found by.** The review of the release at cb3363e.

When a stream's first packet opens no frame, its home asks for up to four before it. After an unmute those were the packets that it had withheld, and the sender gave them again.
A withheld packet that came late did the same: it was forwarded, and the gap after it was asked for.

An uplink now remembers the last number that it had while it was not published, or when it stopped being (`past`). Nothing up to that is forwarded, and nothing before the first packet after it is asked for.
A stream that names neither its SSRC nor its section cannot be placed while it is withheld, so after such a packet the home asks for no first packets on that connection.

**Cost.** If the first packet after an unmute is lost, viewers wait for a keyframe request and not for a resend.

**Tests.** `TestAPictureThatWasWithheldIsNotFetchedAfterAnUnmute`, `TestALatePacketOfTheMutedTimeIsNotForwardedAndFetchesNoOther`.

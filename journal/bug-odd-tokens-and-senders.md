# Four faults with odd but legal tokens and senders

**Found by.** A tester of clients, on real relays.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The library and the page refused a token with `"name": null`, which relays take. | Defaults covered only `undefined`. | A null or empty name or role reads like none. | `tokens.test.js` |
| `"exp": 9223372036854775807` had expired, and `"nbf": 1e19` was good now. | `jwt.NumericDate` wraps. | Dates are held between 1970 and 9999 as they are read. | `TestTokensOfOtherIssuers` |
| H.264 whose slices open with an empty fragment gave 1 frame of 252. | A frame's start is told by the slice's first byte. | The framer drops such fragments, and the first with a byte opens the slice. B-frames are looked for after that too. | `TestAFrameIsJudgedWhole`, `TestBFramesAreRefusedBehindAnEmptyFragment` |
| An encoder that went from VP8 to H.264 was dropped for good, and not told. | A source kept the codec of its first packet. | A change starts a new incarnation, as the end of its numbers does. An encoder gets it at once. Any other sender is closed as `timed_out`, and resumes. | `TestAnEncoderMayChangeItsCodec`, `TestASenderThatCanResumeIsMadeToWhenItChangesItsCodec` |

On real relays, the stream with empty fragments now gives 248 frames beside its control's 247, and the encoder that changes keeps 30 frames a second after a gap of 0.85 s.

**Not chosen.** Taking an empty fragment for a frame's start would be shorter. But after a loss it would take a second slice for one, and every viewer would still get the empty fragment.

**Limits.** Only the lowest layer changes a source's codec, and at most once a second. Otherwise simulcast with two codecs would start an incarnation with every packet. Its layers in the other codec are still dropped.

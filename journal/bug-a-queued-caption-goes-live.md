# A caption that was sent backstage reached the audience if it arrived late

**Found by** reading, and then shown in Chromium and with the Go client.

**How it showed.** A captioner sent a line while the meeting was backstage, and their connection was held up. A host went live. The line then arrived, and the audience got it.

**Cause.** Clients mark a post as backstage when it is sent, but did so only for hosts and speakers. A waiting captioner's was [marked by the relay](bug-captions-from-backstage.md), when it arrived.

**Fix.** The page and both libraries mark any caption that is sent while they know the meeting to be backstage.

**Tests.** `TestACaptionThatIsSentBackstageStaysThereThoughItArrivesLive`, `TestACaptionFromBackstageThatWaitsForARelayStaysBackstage`.

# A sender's numbers ran out, and its relay spun for ever

**Found by.** The review of the release at cb3363e.

A stream's numbers have 32 bits, and only rise within an incarnation. A 20 Mbps feed uses them up in 23 days, and a sender that jumps within its limits in under an hour.
Nothing at the home stopped them. At the last one the cascade's loops never ended, and beyond it every relay would have dropped the stream as old.

The home now ends an incarnation 2²⁴ numbers early (`numbering.go`).

- An encoder never resumes, so its home gives the source the next incarnation, on the same connection. Viewers go on from its next keyframe.
- Any other sender's next incarnation belongs to its next resume. If the home took it, that resume would publish lower numbers under the same one. So its connection is closed as `timed_out`, and it resumes.

Wider or wrapping numbers were not tried. They would change the link's format, and every comparison in the cascade.

**A sibling.** When layers changed places, the numbers of a layer could leap by millions. A packet's origin has only 24 bits of them, so a leap could read as a step back. They now go on within two cycles.

**Cost.** One wait for a keyframe, or one resume, in 4 billion packets.

**Tests.** `TestAnEncoderOutlivesItsNumbers`, `TestASenderThatCanResumeIsMadeToBeforeItsNumbersEnd`, `TestALayersNumbersDoNotLeapWhenAnotherUplinkTakesItOver`.

# An erased meeting made no room

**Showed.** A full cluster said to erase some activity. After 500 of 39,000 meetings were erased, a new post still got 507.

**Cause.** A stream of up to 24 bytes does not count, so that an erasure's own record takes no place. That record restates the rules, and since each rule got a stamp of its own, even empty rules took it over 24 bytes.

**Fix.** An erasure leaves out rules that nobody has set (`TestAnErasedMeetingTakesNoOthersPlace`). A meeting that has rules keeps one stream for them until they expire.

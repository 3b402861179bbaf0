# In an upgrade from a release that polls, a brief source comes in a meeting of its own

**Gone,** with the code that served such relays: an upgrade now goes by one release. A review of [this journal's limits](waiting-for-every-relay.md) counted it as a bug. It needs a relay from before the release "Events and zones".

**Shows.** A source begins and ends between two looks of the old reporter, and its meeting ends before the upgrade does. The webhook then gets it within a second start and end.
`TestASourceThatAPollerHasMissedComesWithinItsMeeting` shows it.

**Why it stays.** The old program makes every event while it runs, and has posted the meeting's end. A source's events must lie within a meeting's, so the only other answer is to lose them.

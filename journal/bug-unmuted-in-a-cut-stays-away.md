# A sender who was muted and unmuted during a cut stayed away for up to 6 s after it

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Cause.** The mute made other relays [drop the absent source](bug-source-outlives-a-resume.md), and refuse that version of its entry. Its home heard only of the unmute, and wrote no new one until its renewal.

**Fix.** At any ruling on a sender, its home writes the entries that the ruling allows again.

**Cost.** Up to three directory entries for each ruling.

**Test.** `TestASenderWhoWasMutedAndUnmutedInACutIsBackWhenItHeals`.

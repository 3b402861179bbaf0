# A mute that was refused and undone erased a voice that everybody had heard

**Found by** a tester of the operator's tools. A mute with a stale `If-Match` reached the lesser side of a cut, got 503, and lost at the heal. Its speaker was on the other side, and was never muted. The voice was erased from the request to the heal.

**Cause.** A recorder on the lesser side noted the mute. The merge raises the winner's version just above the loser's, which looked like an unmute at the heal, or was not noted at all after the stop.

**Fix.** A raised ruling shows which stop has lost. Nothing is erased by that stop, and each holder adds a note that undoes it from its start, also after the recording has stopped.

**Wrong guess.** The first try looked for a standing ruling with a lower version than the stop. There never is one.

**Closed** by the log of decisions. That fix missed a recording whose copies had gone to the bucket. Now such a mute is a hold, which no recorder notes, and the undoing notes are gone.
`TestAMuteThatIsUndoneAtAHealTakesNothingFromARecordingInTheBucket` shows it.

**Test.** `TestAMuteThatIsUndoneAtAHealTakesNothingFromTheRecording`.

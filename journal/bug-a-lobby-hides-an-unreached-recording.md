# The lobby hid a meeting's only recording while that was out of reach

**Found by** a tester of the pages, with both holders down. The lobby had neither a button nor a note.

**Cause.** A relay answers 503 if it can offer none and some are unreached, so that the page asks another. The page took that for any failure, and said nothing. Its style sheet also hid the note unless there was a button.

**Fix.** If no relay gives a list and any of them has said 503, the page says that some recordings cannot be reached.

**Test.** `TestTheOffersAndThePlayerSayWhatIsSo`.

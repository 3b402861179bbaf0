# A resume that was given up ended the live one's camera

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed** when two resumes had one token, and only the second had a camera. The camera was listed nowhere, though its sender went on.

**Cause.** [A resume ends what it does not send](bug-source-outlives-a-resume.md). The two share an incarnation, so the later write won, and that could be the end.

**Fix.** Such an end has the lowest version. It still beats every earlier incarnation, and loses to anything that a home writes in its own.

**Cost.** A source that only a given-up resume had listed, unseen by the live one's relay, is left to expire.

**Test.** `TestAResumeThatWasGivenUpEndsNoSourceOfTheLiveOne`.

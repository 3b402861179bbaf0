# Two regions showed different speakers after a session was continued

A tester of the core killed the speaker's relay, and continued her session with a new Go client on a relay that had nobody of the meeting. That region showed the speaker before her, for good.

**Cause.** A claim is carried only by its source's entry. The new home had never seen that, and wrote one with no claim. Relays that had known it kept it. A client that fails over by itself hides this, since it restates its claim.

**Fix.** A relay whose speaker's entry has lost the claim repeats it in its head count, as it does a vacated one. The source's home takes it up again. Sending it as vacated would also have made all agree, but on an empty stage.

**Cost.** Two fields, which older relays skip, and only while a claim is mislaid.

**Test.** `TestASpeakerWhoResumesWhereNobodyKnewOfTheClaimKeepsTheFloorEverywhere`.

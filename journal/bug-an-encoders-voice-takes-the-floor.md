# An encoder's voice took the floor from a person

**Found by.** A tester of the core, on real relays.

**How it showed.** A WHIP encoder that states audio levels, as every browser does, had the floor 0.7 s into a speaker's first pause.

**Cause.** The rule that an encoder takes only a free floor was the cascade's. The edge claimed the floor for any voice.

**Fix.** An encoder's voice makes no claim, and nobody waits for its turn.

**Cost.** Of two programmes, the louder no longer takes the stage.

**Test.** `TestAnEncoderThatStatesLevelsLeavesPeopleTheFloor`.

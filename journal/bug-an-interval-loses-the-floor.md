# After an interval the stage was blank, if a viewer had come before the speaker

A tester of the core went backstage and live with a silent camera on stage. It never got the floor back.

**Cause.** Clients are moved in the order of their joins. The first held viewer draws the shard's curtain, which empties its directory, and the speaker then read the floor from that.

**Fix.** The move reads behind the curtain. It costs nothing.

**Test.** `TestASpeakerTakesFloorAndDateBackstageWhoeverIsMovedFirst`.

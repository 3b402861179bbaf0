# A line for the stage went to everybody

**Found by** a tester of the clients. Its writer was moved to the audience while she typed. A line that was begun backstage and ended live went the same way.

**Cause.** The move unticked and hid "Send to the stage only", and left the text.

**Fix.** The box stays until its person unticks it. The relay refuses the line, and it comes back. A line that was begun backstage has the box ticked.

**What failed.** Ticking it on going live kept all later lines from the audience too, and missed a page that was reloading. A tester of the fix showed both. The mark now goes with the draft.

**Test.** `TestALineForTheStageIsNotMadePublicUnasked`.

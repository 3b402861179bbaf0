# A line for the stage went to everybody

**Found by** a tester of the clients. Its writer was moved to the audience while she typed. A line that was begun backstage and ended live went the same way.

**Cause.** The move unticked and hid "Send to the stage only", and left the text.

**Fix.** The box stays until its person unticks it. The relay refuses the line, and it comes back. A line that was begun backstage has the box ticked.

**What failed.** Ticking it on going live kept all later lines from the audience too, and missed a page that was reloading. A tester of the fix showed both. The mark now goes with the draft.

Only the chat heeded that mark at first, so a question, a poll or a caption that was begun backstage still went to everybody. The box now belongs to the outbox, which all four share. What is already on its way was marked when it was sent.

**Cost.** A host who drafts a poll backstage for the audience must untick the box.

**Tests.** `TestALineForTheStageIsNotMadePublicUnasked`, `TestWhatIsBegunBackstageIsNotMadePublicUnasked`.

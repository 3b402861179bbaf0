# A reload lost a poll that was being written

**Found by** a tester of the clients. A chat line came back after the same reload.

**Cause.** The poll's form did not use the outbox that chat and questions have.

**Fix.** It does, so a poll that is on its way is also opened once. It costs nothing.

**Test.** `TestTheSidePanelSaysWhatIsSo`.

# A claim to the floor right after `publish` was refused or lost

**Found by.** A tester of the clients, in Chromium.

| Showed | Cause | Fix |
|---|---|---|
| Somebody who had been brought on stage got `bad_request`. | Their first camera needs a new connection, and the claim went to the old one. | Requests wait for the new one. |
| So did anybody who published between a join and its answer. | The claim was sent at the answer, and the camera only when media was up. | The publications are stated at the answer, before any request. |
| The claim was acknowledged, and lost if the relay died before the first picture. | Both clients restated only a floor that a relay had named them for. | They hold a claim from its `ack`, until a relay names another speaker. |

**Tests.** `web/test/floor.test.js`, and `TestAClaimThatWasOnlyAcknowledgedIsRestated`.

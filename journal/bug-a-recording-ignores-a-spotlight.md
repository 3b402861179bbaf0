# A recording showed a name in place of the spotlight

**Found by** the outside check (`muted-beyond`, seed 7403). The audience saw a spotlit camera while somebody with no camera spoke. The recording had that speaker's name for 5 s, and the pictures were never stored.

**Cause.** A relay was told a meeting's pin only while it had a client there. A recorder's relay may have none. It then saw the spotlit source take the floor, but not why.
The unit test gave the capture its pin directly, and other runs passed because one of their recorders had a client.

**Fix.** A recorder follows the pin for as long as it runs (`Store.FollowPin`).

**Not chosen.** To count a recorder as a client. An empty meeting would then stay occupied, and its rulings would never lapse.

**Test.** `TestASpotlightKeepsTheStageOfARecording` had 5 s of the spotlight before, which was while a visitor was on a recorder's relay.

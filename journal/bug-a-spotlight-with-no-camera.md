# While a spotlit person's camera is off, viewers have different stages

**Open.** Found by a tester of the meeting page. Those who were there keep the person's initials, and a latecomer gets another speaker's camera.

**Cause.** Only a picture can have the floor, so `floor` names nobody meanwhile. A page then keeps the last speaker that it saw. Only hosts are told whom the pin is on, and the pin itself holds just a hash of the name.

**What a fix needs.** A mark on the person's seat, which every client gets. That has not been tried. The hosts' list no longer claims that the spotlight is showing.

**Test.** `TestALatecomerHasTheSpotlitPersonWhoseCameraIsOff` is expected to fail.

# While a spotlit person's camera was off, viewers had different stages

**Found by** a tester of the meeting page. Those who were there kept the person's initials, and a latecomer got another speaker's camera.

**Cause.** Only a picture can have the floor, so `floor` named nobody meanwhile. A page then kept the last speaker that it had seen. Only hosts were told whom the pin was on.

**Fix.** Each relay marks the person's seat as `spotlit`, and every page gets the seats. A page takes that person for the speaker.

**Cost.** While that camera is off, pages show initials even if somebody else speaks. A WHEP player, a Go client and a recording still follow the floor, since they can show only pictures.

**Test.** `TestALatecomerHasTheSpotlitPersonWhoseCameraIsOff`.

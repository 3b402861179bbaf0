# The side panel said what was no longer so, and had dead ends

**Found by** testers of the event page and the meeting page.

| It showed as | Cause and fix |
|---|---|
| A spotlight on somebody who had left could not be seen or ended | A pin holds only a hash of its person, so the list had no row. `people` now says that a spotlight stands, and the page offers to end it. The page also ends it with a removal, or a move to the audience. |
| A search showed somebody who had gone | Nothing tells hosts of the audience's leaving. A search in sight is repeated every 5 s. |
| A poll from backstage could never reach the audience | The form says so, and once live a host can post it anew with one press. |
| Hosts, and speakers who were named as captioners, could not write captions | A token has one role. Sign-in adds a claim, and hosts get the desk. |
| Captions stopped when their author changed `en` to `en-US` | Tags were compared whole. The page follows a captioner within one language. |
| Notes of a deleted question and of a lifted rule stayed | They now follow the deletion and the rule. |
| Questions had no height on a small phone | The list has a least height, and the order and settings scroll with it. |

**Not mended.** While a spotlit person's camera is off, [a latecomer's stage has somebody else](bug-a-spotlight-with-no-camera.md).

**Tests.** `TestTheSidePanelSaysWhatIsSo`, `TestASpotlightOutlastsItsCameraAndItsPage`, `TestWhatIsWrittenOutlastsAReloadInAnOutage`.

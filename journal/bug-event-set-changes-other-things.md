# `event set` changed more, or less, than its flags named

**Found by.** A tester of events (the first row), and a tester of the operator's tools.

| Showed | Cause | Fix |
|---|---|---|
| `--speakers` took an open event off the air. | `GET /event` gave the same for an open event and for none. | The header `Trunkline-Set` tells them apart. A field would have broken callers that put back what they read. |
| `--open` put a rehearsal on air. | With no ruling, the phase follows the event. | With somebody on stage the command first rules the present phase, as the page does. |
| A corrected list was not saved. | Lists were compared as text, joined by spaces. | They are compared as lists. |
| A list that was too long left the event saved. | Only the relay checked its size. | The command checks it first. |
| An event that was deleted and set up again was live. | The ruling to go live outlasted its event. | A deletion takes that ruling back. |

**Tests.** `TestAnEventIsSetUpAndRunFromTheCommandLine`, `TestAnEventBeginsBackstageThoughADeletedOneWentLive`.

**Cost.** Deleting an event that went live takes one more write.

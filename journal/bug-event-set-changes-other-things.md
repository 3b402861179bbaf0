# `event set` changed more, or less, than its flags named

**Found by.** A tester of events (the first row), and a tester of the operator's tools.

| Showed | Cause | Fix |
|---|---|---|
| `--speakers` took an open event off the air. | `GET /event` gave the same for an open event and for none. | The header `Trunkline-Set` tells them apart. A field would have broken callers that put back what they read. |
| `--open` put a rehearsal on air. | With no ruling, the phase follows the event. | A sender keeps its backstage mark when the event is opened. |
| A corrected list was not saved. | Lists were compared as text, joined by spaces. | They are compared as lists. |
| A list that was too long left the event saved. | Only the relay checked its size. | The command checks it first. |
| An event that was deleted and set up again was live. | The ruling to go live outlasted its event. | A deletion takes that ruling back. |

**What failed.** The command at first ruled the present phase. A tester of the fixes showed that the ruling outlasted the stage, and put the next rehearsal on air, and that the API had no guard. The tester also found that the last release read a ruling that was taken back as going live, so that ruling now follows the event.

**Tests.** `TestOpeningAnEventPutsNobodyOnAirWhoRehearses`, `TestAnEventIsSetUpAndRunFromTheCommandLine`, `TestAnEventBeginsBackstageThoughADeletedOneWentLive`.

**Cost.** Deleting an event that went live takes one more write.

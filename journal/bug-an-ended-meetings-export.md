# An ended meeting's export was replaced by one line, and could not be edited

**Found by.** A tester of the clients.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A latecomer wrote on the holding slide, and `activity.csv` had only that. | The default is the last generation with an item. | Until the event goes live again, the sheet has both meetings. It has a row for each other generation. | `TestALatecomersLineDoesNotReplaceTheSpreadsheet` |
| Deleting an item that the export listed got 503 each time. | Changes went to the present generation. | The item is looked for in all. If every relay answers and none has it, that is 404. | `TestAnEndedMeetingsItemCanBeDeleted` |

**Not chosen.** All generations in every sheet: today's export would have yesterday's chat. The last ended one alone: the next meeting's early questions would be missing.

**What stays.** A meeting with no backstage begins with its first line. Its sheet then only names the earlier one.

# An ended meeting's rules were taken for the next one's

**Found by** a tester of the promises, in two ways.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| Beyond a cut, a host of the next meeting turned approval on. At the heal its chat was limited too, as the last meeting's had been. | All rules were [carried](bug-posts-go-to-an-ended-meeting.md), or none, by who had made the last change. | Each change is carried by itself, with only the rules that it set. | `TestOnlyTheRulesThatItsOwnHostsSetAreCarriedToAMeeting` |
| After an ending and `set_rules`, the export had the old rules until somebody posted. A program that read them and wrote them back undid its own change. | The export gives the last generation that has items. | It has the present meeting's rules, once that has any record. | `TestAnExportOfTheLastItemsHasTheRulesThatWereSetSince` |

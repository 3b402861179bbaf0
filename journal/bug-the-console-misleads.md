# The console called a hung relay well, and opened the wrong person

**Found by** a tester of the console.

| It showed as | Cause and fix |
|---|---|
| "All is well" for as long as the operator kept clicking | Each click began a round, and an older round's timeout was dropped. Any failure since the last drawn round now counts. The warning sticks to the top of a scrolled page. |
| 8 of 20 clicks opened somebody else | Elements were reused by place. They now have keys, and a list keeps its order while it is aimed at. A first version held the menu for as long as it had the focus, and a tester found ended meetings in it. It now holds only while open. |
| YILMAZ, lukasz and O'Brien found nobody | Lower case is not case folding, and Unicode does not take ł or ø apart. The hosts' page filtered the relays' finds again by its own rule, and now takes them as they come. |
| Somebody in another meeting was "not found" | The other meetings are searched once for each text. |
| The link "east" listed Eastwood and southeast | It was a text search. `region:` and `office:` match a whole name. |
| A viewer whose connection was silent had "0.0% loss" for 15 s | The figures were the last reported. A connection now has `silent_s`, which the person's detail shows in their place. |
| "The upload of s37 is failing", among 50 meetings | A relay names only the id. The status now adds the name and meeting, and the menu marks that meeting. |
| Two figures called "Attendees" differed by a feed | The ranking counts all clients, and now says so. A note says that one who moves can count twice. |
| A double click saved two reports, and names stayed after Sign out | Neither was guarded. |

**Not mended.** The ranking does not mark a silent viewer. Another relay's console asks for the token again, since a link must not carry it.

**Tests.** `TestTheConsoleLeadsToTheMeetingWhoseSenderFails`, `TestTheConsoleOpensWhatWasPointedAtAndKnowsWhenItIsStale`, `TestTheConsoleSaysThatAClientHasGoneSilent`, `TestASearchFindsANameAsPeopleTypeIt`, `TestTheConsoleSavesAReportOnceAndShowsAPhoneThatItsRelayIsDead`.
`TestTheConsoleNamesTheOfficeRelayOfAViewer` adds the office to the API's answer, and runs no office relay.

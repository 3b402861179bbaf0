# The page played an earlier recording, and other faults of its offers

**Found by** testers of the clients and of the player.

| It showed as | Cause and fix |
|---|---|
| "Watch from the start" played the last meeting's recording | It took the newest of the list, which leaves out one that has nothing yet. It now goes by the id. |
| A lobby that was open at the start offered nothing | That empty list passed for final. The list now says that one is starting. |
| In the first seconds the player said "You have caught up" | The newest pieces are held back. It now says that the recording has just begun. |
| The player did not tell of a gap in `interrupted` | It was not sent. |
| After the end, the lobby had the meeting's id for a title | A refusal has no title. The list's is now used. |

**Left as features.** A host's button to delete a recording, a player that keeps its place through a reload or closes on Back, and offers of finished recordings inside the room.

**Tests.** `TestWatchingFromTheStartOpensNoEarlierRecording`, `TestTheOffersAndThePlayerSayWhatIsSo`.

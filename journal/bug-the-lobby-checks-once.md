# The lobby started devices at a host's press, and kept old news

**Found by** testers of the event page, the meeting page and the player.

| It showed as | Cause and fix |
|---|---|
| Let back in started the camera of a tab that had been left alone | The lobby opened afresh, with devices as last wished. A removal now turns that wish off, as a mute does in the room. |
| A lifted ban still held, and a recording that had begun was not told of | It checked once. It now asks every 5 s while it is in sight, and can then only turn a device off. |
| A reload in an outage never came back | It tried once. It now tries until a relay takes or bars it. |
| Removed people were told to paste their link | All refusals shared one layout. A host's now comes first, with no field. |
| After the end, or a reload in an interval, the slide said "Starting soon" | The page forgot that it had seen the event live. And a token from sign-in has the date of the last ending, which it now compares with the start. |

**Cost.** One request every 5 s for each visible lobby. An event with no start time says "Not live just now", before and after.

**Tests.** `TestTheLobbyFollowsTheHostsAndStartsNoDevice`, `TestWhatIsWrittenOutlastsAReloadInAnOutage`, `TestTheSidePanelSaysWhatIsSo`.

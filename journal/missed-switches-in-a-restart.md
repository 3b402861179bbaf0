# The switches that a rolling restart missed

`trunkline load` reported 4 to 9% of switches missed while relays were restarted in turn, and no broken promise. Was it the tool or the relays?

Six relays on loopback, 60 attendees and 6 senders, each relay drained once: 187 misses of 1,740. The first guess was the tool's view of a client that changes relay.
But every miss had had its first frame within 40 ms, and each counted as lowered. Printing the notices found two wrong answers of the relays.

| Notice | Cause | Now |
|---|---|---|
| `source_unreachable` to every viewer, for some tens of milliseconds | A sender's source is lost from its `hand_over` to its first packet on the next relay. | It is told only once the picture has stood for half a second. |
| An empty `floor` to a viewer that moves | A relay that was new to the meeting said "nobody" before the directory had come. | It waits half a second for that. |

That left 42, all of viewers who moved together with the speaker and so had no frame yet. For them the half second counts from their arrival.
Nine relays were then restarted in turn, from the release before to this one, under 45 attendees: no miss, in two runs.

The tool was right to count them, and right to print PASSED: a miss is a figure, and no promise.

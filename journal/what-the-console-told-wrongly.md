# What the console and the report told wrongly

An operator's trial found six wrong answers. Each was a kind, and is mended as one.

| Showed | Cause | Now |
|---|---|---|
| A click opened the neighbour. | Lists kept their order under the pointer, but cards and rows above them grew. | Before each redraw, all that is above the pointed item has its height fixed. Scrolling to make up for it was weighed, and fails at the top of the page. |
| "Nor in any other meeting" stayed, and "Joanna Berg" hid "Anna Berg". | The page asked up to 200 meetings in turn, so it did that only once, and only with no match here. | One question covers every meeting, and is asked at each refresh. Whole words rank first, in the hosts' search too. |
| Somebody whose line was cut looked well, and then was not found. | Silence only ended a stay in hindsight. | Over 3 s of silence while pictures are sent is a freeze. A search lists her until her session ends. Rankings do not, since they could not see that she is back on another relay. Once she had resumed, the whole gap still showed as "reconnecting", which points at a relay. It is now her line's, if it was over 3 s and her last relay ran and answers at once. A silence of 6 s also counted as 4, since a freeze was dated back only to the last note of any kind. |
| A line that lost 50% showed 3 to 7%. | It was the estimator's figure, which leaves out what it blames on congestion. | The operator gets a plain average of all loss. |
| "All is well" stood for 5 s over a hung relay. | Only a failed request changed it. | A timer shows the figures' age, and withdraws a good verdict. |
| A viewer behind a proxy, and one behind a wall, both "never connected". | Each first connection failed alike. | Once any connection of a person has had media, their failed ones count as `connecting`, as does the wait between them, which at first passed for `reconnecting`. The others are ranked first. |

We weighed leaving those without media out of the attendance. An office in which nobody gets through would then vanish from the ranking, so they stay in, and are counted beside it.

A straggler who opened the link half an hour after the end made a report of one person. The default is now the latest occurrence with two people, of whom one is not in the audience. "The largest" was weighed, and would hide today's weekly meeting behind last week's.

# A large meeting beside small ones

**Problem.** A switch's time in transit doubled from 50,000 attendees to 100,000. We had blamed gateways that feed 23 relays.

**What showed.** At 25,000, where a region has nine relays at most, one switch in five took 100 ms longer behind the Atlantic and Pacific trunks. Those fell on multiples of 5 s, when 50 small meetings change speaker there. The keyframes' hops gave two causes.

| Cause | Change | Gain |
|---|---|---|
| All speakers shared one queue on a trunk, so the all-hands' keyframe waited behind fifty others. | A speaker in a meeting of 100 or more has a class of its own, below base layers. | In the simulator, beside 40 meetings, its excess p99 on four seeds fell from 93, 38, 98 and 95 ms to 35, 37, 37 and 37. |
| Messages are in order. One lost packet among the small meetings' entries held the notice up for a round trip, while the keyframe was already there. | After such a meeting's change of speaker, a busy trunk sends all that is unacknowledged once more. | Behind 10 kB and at 2% loss, at most 2% of notices are late, where over 10% were. |

The second was nine tenths of the slowest 1% once the first was mended. In the next run the slowest 1% heard of the speaker after 47 ms, and not 226. It costs at most 32 kB for each change and trunk.

| Not built | Why |
|---|---|
| A second stream of messages for large meetings | An entry must follow its meeting's interest, and older relays know one stream. |
| Fan-out in two steps | A gateway of 27 relays and 25 small meetings took 0.22 cores, against 0.05 for the others, since each meeting goes to some 14 relays. So it would save that gateway a sixth of a core, but any relay's crash would then stop other relays' pictures. No region of 25,000 is large enough to show a gain. |

So the doubling itself is not yet traced at its own size.

# Two who begin to speak together, far apart, both get the floor

**What still happens.** If two people begin to speak together, over 320 ms of round trip apart or on relays whose clocks differ, one is shown only for a moment.

**Open** only beyond a round trip of 320 ms, or beyond 140 ms where the relays' clocks are tens of milliseconds apart.

**Found by.** A tester of the core, on real relays.

**How it showed.** Ada begins, and Bo 60 ms later in another region, a little louder. Ada has the floor for 0.15 s, where 1.5 s are promised, and then Bo. All relays agree in the end.

**Cause.** The louder was to win, so Ada's relay had to hear of Bo, who began later. It claimed first, and Bo's before her claim had come. To wait for that claim takes a round trip.
But a speaker must have the floor within 0.5 s, and speech takes 240 ms to tell from a cough, so the wait ends at 160 ms.

**Fix.** A voice's entry says when its speech began. Of those who began within 0.4 s, the turn is that of the loudest in the region where the first began. Every relay finds the same from the same entries.
Ada then needs no news of Bo, and hers has only to go one way before he claims. Within a region the louder still wins, as when two microphones hear one person.

On two real relays with a round trip of 220 ms, with Bo 20 to 80 ms after Ada, both got the floor in 5 of 7 tries before, and in none after. The winner was told after 0.36 to 0.41 s, and the far region 0.11 s later.

| What failed | Why |
|---|---|
| A wait of 240 ms | It mended round trips of up to 220 ms, but a tester measured 0.50 to 0.57 s for the floor. |
| Comparing voices in pairs, far ones by date and near ones by loudness (on paper) | Three can each leave it to another. |
| Estimating who was first from the delay, with no dates (on paper) | Two relays' estimates differ, so near a tie both claim or both wait. |

**What is left.** If news takes longer one way than a voice may wait, two who begin within the difference cannot know of each other. A clock that is wrong, or an older relay on the way, leaves things as they were.

**Cost.** One more tagged field. In a cluster with a round trip of over 200 ms, speech moves the floor up to 40 ms later.

**Tests.** `TestOfTwoWhoBeginTogetherFarApartOneClaimsTheFloor` failed before. It now runs both relays, where it used to script the far one. `TestOfTwoWhoBeginAtOneInstantHalfAWorldApartOneClaimsTheFloor` is expected to fail.

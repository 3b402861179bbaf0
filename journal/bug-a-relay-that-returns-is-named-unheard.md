# A recording named a relay as unheard, though nothing was lost

**Found by** seed 12005436 of [the seeded test](one-seeded-test.md). With the lengths of its faults varied, its plan failed in 4 of 377 runs. The warning was wrong, and the test right.

**Cause.** At a heal, a recorder got the listing of a voice from a relay that it had not followed before. Its list of relays in reach was a moment older, and lacked that relay. It took this for a relay that had just gone, and noted a break of a second.
The voice was off air, which that recorder learned 0.1 s later. So no other recorder followed that relay, and none could disprove the break.

**Fix.** A relay that is out of reach when it is first followed has not just gone. What it really lacks of a voice still shows at the voice's first packet.
To have recorders vouch for relays whose voices are all off air was not chosen: one that lags on a scene would then hide a real break.

**Tests.** "a listing from a home that is just back" in `TestABreakInAVoiceIsNamedUnlessSomeRecorderHadIt` failed before. The plan is `a-listing-comes-before-its-relay-is-in-reach.json`, and its variants held in 402 runs after.

## After a recorder's pause

Seed 13009699 showed a sibling. A recorder was paused for 14 s, and the speaker's relay died meanwhile. On waking it dated the break of a quiet voice to the last second, as if it had been watching.
A break is now dated from the last look. To date back all that is noticed within a second of waking was not chosen: it could hide a real break.
"a home that went in the recorder's pause" failed before, and `a-recorder-wakes-after-a-home-has-died.json` held in 30 runs after.

In seed 13017626 the test was wrong. The speech that lacked lay between an ending's request and the last sound that was played, and the test looked for evidence only up to the request. It now looks up to that sound.

## A dead relay that a heal shows

Seed 13038818 failed in 13 of 40 runs. A speaker's relay died while a recorder was cut off. At the heal, old routes put that relay in reach for one look, and its going again was noted as a new break. The speaker had moved by then, so no other recorder followed that relay.
The run's other stretch, at the death, was named rightly.

An absence of 3 s or more now ends only with a packet, or with a second in reach. A relay that is alive records for itself by then, so no real break is hidden.
"a dead home that a heal shows for a moment" is the row, and `a-heal-shows-a-dead-home-for-a-moment.json` the plan.

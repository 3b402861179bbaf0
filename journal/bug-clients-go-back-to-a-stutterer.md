# Clients go back to a relay that stutters, or never get away from it

**Found by.** The simulator's sweep, as the first of [three faults of a relay that is stopped now and then](bug-stops-cost-a-link-its-media.md). Pictures stood for up to 5.2 s, some with no notice.

The relay was its region's only one, so every other was far, and a dial took longer than the relay ran between two stops.

| Cause | Fix | Test |
|---|---|---|
| A client that had given the relay up joined it again when it woke, since its `hello` came first. That `hello` counted no relays, but only a client with a home looked at that. | Both clients take such a relay only as a last resort. | `TestARelayThatHasJustStalledIsALastResort`, and one in `web/test/rescue.test.js` |
| After its second stop the relay waited 100 ms for its neighbours to say whether they stutter too, and was stopped again first. | It does not wait after a stop that has outlasted its links. | `TestARelayThatWakesFromASecondLongStopSaysSoInThatTurn` |
| The Go client began its search anew whenever its home fell silent or woke, even when it had been told to move. | That search goes on. | `TestAStutteringHomeDoesNotCutAFarDialShort` |

With stops of up to 1.2 s and runs of 15 ms, 23 of 40 seeds failed before and 3 after.

**Cost.** When all relays have just stalled together, a client with no home tries each once before it joins one. After two such stalls, each relay may say `move` and then `stay`.

# Lost links lose more links

**Found by.** The review of the release at cb3363e.

**How it showed.** In a model of 64 relays that use half of one core, a single stop of 500 ms ended all links. They never came back.

**Cause.** Each link that came up changed two statuses. Every relay passed each version on to all that its origin did not hear yet, and a new link was sent every status. That work made the links time out again.

**Fix.** A status goes to a neighbour from its origin, if they have a link. If not, two of the relays that hear both pass it on, by the order of their names.
Only if there is no such relay do all pass it on, once it has stood for 100 ms. An origin always gets its own status back, so that it can outbid one from before a restart.

Stale statuses cannot stop this for good: a relay that does hear both has fresh ones of both. We chose it over a pause in forwarding after lost links, which has a threshold and delays news just when there is some.

**Test.** `TestARegionGetsItsLinksBackAfterOneStop`. All 2,016 links are back within 1.5 s of the stop's end.

**Cost.** Between relays that are three links apart inside a region, a status takes up to 200 ms more for each further link. It has been shown in the model, and not on real processes.

# `publish` reported a success that no relay had confirmed

**Found by.** The review of where the two clients differ.

**Seen.** With no relay, `publish` resolved just as when one had taken the track. If the next relay then refused that track, it stayed `published`, and no later change of tracks was taken.

**Fix.** It resolves with `{confirmed}`. A track that the next relay refuses is dropped, like one that the present relay refuses.
It still does not wait: applications await it before the join and offline, and [waiting hung them](bug-requests-lost-in-a-failover.md).

**Two differences that stay.** The browser begins another session on `ended`, and takes a first join that is not saved. The Go client ends on the first, and tries another relay on the second.
Neither is a wrong answer. The protocol says to join again after `ended`, and that media goes on after `no_quorum`. The Go client hands out its resume token, and `Join` promises a saved session.
The browser does neither, and states its view, tracks and hand in each join. So it loses nothing with a session but its sources' ids, and refusing would only shut people out.

**Tests.** In `web/test/session.test.js`: "a change of tracks says whether a relay has confirmed it", "a track that the next relay refuses is dropped", and "a client whose session … begins another".

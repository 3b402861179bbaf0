# Going live or backstage listed a source whose sender had left

**Found by.** The recorder's scenario `show-cuts`, as a breach of `ended_stays`.

**How it showed.** A speaker left beyond a cut. A host went backstage, so every source was `gone` for the audience, and then live again while the cut lasted. The speaker's source was listed again with the rest, and had no media.
With no cut, one that had left in the last 0.1 s came back for about as long.

**Cause.** The relay had not heard of the leave. Its `gone` was for the change of room, which a client cannot tell from an end.
There were two ways in: the audience's curtain, and a speaker's own move between the rooms. The second also forgot which ends the client had named when it joined.

**Fix.** Both go by the rule for a resume: a source that a client has seen go is listed again only once its home has vouched for it since.

- The curtain notes, for each client, when it dropped each source. What the audience has never seen is still listed at once, so the first going live is no slower.
- A speaker who changes rooms may have seen any source end, and the other room's entry may be stale. So all of them wait for their homes. Keeping each client's ends would spare a few speakers one round trip.

**Cost.** Those sources are listed a round trip to their home later. Their media does not wait.

**Tests.** `internal/edge/backstage_ended_test.go`. Two of its three failed before; the third holds the first going live to no wait.

# `status` was content while a relay still trusted a retired key or issuer

**Found by.** The review of the release at cb3363e.

**Cause:** it compared only the epoch, relays and trunks.

**Fix:** each relay also gives a digest of all else that a reload applies: keys, which one signs, issuers, ICE servers, transit and the trunks' settings.
The digest that links exchange is unchanged, and a relay that gives none is not compared, so a rolling upgrade still ends in exit code 0.

**Test:** `TestStatusTellsOfARelayThatStillTrustsWhatTheFileDoesNot`.

**Cost:** `status` exits 1 in the middle of a change to these. A script that restarts relays one at a time to change `key_env` must wait on `/readyz` instead.

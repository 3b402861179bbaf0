# A token issuer's last keys stay good while it is down, or lists none

**Open.**

**Found by** a reader of the journal, where [it was a decision](tokens-of-other-issuers.md).

**How it shows.** A provider takes its only key out of its set, or withdraws a key while the relays cannot reach it. Tokens under that key still let people in.

**Cause.** A relay cannot tell that from an outage, in which some providers answer with an empty set too. Refusing the old keys would fail every join and every failover for as long as the outage lasts, and any time limit leaves that choice at the limit.

**What works.** Publish another key, or take the issuer out of the cluster file and reload.

**Test.** `TestAProviderCanWithdrawItsOnlyKey` is expected to fail.

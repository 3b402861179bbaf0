# A token issuer could not withdraw its only key

**Found by** a reader of the journal, where [it was a decision](tokens-of-other-issuers.md).

**Showed.** A provider took its only key out of its set. Tokens under that key let people in for good.

**Cause.** A set with no usable key was taken for an outage, in which some providers answer so.

**Fix.** Such a set counts once the provider has given it in fetches a minute apart, with no key between. So a key is gone within two minutes, from the relay's disk too, and a provider's restart still costs nothing.

**Test.** `TestAProviderCanWithdrawItsOnlyKey`.

**Cost.** While a provider lists no key by mistake for longer, its users' joins and failovers are refused as `bad_token`.

**What cannot be known.** A provider that a relay cannot reach may have withdrawn a key, or only be down. The relay gets the same in both, and to refuse would end every failover with the provider. An operator can take the issuer out of the cluster file and reload.
`TestAnIssuersLastKeyStaysGoodWhileItIsDown` shows the limit.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of time. Its test is no longer marked, and checks what the manual says.

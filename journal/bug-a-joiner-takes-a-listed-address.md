# A joiner with a listed relay's address was admitted, again and again

A tester of the promises copied a running relay's link address. The joiner was admitted, dropped after 30 s, and admitted anew. Every ruling named it as unreached.

**Cause.** The leader compared addresses only with those of relays that had joined.

**Fix.** It also refuses the address of a listed relay that it reaches. One that has stopped gives its address up, as before.

**Cost.** None.

**Test.** `TestAJoinerCannotTakeAListedRelaysAddress`.

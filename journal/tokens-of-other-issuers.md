# Tokens from an identity provider

Tokens are checked on the loop that also forwards media, so a check may never wait for a provider. Yet a token under a key that is one second old must get in at its first try,
because a client takes `bad_token` as final.

Libraries that fetch a key set when they meet an unknown key do so inside the check. So go-jose only parses keys, one at a time, and golang-jwt checks signatures.
A request whose key is missing is held, as one is that waits for rulings. It is refused as `bad_token` only after a fetch that began later than it came, and as `overloaded` if there is none in time.
A fixed pause after each fetch would have been simpler, and wrong for a key that appears within the pause. Fetches are a second apart at least, whatever strangers send.

The last keys stay in use while the provider is down, and are saved for a restart. Expiring them would turn the provider's outage into ours, and fail every failover meanwhile.
The price is that a key cannot be withdrawn while its provider is unreachable, except by taking the issuer out of the cluster file.

Claims keep their names. Mapping them in the cluster file was set aside, since the browser reads the same token and has no such file.

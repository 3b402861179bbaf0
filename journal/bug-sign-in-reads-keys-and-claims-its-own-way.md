# Sign-in refused keys and claims that `token_issuers` takes

**Found by** a tester of the connectors, with a mock provider.

**How it showed.** A key whose certificate had a negative serial number shut everybody out. So did an `id_claim` that is a number, and the words were "not invited".

**Cause.** Both had been fixed for `token_issuers`. Sign-in had a second reader of key sets, go-oidc's, and a second reader of claims.

**Fix.** It uses `issuers.Keys` and `issuers.Claims`, and the second readers are gone. A missing id has words of its own.

Three faults that a review of the design had suspected were then shown, and fixed:

- Any token with `tid` and `oid` passed for Entra's, so its `preferred_username` counted as a verified address. The issuer must now name that tenant. The first fix then took such a token's `email` at its word, which the outside recorder caught: it may be Entra's, which is any text.
- An empty `groups` in the ID token hid those of the userinfo endpoint.
- The oauth2 library tries the client's secret in a header, and then in the form. A provider may spend the code on the first try. The form is now used at once by a public client, and where the provider does not list the header.

**Tests.** `TestSignInAtOddProviders` and `TestEachProvidersClaimsGiveTheRightRole`.

**Cost.** Sign-in no longer takes an RSA key of under 2,048 bits.

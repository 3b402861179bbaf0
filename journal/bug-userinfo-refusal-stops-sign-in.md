# Nobody could sign in where the userinfo endpoint refuses

**Found by** a tester of the connectors, with a mock provider whose endpoint answered 401.

**How it showed.** A host whose ID token had a verified, invited address got 503. The page took the spent code to another relay, which said "not accepted".

**Cause.** The endpoint is asked about everybody who has no group, and any error of it ended the sign-in. go-oidc's error does not say which status it had.

**Fix.** The relay makes that request itself. After a lasting refusal it goes by the ID token. After a passing failure it does so only if no address or group could give a higher role: otherwise a host would be in the audience for 12 hours. The person is then told to try again, with a status of 424, which the page takes to no other relay.

**Test.** `TestSignInAtOddProviders`.

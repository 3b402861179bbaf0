# Bringing one provider's user on stage brought another's too

**Found by.** The review of the release at cb3363e.

**Cause.** A participant was a `sub`, which is unique only within its issuer.

**Fix.** With several providers a participant is `ISS#SUB`. A ruling under either name counts, and the later wins. So stored rulings mean what they did,
and adding or removing a provider lets nobody back in. Leaving the first provider's names bare was rejected: reordering the file would change who is who.

**Cost.** With several providers, names change in the API and webhooks, and a relay of the last release does not obey a ruling on a full name.
The cluster's own tokens [got full names later](bug-bare-name-reaches-a-providers-user.md).

**Test.** `TestTwoProvidersUsersWithOneSubAreTwoPeople`.

# A provider's claim `Role` was read as `role`

**Found by.** The review of the release at cb3363e.

**Cause.** `encoding/json` matches names in any case, and RFC 7519 does not.

**Fix.** Every entry token is read with exact names. One that says `Meeting` for `meeting` is now refused.

**Test.** `TestOnlyTheClaimCalledRoleGivesARole`.

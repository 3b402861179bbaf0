# Somebody who was taken off the access list could still join

**Found by.** A review of the manual's caveats.

**Showed.** A sign-in's token opened the meeting for 12 hours, in its role, whatever became of the list.

**Cause.** The list was read only at the sign-in.

**Fix.** The token names the rule that gave it, in `meeting_grounds`. A relay whose list is newer than the token's, and lacks that rule, refuses it as `bad_token`. A new sign-in then gives the right answer.

| Not chosen | Why |
|---|---|
| Void all tokens at each change | Adding a speaker would send the whole lobby to sign in again. |
| Put the person's groups in the token | There can be 200. |
| Close sessions that have begun | `event set --speakers` replaces that list, so a slip would take the stage off the air. A removal closes them. |

**What failed.** At first any token was spared within a session. A tester of the clients signed in again as audience, and became a host by showing the old token there. Sparing only the first token, by its date, failed for two sign-ins in one second, and shut out a session that had renewed. A token is now spared beside a resume token that was lately sealed for its role, as an expired one is.

**Cost.** Somebody whose rule is replaced by another that matches them signs in once more. Relays and tokens of earlier releases go without the check.

**Test.** `TestATokenOfSomebodyWhoIsTakenOffTheListBeginsNoSession`.

**Overturned in part:** [a session now ends too](who-may-see-what.md#the-access-list).

# A gateway with no CPU cut two sound regions off from each other

**Found by.** The outside check of the promises, run on [the fix for deep quotas](bug-no-notice-under-a-deep-quota.md).

**How it showed.** One region of a ring of four got a quarter of its CPU. Its neighbours saw nothing of each other for up to 10 s, though the other way round was free. Resumes got `no_quorum`. One run had 123 violations.

**Cause.** That fix let a relay under a quota keep its trunks. Forwarding then took more than the quota, and packets waited in its socket. Round trips leave that wait out, so the trunks looked sound.

**Fix.** A relay whose turns have found packets older than 300 ms for 400 ms prices its trunks as if they flapped, until 3 s after it stops being short.

**Test.** `TestTreesGoRoundARelayThatKeepsReadingLate`. Four seeds of that check then had one violation in all: a `no_quorum` for a resume in the quota's first second. A later run, on a busier machine, had three late answers and four `no_quorum`s, and no picture stood without a cause.

**Cost.** Trees take the longer way, with a keyframe at each change. Where there is no other way, nothing is gained.

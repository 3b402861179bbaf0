# A resume was refused as `no_quorum` while its whole cell ran

**Found by.** The review of the release at cb3363e.

**Cause.** We blamed the limit of 2.3 s. But the refusal came after 1 s: a resume with no view was refused early once all members had been heard, even if they were only slow to sync.

**Fix.** It is refused early only if some member is cut off, and the rest cannot make a majority. A member says whether its word will count.

The 2.3 s stay. Signalling must answer at 2.35 s anyway, to keep the promise of 3 s.

**Tests.** `TestAResumeIsNotRefusedEarlyWhileAMajorityIsOnlySlow`, and the scenario `no-quorum-while-short-of-cpu-7101191`.

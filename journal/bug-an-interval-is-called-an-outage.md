# After a restart, an earlier interval was called a gap

**Found by** a tester of the operator's tools. An event went backstage for 20 s, and all relays restarted later. The recording listed that interval as `interrupted`, or as `missing` if a disk was lost.

**Cause.** A live copy did not save its account, since its pieces show what it covers. A window with no live source has no piece.

**Fix.** The account is saved when it gains such a window.

**Cost.** Two small synced writes every 2 s while nothing is live.

**Test.** `TestAnIntervalBeforeAPowerCutIsNoGap`.

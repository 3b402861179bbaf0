# Two restarts counted part of a visit twice

**Found by.** A tester of the operator's tools.

**How it showed.** A visit of 29 s had records of 52 s in all. A relay had written its first part as it stopped. Then it restarted again before the client was back, or the client's next relay crashed.

**Cause.** Only the memory of one process knew where the written part ended. Without that, the last record began at the date in the resume token.

**Fix.** An end stays on disk until it is claimed, or for four minutes after a start. A relay that learns of a written part gives the client a token with that part's end as its date.

**What failed.** At first the unclaimed ends were only saved again at a stop. A tester of the fix crashed the relay before its client was back.

**What is left.** A crash before the client has that token, a round trip or so after its resume, still repeats the part. Both records have one `id`.

**Cost.** One more `resume_token` for each client that returns after a restart.

**Tests.** `TestARestartBeforeAClientIsBackRepeatsNoPartOfItsVisit`, `TestWrittenPartsAreOnDiskUntilTheyAreClaimed`, `TestACrashAfterARestartRepeatsNoPartOfAVisit` and `TestAClientSoonHoldsTheDateAtWhichItsRecordGoesOn`.

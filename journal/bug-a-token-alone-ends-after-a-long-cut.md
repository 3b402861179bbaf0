# Clients with no view ended after a cut of over four minutes

**Found by.** A tester of [the fix for moves after a long cut](bug-a-move-after-a-long-cut-ends-a-session.md).

**Showed.** A site of one relay was cut off for 260 s, and then that relay crashed. Its send-only Go clients, and those that had never set a view, were told `ended`. The others went on.

**Cause.** By then the cell's copy cannot be trusted, so the session is saved anew from what its client restates. That takes a view, and these clients stated none.

**Fix.** A Go client that began its session itself, and has never set a view, resumes with an empty one. The browser client always states a view.

**Not taken.** Counting an offer with no receiving section as an empty view. The session may hold a view from an earlier connection, which would then be lost.

**Tests.** `TestAResumeRestatesThatItsOwnSessionHasNoView`.

**Cost.** Such a resume is a few bytes longer. It no longer gets the early refusal of one that restates no view.

**Open.** A client that restates no view within 4.6 s is still told `ended` after such a cut. That is a view-less Go client of an earlier release, or one that has only a stored token and sets no view.
Its relay cannot tell that the session has no view from a client that does not know it, and the cell may have forgotten a later one. `TestAClientThatRestatesNothingKeepsItsSessionAfterALongCut` shows it.

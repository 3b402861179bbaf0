# Above 200 reads of the API a second, sound relays were called unreached

**Found by.** A tester of the operator's tools.

**Showed.** A script that went through a large meeting got 404 for people who were there, and `trunkline status` exited 1 meanwhile.

**Cause.** A relay keeps each answer for 5 s, in case a piece is lost, and ignored questions while it kept 1,024, however small they were.

**Fix.** That bound is on answers that are still being made. Those that are kept are bounded by their size, which allows about 26,000 small ones a second.

**Not taken.** Dropping old answers. A pin would be made twice if its answer was lost, and the pieces of two answers could be mixed.

**Test.** `TestManyQuestionsInARowAreAllAnswered`.

**Cost.** A relay can keep up to about 150 MB of answers under such a load. The old bound was larger for large answers.

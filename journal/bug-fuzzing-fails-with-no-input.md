# A fuzz target fails now and then, and saves no input

**Found by.** The review of the release at cb3363e.

**How it showed.** `FuzzText` failed once, and passed again. `FuzzAnswer` had done so twice, with "context deadline exceeded".

**Cause.** It is a race in Go's fuzzer, as of 1.26.8, when `-fuzztime` is a duration. `CoordinateFuzzing` in `internal/fuzz/fuzz.go` wakes when its deadline's context is done, and
hides that error only if the workers' context has it too. That one is cancelled a moment later. 3 of 600 runs of 100 ms failed so, with no input.

A failure of the target itself always saves its input. We also read the four parsers for a value that does not read back, and found none.

**Fix.** `.ci/fuzz` bounds a run by a count, which sets no deadline.
None of 1,500 such runs failed.

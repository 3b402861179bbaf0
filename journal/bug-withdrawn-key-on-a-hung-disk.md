# With a hung disk, a provider's withdrawn key stayed good

**Found by.** The review of the release at cb3363e.

**Cause.** One goroutine fetched keys and saved them. A reload also waited to read them.

**Fix.** Another goroutine does both, and nothing waits for it. A save that fails is tried again after the next fetch.

**Test.** `TestAHungDiskDoesNotKeepAWithdrawnKeyGood`.

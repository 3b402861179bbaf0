# A live recording goes with every disk, though the bucket has its pieces

**Open.** If every relay loses its disk during a recording, and there is no backup from after its start, it is not listed and cannot be exported. Its pieces stay in the bucket. A tester of the operator's tools found this.

**Cause.** The bucket gets its `recording.json` at the stop. Without that or the ledger, nothing says which cluster made the pieces, which tokens may open them, or whether another cluster still records.

**What to build.** A record at the start, under a name that earlier releases do not read. This was not tried. [With a backup the pieces are taken in](bug-a-restored-recording-is-ready-and-short.md).

`TestWhatTheBucketHasOfALiveRecordingOutlivesEveryDisk` shows it.

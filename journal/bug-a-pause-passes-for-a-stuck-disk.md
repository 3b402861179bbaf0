# A paused recorder called its recording incomplete

**Found by** seed 13014923 of [the seeded test](one-seeded-test.md). A lone relay was paused for 4.3 s. Its recording ended as `incomplete`, with 2 s `missing`, where it should be `ready` and `interrupted`.

**Cause.** A recorder tells the ledger of a piece that its disk has long failed to take. It named the window after the last one saved. After a pause that window is old and has no piece, and the note then barred the gap from being closed.

**Fix.** It names only a piece that is waiting. The plan is `a-lone-recorder-is-paused.json`.

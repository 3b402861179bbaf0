# A recorded picture is dated late

**Open, and not traced.** In one run of `faults/recorders.yaml` with `--audience 0.4 --seed 11`, the stage went back by 1.47 s and by 0.64 s, and was as far from its sound.
Those came around a recorder's pause, and a recorder's cut. Nothing was lacking.

**A guess.** A recorder that gets a backlog sets a stream's clock by a frame that is already old, and the index prefers its keyframe.

Three more runs of that seed were clean. By then the index had stopped a late picture from continuing an old GOP, which may or may not be the cure.

`TestARecordingsStageNeverGoesBackWhileItsRecordersFail` runs it, when named.

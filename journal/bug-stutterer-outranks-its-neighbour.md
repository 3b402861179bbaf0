# In a region of two, the relay that stuttered took the trunks back

**Found by.** A run of `short-of-cpu.yaml` on real processes, with seed 4. Tiles returned after 3.0 to 3.2 s.

**Cause.** A long stop ends the link between the two, so the region looks split in equal parts. The far sides favoured the lower name, which was the relay that stuttered, and the sound one gave way.

**Fix.** A relay that is alone and giving its trunks away is no rival. It still gets a trunk that nobody else can take.

**Test.** `TestARelayThatStuttersNeverOutranksItsOnlyNeighbour`. The sound relay gave way twice in 30 seeds before.

**Cost.** None. The far side decides, so the fault stays until that is upgraded.

# The lip sync test failed on two or three cores

**Found by.** The review of the release at cb3363e.

**Seen.** The sound was said to be 80 to 140 ms late, in 5 of 6 runs on two cores of a busy machine, and in 1 of 4 on three.

**Cause.** Mostly the probe. In a traced failure the library's dates had sound and picture together, while the probe had them 60 to 100 ms apart.

- It timed sound when the page's main thread got to it, and not when it played. That thread was up to 70 ms behind, and always in the direction of "late".
- The five pages took 2.1 cores. A fifth of that went on a screen that nobody reads, and on sound for speakers who need not listen.

**Fix.** The probe goes by the stamp that Chromium gives each piece of sound as it plays. The viewer still draws every canvas, but is transparent, and speakers play nothing. That takes 1.7 cores.
The speakers, their turns and delays, the crash and the limit of 80 ms are the same.

**What failed.** An `AudioContext` with no output saves more, but loses samples when it is starved. Its sound was then dated up to 200 ms wrong.

**Still true.** It measures real time, so it needs its cores. Under load a picture's decoding also takes up to 30 ms more than the library allows for, which stays within the limit.

# A speaker with no camera was credited to somebody else

**Found by** a tester of the player. Nora spoke for 6 s with her camera off, in a chapter that had Sam's name.

**Cause.** Chapters followed the floor, which only a picture can have.

**Fix.** A chapter also opens for a voice that has been the loudest for 2 s while the open chapter's speaker was silent, and is dated from the start of that. The recorder reads the loudness that the directory already has. A screen's sound is nobody's speech.
Each recorder writes its own such chapter, and the index already joins neighbours of one name.

**Test.** `TestASpeakerWithNoCameraHasAChapter`.

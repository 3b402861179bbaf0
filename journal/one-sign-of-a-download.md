# One sign of a download

**Problem.** Five detectors looked for a download, and a sixth undid them. They also took thin lines for downloads: a phone often had only base layers for its first 4 s.

**Choice.** One test weighs each loss. It counts for a download if its report has waited for others' packets, and against one if not. A staircase of rising delays is the only other sign.

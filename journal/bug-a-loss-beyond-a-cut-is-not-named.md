# What lost disks beyond a cut had recorded is not named

**Open.** Somebody speaks beyond a cut, and every relay there loses its disk before the heal. The recording is then `ready` with what the other side saw. The author of [what a copy seeks](what-a-copy-seeks.md) listed this.
[One surviving relay is enough to name it](bug-lost-recorders-beyond-a-cut-leave-no-trace.md), unless the bucket has taken the finished recording before the heal: only copies seek.

**Why it cannot be known.** The relays that survive see the same if that region has simply died, with nothing said. A recording must outlast that, and be `ready`.

`TestWhatOnlyLostDisksBeyondACutHadIsNamed` shows it.

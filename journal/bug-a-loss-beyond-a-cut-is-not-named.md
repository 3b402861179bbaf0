# What lost disks beyond a cut had recorded is not named

**Open.** Somebody speaks beyond a cut, and every recorder there loses its disk before the heal. The recording is then `ready` with what the other side saw. The author of [what a copy seeks](what-a-copy-seeks.md) listed this.

**Why it cannot be known.** The relays that survive see the same if that region has simply died, with nothing said. A recording must outlast that, and be `ready`.

`TestWhatOnlyLostDisksBeyondACutHadIsNamed` shows it.

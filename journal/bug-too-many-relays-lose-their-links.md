# Too many relays on a core lose their links

This is open.

**Found by.** A run of `global.yaml` at `--audience 0.05`, with 400 relays on one 32-core machine. Their logs had 15,317 lost links in 220 s.

**How it shows.** Links end and are made again, with no fault. With 80 relays and their crowd on six busy cores, resumes got `no_quorum`, pictures stood with no notice, and the lab called the run void.

**What is known of the cause.** An idle relay in a region of 25 takes [0.023 cores](four-hundred-relays.md), nearly all for heartbeats. It cannot give that work up as it gives up layers.
Where that fills the cores, a relay can wait for one for longer than its links last, and each new link costs a handshake. In the lab the shaper waits too: it forwarded up to 21 s late.

No fix was tried. Slower heartbeats on a crowded machine would cut that work, and would find a hung relay later. Spread such a run [over several hosts](../docs/hosts.md).

**Test.** `TestManyRelaysOnOneCoreKeepTheirLinks` starts 50 relays on one core, with no client. The first links are lost within about 3 s.

# After a power cut, pictures are late if relays boot one by one

**Open.** In `outages/power-cut-staggered.yaml`, pictures are back up to 5.1 s after the first relay starts. No session is lost.

The promise counts from that first relay, which admits nobody, since its disk alone may lack a ruling. The second of its region starts 1.1 s later, and they then wait 0.7 s for the other regions.
The rest goes to clients, which dial the dead regions in turn, and then join a relay that is far away. The simulator's crowd waits for no rulings, and still takes 4.2 s.

To admit sooner could let a removed person in. Clients that dial every region at once, after a whole round of closed ports, were not tried.

Relays that start together on too few cores [are late too](tickets-that-follow.md#large-outages-on-real-processes).

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-relays-boot-one-by-one.txt).

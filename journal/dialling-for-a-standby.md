# The burst of control after a gateway's death

A trunk's worst second of control grew from 1.5 Mbps with two regions to 3.3 with sixteen, and was put down to link state being sent whole on a new link. We had planned to send digests of it.

Counting by kind in the simulator showed that guess wrong. With 16 regions of 25, adverts were 10 kB on the worst link, and the dead gateway's region sent 916 kB across its trunks in that second,
in 964 hellos and 4,031 control packets. A relay took itself for a standby unless two better ones *had* a link. After a death only one has, so the whole region dialled,
across every trunk of the dead relay, and each new link sent its legend and greetings before it was closed as spare. It grew with the trunks at a gateway times the size of its region.

While the trunk still has a usable link, the two best relays now get a second to fill the place before the others try. With no link left everybody dials at once, as before, since then time matters more.

| Control that the dead gateway's region sends across trunks in that second, kB | Before | After |
|---|---|---|
| 2 regions of 24 | 230 | 41 |
| 16 regions of 6 | 369 | 213 |
| 16 regions of 25 | 916 | 223 |

Pictures came back as soon as before, and 400 seeds and 287 partitions had the same outcomes. A cold start still has everybody dial, and is now the worst second of large regions:
2.0 Mbps on a trunk with 2 regions, and 5.3 with 16. Letting the best two go first there too gave 0.7 with 2 regions. But it changes which relays are gateways.
That uncovered a gap of 200 to 260 ms for a viewer who is not on the next gateway, which has been mended. Two regression seeds, a squeeze's recovery and
a mutant of the simulator also fail with the other gateways. They were not traced, so the change is left out.

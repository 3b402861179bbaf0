# A detour overflows an idle trunk in one burst

**Found by.** [A valid run of 25,000](runs-on-many-hosts.md#what-was-traced). Trees went round a gateway that read its links late. A trunk of 400 Mbps, whose busiest second had 105, dropped 299 packets from its queue.
At least 21 were base packets, of 852 in that second, which breaks `base_last`.

**The simulator shows the overflow, but not the broken promise.** In `internal/lab/sim`:

```sh
go test -run TestFigures -scenario testdata/open/a-detour-overflows-an-idle-trunk.yaml -seeds 1-20 -reports DIR
```

In 11 of the 20 reports, the detour's first trunks have `overflowed` from 25 to 2,232, at peaks of about 100 Mbps. We tried 194 runs in all, with stutters, pauses, crashes and quotas, sound, jitter on the LAN, and up to 70 meetings.
None broke `base_last`. In the 52 where we counted, no base packet overflowed, though up to 6,457 others did.

**Guesses.** The streams all catch up at once, on a link that has not yet found its trunk's limit. We do not know why base packets met the full queue only on real hosts.

**Open.** `TestADetourFitsATrunkWithAmpleRoom` is expected to fail, by the overflow alone.

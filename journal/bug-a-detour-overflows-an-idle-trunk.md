# A detour overflows an idle trunk in one burst

**Found by.** [A valid run of 25,000](runs-on-many-hosts.md#what-was-traced). Trees went round a gateway that read its links late. A trunk of 400 Mbps, whose busiest second had 105, dropped 299 packets from its queue.
At least 21 were base packets, of 852 in that second, which breaks `base_last`.

**The simulator showed the overflow, but not the broken promise.** In `internal/lab/sim`:

```sh
go test -run TestFigures -scenario testdata/detour-in-one-burst.yaml -seeds 1-20 -reports DIR
```

In 11 of the 20 reports, the detour's first trunks had `overflowed` from 25 to 2,232, at peaks of about 100 Mbps. We tried 194 runs in all, with stutters, pauses, crashes and quotas, sound, jitter on the LAN, and up to 70 meetings.
None broke `base_last`. In the 52 where we counted, no base packet overflowed, though up to 6,457 others did.

**Cause.** A trunk with no known limit was [paced at the rate that it had proved](policers.md#a-full-trunk), but only once an allocation had seen 8 Mbps on it. New streams start on a roomy trunk before any allocation.
A trace of four seeds showed idle links that had proved about 355 Mbps sending at up to 1,380, with no pace.

**Fix.** Every trunk that has proved a rate is paced, at 10 Mbps at least. None of the 20 seeds overflows, and the mean frozen time went from 0.92 s to 0.89. `TestADetourFitsATrunkWithAmpleRoom` runs twelve.

**A wrong guess.** That the link had not measured its trunk. It had, and did not use the result.

**Not known.** Why base packets met the full queue only on real hosts. Within one turn they leave first, so there the burst probably took several turns.

# One rule for every store

Readiness knew sessions and rulings. Leaves knew five stores, and the status knew none. A failing disk was only logged. So the status could say that all was well while the next restart would lose data.
A review of the design named this as the cause of several bugs.

Each store now gives one state: whether it is behind, what it holds too few copies of, and why its disk fails. Package `store/custody` turns those into readiness, the status and what a leave awaits.

| Option | Verdict |
|---|---|
| Unready whenever a store is behind | No. A relay that becomes a replica because another died would leave the load balancer just then. |
| Unready while its disk fails | No. Its cell saves its sessions, and its clients are served. |
| Unready until each store has caught up once; later only the status fails | **Chosen.** |

A stream has caught up when it has synced what each peer had on first listing its streams. Comparing with what peers have now would never end in a busy meeting.
Visits that trickle in from other regions do not count while a neighbour has a whole copy, or a restart would wait for minutes.

**Cost.** A relay is ready up to about a second later, since its streams look for peers once a second. An idle store would not see its disk fail, so a request for the status or the metrics syncs one small file, at most every 2 s.

**Shown by** `TestANewDiskHasCaughtUpOnlyOnceItHasSyncedAll`, `TestOnlyAStoreThatHasNeverCaughtUpHoldsReadiness` and `TestOneFullDiskCostsNoPostAndFailsTheStatus`.

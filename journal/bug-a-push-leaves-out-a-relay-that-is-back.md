# A push leaves out a relay that is back

**Fixed.** A relay [leaves](joining-and-leaving.md) and is taken back, or joins. It catches up on rulings, and serves a meeting.
Another relay has not yet heard of it, and issues a mute. The acknowledgement had no `unreached`, though the new relay lacked the mute.

**Cause.** `Issue` pushed to the relays of its own layout, and could name only those. A new relay waits until its own roster has it, and not until the others' do.

**Harm.** With the issuer's roster 2 s late, the mute arrived 0.97 s after its acknowledgement. Meanwhile the new relay took a write on condition of the version before the mute.
[The outside check](eleventh-check.md) saw one such `If-Match` on real processes.

| Option | Verdict |
|---|---|
| Push to the file's relays that have left, too | To name them, each ruling would wait 0.7 s for relays that are gone. It does nothing for one that joins. |
| The new relay serves only once every relay has its roster | One relay out of reach would keep it from serving. With a limit on that wait, a relay that lacks the roster looks dead, since it takes no link. |
| A receipt names the relays that the issuer may lack | Each relay would have to keep the history of its rosters. |
| A receipt has its sender's roster index. An issuer that is behind waits for that roster, and widens the push. | **Chosen.** |

**Fix** (`ledger/newcomers.go`). The wait ends with the usual 2.3 s. If the roster has not come by then, `unreached` has `(new relays)`: the ruling is saved, so `no_quorum` would be untrue.

Our first design gave only a sender's own index. That misses a new relay that has caught up from replicas which are behind too. So a replica also remembers the index of a stranger that has pulled from it, for 10 s.
It does not remember it for good, since `trunkline recover` can abandon a log whose index is higher.

An earlier release's receipts have no index, so the gap stays while an upgrade lasts. The tests are in `ledger/return_test.go`.

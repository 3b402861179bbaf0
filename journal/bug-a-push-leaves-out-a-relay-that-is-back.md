# A push leaves out a relay that is back

**Open.** A relay of the file [leaves](joining-and-leaving.md), starts again, and is taken back. It catches up on rulings, and serves a meeting.
Another relay has not yet heard that it is back, and issues a mute. The acknowledgement has no `unreached`, though the returned relay lacks the mute.

**Cause.** `Issue` in `ledger/push.go` pushes to the relays of its own layout, and can name only those. The returned relay waits until its own roster has it, and not until the others' do.
From the code, a relay that joins for the first time has the same gap. No test shows that.

**Harm.** The mute is saved, and the returned relay finds it when it compares books with a keeper, which it does every second.
In `TestAMuteReachesARelayWhoseReturnItsIssuerHasMissed`, four relays run on virtual time and the issuer's roster is 2 s late. The mute arrives 0.97 s after its acknowledgement.
With the roster on time, it arrives before.

Meanwhile the returned relay takes a write on condition of the version before the mute: `TestARelayWhoseReturnWasMissedRefusesAnOutdatedVersion`.
[The outside check](eleventh-check.md) saw one such `If-Match` on real processes, which was not traced.

None of these is built:

| Option | Drawback |
|---|---|
| Push to the file's relays that have left, too | To name them, each ruling would wait 0.7 s for relays that are gone. Without the wait, one lost datagram brings the fault back. |
| The returned relay serves only once every relay has its roster | One relay out of reach would keep it from serving. |
| A receipt carries its sender's roster index. An issuer that is behind takes that roster, and widens the push, before it acknowledges. | The likeliest fix. It changes a message that older releases read, and needs an answer for a roster that does not come. |

# A restore while the bucket was down undid later cuts

**Seen.** If a backup had a recording's copies, and the bucket was down after the restore, what had been cut or hidden since the backup was served until the bucket answered.
A restored cluster's activity had the cut captions until the recording was first listed or read, which the sweep does after a minute.

Two more of the kind showed while the test was widened, both with a sound bucket. A recording that had been deleted since the backup played again, and was uploaded again.
And the captions of a cut came back for good if the recording had since been deleted or had expired.

**Cause.** Only the bucket has [those rulings](organisers-and-cuts.md#in-the-bucket), and relays served their own copies while it was down. The activity never asked it. Of a deletion it kept nothing.

## When to wait for the bucket

| Option | Verdict |
|---|---|
| Serve no copy without it | Each of its outages would be one of the replay. |
| Wait only on a disk that shows as restored | A snapshot that is rolled back does not show. |
| Wait after each start of a process | A relay that restarts in an outage would serve nothing, though the others have every ruling. |
| One relay reads the whole bucket after a cold start, and tells the others | The ledger cannot list its meetings, so this rests on a listing, [which proves nothing](what-a-bucket-proves.md). One damaged file would hold up all. |
| Relays tell each other which recordings they have read | It gains little. While the bucket answers, it takes the copies within seconds. |
| **Wait only for a recording from before the last cold start** | Chosen. |

A restore stops every relay, whatever the disks show. So each answer between relays with a bucket says for how long some relay has always been running, and a relay takes the longest that it hears.
A younger recording can have lost no ruling. Of an older one, a relay gives nothing until it has itself read `edits.json` and the tombstone, and the ledger has decided anew what it lacked (`service/restores.go`). Meanwhile a read gets 503, and a list says `unreached`.
The span is on the monotonic clock. A date would stay wrong for good after one start with a wrong clock.

Past captions wait in the same way, in the API and for a joiner. Only the recordings that their generation can quote count, so next week's meeting does not wait.
A relay also lists the meeting's folder once, in case the ledger was lost and the activity was not.

## Deletions

`ID.tombstone` is written before a folder is removed. It has the cuts and the hiding, since captions outlast the recording, so an expiry leaves one too if there were any.
It lies beside the folder, where an earlier release neither lists nor removes it. It names its cluster, and no other deletes by it.
If it cannot be written, the folder still goes, the reply is 503, and the relay tries again for an hour.

At first a holder uploaded its copy even if it could not read the tombstone. In one run of 30 the bucket returned between the two, and had the deleted recording until the sweep.
Now only a damaged file or a lack of voters lets an upload go ahead in doubt, and a relay that takes a deletion from a tombstone purges the folder again.

To get a deleted recording back from a backup, remove its tombstone before the restore.

## Cost and limits

- After a cold start beside a dead bucket, earlier recordings and their captions wait, restore or not. So does one that is live across that start. Live captions and the recording itself go on.
- In an upgrade, the span begins with the first upgraded relay. An earlier release's deletions have no tombstone.
- A ruling that never reached the bucket is lost with the disks. Its reply said so.
- If the ledger has no trace of a recording and the bucket is down, its captions are given. To withhold those would stop the export of every meeting that was never recorded.
- A recording passes for young if most clocks are set back to before its start.

## Tests

`TestARestoreWhileTheBucketIsDownServesNoLaterCut` has twelve cases, of which ten fail without the fix. The other two guard against doing too much: restarts one by one in an outage, and another cluster's tombstone.
`TestARecordingIsKeptInABucket` wanted a deletion to leave nothing in the bucket. It now wants exactly the tombstone.

# After a restore, a later list of members still wins

A tester of the operator's tools restored a backup, and then started a relay on a volume from after it. Four relays that had since left were members again, and `status` failed for the three minutes until they were taken out. All relays served meanwhile.

| Option | Verdict |
|---|---|
| A restore founds the log anew, so that its list beats any other | Not built. If only the first relays are restored while the rest are briefly away, that would take out every relay that has the later rulings. |
| Take no list from a relay that has left | Not built. It may be the only sign that the voters' disks are old. |
| The newest list wins, and relays that stay away are taken out as usual | **Kept.** It can cost time, and never a ruling. |

The manual's restore now empties such volumes.

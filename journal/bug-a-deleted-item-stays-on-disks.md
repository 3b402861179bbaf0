# An item that a host deleted stayed on the relays' disks

**Found by.** A review of the manual's caveats.

**Showed.** The item was in no list or export, but a relay's disk had it until the meeting's activity was erased or expired.

**Cause.** Copies of a stream merge by union, so only its start could be trimmed.

**Fix.** Each minute, every relay overwrites the text, options and name of deleted items with zeros in its own copies, and rewrites its log (`activity/scrub.go`). No length changes, so a record that is fetched partly from a blanked copy still parses. No text has a zero, so one that has counts as deleted.
A deletion covers every generation of the name, since items are carried. A relay that once served a meeting follows it again when it is written to, or it would never hear of a late deletion.

| Not chosen | Why |
|---|---|
| Write the live records again, and trim the old | Each deletion would send the whole meeting over every trunk. |
| A key for each item | The key needs the same deletion. |

**Cost.** A rewrite of the log, during which acknowledgements wait: at most one a minute, and fewer above 16 MB. The author's id stays, since order and slow mode need it. A relay of an earlier release keeps the words, and if it fetches a blanked post before its deletion, shows an empty item meanwhile.

**Tests.** `activity/scrub_test.go`, `board/blank_test.go`.

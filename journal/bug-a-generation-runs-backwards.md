# Last quarter's ending lapsed, and took this quarter's questions

**Found by.** A tester of the operator's tools.

**Showed.** 90 days after a name's last ending, its generation fell back to 1 at midnight. The present meeting's items and rules vanished, and its export had the wrong half.

**Cause.** The generation is the ending's version, and an ending lapsed like a removal.

**Fix.** A relay that is asked about a name notes that, if its ending or the last note is over 30 days old. The ending lapses only with that note (`ledger/outlast.go`).

| Not chosen | Why |
|---|---|
| Endings never lapse | An application that gives each meeting a new name would fill the replicas' memory. |
| Renew the ending itself | Its version is the generation. |

**Cost.** One ruling a month for each ended name in use. A relay of an earlier release still forgets the ending.

**Test.** `TestAnEndingLastsWhileItsNameIsInUse`.

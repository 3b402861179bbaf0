# A rollback gives a second upvote

**Open for questions, and for a poll that a host has opened again.** Release 0e3df26c names a voter by a plain hash, and this one [by a keyed hash](bug-a-disk-shows-a-vote.md). After a rollback, whoever votes again is counted twice. `TestAQuestionWithKeyedVotersTakesNoUpvoteInTheLastRelease` shows it.

**Fixed for other polls.** A keyed poll's record has a closing that only that release heeds. Its own board read such a poll as closed, with its totals. The poll is open again after the next upgrade.

**Not chosen.** The same for a question: any state would replace `pending` there, and show the audience what no host has approved. A closing with the highest version, which would outlast a host's opening: that release would then write a higher one for the API, and no client could close the poll again. Keying votes only in the release after this, which leaves disks showing votes until then.

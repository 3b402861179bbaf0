# Holds, and the three replies

**Problem.** Once a decision needs most voters, a host on the lesser side of a partition cannot mute anybody, and after the leader's loss nobody can for some seconds.
A heckler is heard meanwhile. Before, the ruling was simply put in force, and 17 listed bugs came from that.

**Design.** A mute, removal or sending back that is refused, or is not committed within 1 s, becomes a lease that the host's relay renews each second on every relay in reach (`internal/hold`).
It stands in front of the store. Signalling and the API see the store through it, and recorders see the store alone, so a hold cannot reach a recording's notes.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a hold lives | A ruling with a flag; beside the store | Beside. Everything in the ledger is merged, saved and read by recorders, and each would need an exception. |
| When it ends after the commit | At the relay's word; when the lease lapses; when the register's version rises above the host's; when the relay has the outcome's version | The last. The first lets the person be heard on a relay that has the word and not yet the ruling, which is usual just after a heal. The second blocks a quick unmute for 4.5 s. The third voids a mute when the same host's slower unmute commits first. |
| How it is lifted | A request of its own; the opposite request | The opposite, so that every client that can unmute can lift. That is refused as a decision, with `lifted`. It is not retried: nobody goes on air by a request that was refused. |
| If the host's relay dies | It lapses; another relay adopts it; the client states it again | The client. It has the sequence and the version already, and adoption needs an election among relays that have no majority. A hold made by the API lapses with its relay, and hosts are told. |
| The retry's date | The request's; the retry's | The retry's. A recording is cut from a mute's date, and the person may have been heard beyond the partition all that time. |
| An outcome that is unknown | 503 and `no_quorum` with a flag; a status and a reason of its own | 504 and `unconfirmed`. The manual has always said that a 503 with no `applied` is not in force, and a caller that ignores a new flag would go on believing that. |

A refusal speaks of one try. If an earlier try had no reply or was unconfirmed, both clients and the command line report the whole as unconfirmed.

## Wrong guesses

- Adding a hold to `Standing.Muted` looked enough. But a connection keeps a mute that has lapsed (`Keeping`), so a lifted hold would have stayed for good. A standing now carries its holds apart.
- The clients settled an earlier request by the `no_quorum` of a later, opposite one, since that used to mean "in force". It now means "not done", so the earlier one waits for its own reply.

## What is left

- A lift does not reach a try that is already with the leader. That mute can still commit, and the hosts' list then shows it.
- Somebody who reaches the other side of the partition is not held there, until the retry commits.

## The tiebreaker

With two regions, one has three of five voters. A third site of one relay gets a seat by the existing choice of voters, which then gives 2, 2 and 1.

The first plan gave that site `transit: false`. But with only the trunk between the two regions down, each would then have a path to its own two voters and the third site's.
Both would be in touch, and both would take votes, while at most one could reach the leader. So `tiebreaker: true` does carry transit, as the last resort: its trunks cost a minute, more than any trouble elsewhere, and are capped at 5 Mbps.
Reach stays transitive, and the small relay gets no media while any other way exists.

## Checked on real processes

The recorder ran with 12 viewers and 5 senders on three cores of a crowded machine, once for each scenario. In `holds`, 12 of 12 stops by hosts who were cut off were held at once, and decided after the heal.
No check of decisions, posts or votes broke there, nor in `api-cuts`, `api-minorities`, `rulings-cut`, `show-cuts`, `show-loners`, `two-tabs` and `erasure` (seed 1), nor in `rulings-crash`, `api-disks`, `api-held-up`, `api-wide`, `pair-api`, `muted-beyond` and `upgrade` (seed 2).

| Seed 2 | What broke | Then |
|---|---|---|
| `members-recovered`, `recorders` | The recorder took a recording that was not published for a deleted one. | It now asks as a host. Only `recorders` was run again, and passed. |
| `recorders` | 18 s were lost, and named, when three disks went within 12 s. | The last release passed. So did a later build, with a fix to the closing of gaps. |
| `muted-beyond` | Two sounds had one copy 16 s after the stop, and went with that disk, unnamed. | The last release passed. The later build kept them, but its export had one picture more than a playback, [which was of another copy](bug-an-export-is-compared-with-another-copy.md). |
| `api-wide` | One picture was back 3.5 s after a heal. | Not traced. |

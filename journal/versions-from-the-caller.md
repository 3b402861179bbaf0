# Versions from the caller, not clocks

**The problem.** Four known issues had one cause: relays guessed the order of people's decisions from clocks and from the age of connections.
Each fix added a guess. Dating a request by its TCP handshake made every HTTP reply close its connection, and still failed behind a proxy.
Only the caller knows what it saw and what it sent first, so now it says.

## Options

| Option | Verdict |
|---|---|
| One log with a leader | It orders arrivals, not intentions, so a delayed request still comes last. A region that is cut off could rule nothing. |
| Purely logical versions, counted from 1 | A version is also the date by which a ruling lapses, and what an ending sets aside. Relays of the last release would drop version 1 as 57 years old. |
| An `ETag` that holds the date of the read | Two reads from relays with different clocks order two writes by those clocks again. |
| One `ETag` for the whole meeting | In a busy meeting nearly every change gets 412. Taken as a lower bound, it lets a slow clock's write pass unseen. Hosts do use one number, since they need only go above it. |
| A version vector in each register | Right in every case, but the last release passes on only the date, the answer and 128 bytes. |
| **A dated version, and a stamp beside it** | Chosen. Old relays order by the version alone, and new ones keep the version true to the stamps. |

## The design

A ruling is a register's value, a version and a stamp. The value is the field that held a participant's name, so old relays keep it and pass it on. It holds 128 bytes.

- **A host** is sent the meeting's highest version as soon as it rises, and names it in each request. The write goes above it. A version counts for at most two minutes ahead of the cluster's date, or one request could make a mute last for ever.
- **A caller's sequence number** orders its own writes, when it has had no reply to the first. The clients draw a name and count. An equal number is a repeat, and writes nothing.
- **`If-Match`** refuses a write if anybody else has written since.

A relay that is cut off cannot refuse what it does not know. Its write then gets the highest version. So merging looks at the stamps: the write that should stand is *raised* to one above the other, by every relay that sees both.

**Wrong guesses.**

- The first merge knew only sequence numbers. A stale request with `If-Match` then beat a host's later removal, through a relay that was cut off. A conditional write now ranks as of the version that it named. `TestAConditionalWriteThatACutOffRelayTakesLosesToAllThatItDidNotSee` shows it.
- Ranks with an exception for one caller's writes can go round in a circle: a beats b by number, b beats c by date, and c beats a. So a caller's later write takes over the rank of its earlier one, and ranks only rise.
- Old relays drop stamps, so a bare copy of a raised ruling would look new, and be raised again without end. A bare ruling therefore overrules only a conditional one. `TestMergingEndsWithOneRulingInAnyOrder` merges 2,000 random sets, half of them among such relays.
- A stamp held only its own caller's number, so a stranger's write hid it, and a held-up or repeated request then won. [The simulator](../docs/lab.md#the-simulator) found that in its first 24 seeds. A stamp now also has the numbers of the 16 callers before, which is what fits in a datagram. Three, to fit one record of the log, failed 3 of 200 seeds. `TestAStrangersWriteDoesNotHideThatARequestIsOutOfDate` shows it.
- An ending set a fast clock's rulings aside in a second step, and so also an acknowledged ruling of the next meeting. The ending now carries that version itself.
- The simulator's first check judged ten registers, mostly after an ending, and three mutants passed it. Callers now move on to new registers every 2 s.

**What clocks still decide.** Two writes by different callers, neither of whom knew of the other. A held-up write with a number but no `If-Match` can be one of those: through a relay that is cut off, it can carry its caller's latest decision past a stranger's.
A number is [forgotten](bug-two-changes-on-one-version.md) once 16 other callers have written to the same register. `If-Match` has no such limit.
An ending that a cut-off relay takes is never undone, since it has closed connections.

## What it costs

A caller that names no version is guarded only [on a fresh, direct connection](bug-delayed-request-undoes-a-ruling.md#a-fresh-direct-connection). [The rest cannot be known](bug-delayed-request-undoes-a-ruling.md#what-cannot-be-known).
Connections are kept, and a caller with a slow handshake can rule.
While old relays remain, stamps can be lost on the way, and versions alone decide.

## Generations

A meeting's generation is the version of its last ending, or 1. A counter would not do: two relays that end a meeting apart would count the same, and it would start again when an ending lapses.
A token that claims an older one is void, and one that claims the present one is good, whatever its `iat`. A claim from the future goes by `iat`, or a wrong one would outlive every ending.

A stale generation voids a good token. So the API asks every relay, and `trunkline token` claims one only if all have answered within a second. `--offline` skips that.

## Lapses

**An occupied meeting.** A relay with clients holds the rulings that were in force when its first came. When one is near its end, the relay writes a lease of 15 minutes, so that other relays hold it too.
Renewing the rulings themselves would change their order. Renewing them for a day would hand a daily meeting's mutes down for ever.

**Removals.** The ledger already had a clock that ignored leaps of over 90 days, for a week. It now ignores any of over two days, for 90 days. Two days is more than the date on a disk can be behind.
An age in each ruling was the other option. Relays would then drop a ruling at different times, and compare their whole books each second until all had.
A restart begins those 90 days again, so a removal that is made after a leap or a long outage can last longer by that much. It never ends sooner.

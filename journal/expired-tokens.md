# Expired tokens

**Problem.** A meeting outlasts its tokens, so a failover must accept an expired one. It was accepted at any age beside a resume token,
and only the session's cell could say that the session was over. Media starts before the cell answers, and goes on after `no_quorum`.
So a token a year old got 290 frames while its cell was down, and 173 in a healthy cluster that no longer had those relays.

| Option | Why not, or why |
|---|---|
| No media until the cell confirms | A region's loss takes its cells with it, so everybody there whose token had expired would lose the meeting. |
| A fixed grace after the expiry | It either ends long meetings or leaves the hole open. |
| Clients must `renew` | Existing clients do not, and it needs the issuer to be up. |
| The relay dates the resume token, and keeps sending a new one | Chosen. Any relay can check it alone, and clients already take `resume_token`. |

These were weighed on paper, and only the last was built.

The statement says that this subject, in this role, had this session at that date. It lasts 150 s: the two minutes that a session
has to resume, the 20 s between statements, and some for clocks. Time is the right measure here, since what is proved is a fact about time,
as with the entry token itself.

**A trap.** If each `answer` had today's date, somebody could try an ended session every two minutes, be refused each time, and keep a fresh statement
for the day that the cell is down. So a resume on an expired token inherits the old date, and gets a new one only after the store has
answered with something other than an end.

**What remains.** Somebody who has left can come back within those 150 s if the cell is out of reach. That gives them no more than staying would have.

The statement is also the keepalive. nginx closes a WebSocket after 60 s with nothing from the relay, so no ping was added.

## Connections of one subject

One audience token could fill a relay. The limit is 16 for a meeting and subject on each relay, which leaves room for a person's devices and
for connections that are timing out. A count for the whole cluster would put a question to other relays into every join, or be wrong during a partition.
The refusal is `full`, so a client that meets it during a failover tries the next relay.

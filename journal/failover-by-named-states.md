# Failover by named states

Failover is written twice, in Go and in JavaScript, and only placement had shared transcripts. The Go client's home had five flags for where it stood, and three functions picked a relay.
The browser passed `displaced` and `established` through a file of 470 lines. Nobody could say whether the two agreed.

## What was done

1. `protocol/testdata/failover.json` has 38 transcripts of crashes, silence, dead regions, refusals, drains, going home and office relays. Each whole client replays them on virtual time, with six seeds. All but one were run before anything moved.
2. Both clients got the same nine states (`internal/clientcore/state.go`, `web/src/state.js`), which the transcripts assert, and one `rank` each. The Go client's move left the traces of 190 simulator runs as they were, against a build with only the first fix below.
3. The differences were mended.

| Client | It did | The other |
|---|---|---|
| Go | After a `stay` it still took its home for stranded, and so could stay abroad for good. | Went home |
| Go | It remembered only the last relay whose media was cut, and joined the one before again. | Avoided all for a minute |
| Browser | It left a draining relay for a stranded one. | Stayed while the relay lasted |
| Browser | Beside overloaded relays it waited out a dial to its own silent home, and was not back in 3 s. | Joined one as soon as it was homeless |
| Both | When an office relay ended, and the region had no other relay with room, it went abroad. | |
| Both | With no shares to go by, it dialled the same dead neighbour for a spare, again and again. | |

## What was tried

| Option | Outcome |
|---|---|
| Transcripts of exact dials and times | Not built. A browser dials one address at a time and holds dials back, and has no ICE check to send, so its timers differ for good reasons. The transcripts have states, homes and bounds. |
| One state variable | A home can be doubted while it drains, and must then go back to draining. So a home has its `phase` and what it has `told`, and the state follows from those. |
| One mark for "the nearest region is silent" and "knock at it" | Kept. In five outage scenarios of three seeds each, at 5% of their audience, the median resume moved by -8% to +7%, and the busiest client dialled at most once more. That first form sent a last resort abroad, which a transcript caught. |

**A wrong guess.** The first runners left dead relays out of each hello. Real relays list them, and with that the spare's fault showed in both clients.

**Differences that stay.** A browser whose session has expired begins another, where the Go client ends and leaves that to its program. A browser keeps one route for all relays, and the Go client one for each, since it picks among their addresses itself.

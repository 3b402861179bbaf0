# Who may see what

A trial as a producer met three faults that the manual described correctly, and the page led straight into. A questioner who was brought on stage read the crew's chat. All staff could play a dress rehearsal. Ending a rehearsal voided 12,000 invitations.
Each came from one word that did two jobs: a speaker was both on stage and trusted, a token opened both a meeting and all its recordings, and an ending both closed sessions and voided links.

## Guests

| Option | Verdict |
|---|---|
| Show a promoted person only what is written from then on | They still read the crew's asides about them, hear an interval, and replace the slides. |
| A second register beside the one for the stage | Two writes for one decision, and `If-Match` would guard only one. |
| "Sent back", with a mark | It is safe beside an older relay, but that one's recorder would silently cut the guest out. |
| **"On stage", with a mark in the value** | Chosen. An older relay would take it for a speaker, so it is refused while one is a member. |

A guest's screen is told as muted, so both clients already withhold it, and resume when it is allowed. While the meeting is backstage a guest is told `audience`. That reuses sending back, which turns their devices off, so going live again puts no microphone on air.
A failover nearly undid this: a relay that lacks the write keeps whoever may send backstage, which would have let a guest hear the crew. The guest is now held after that step too.

**Bring on stage** at first made a guest even of an invited speaker who had been moved to the audience, and so took their slides. The hosts' list now marks those. The page's own memory of who was a speaker would not do: it would give the crew's chat back to a questioner who had once been made one by mistake.

## Recordings

Stored recordings stay published, so a new one must be told from them.

| Option | Verdict |
|---|---|
| A mark in the id | It would travel everywhere, but the last release refuses any other form of id. A mark within its 32 random bits would hide some stored ones. |
| Read the event's `publish` when somebody watches | Setting it for the real event would publish the rehearsal, and deleting the event would hide the replay. |
| **A lasting note that the start writes** | Chosen. A host's ruling, under a key of its own, overrides it. |

Our first rule was "open until its meeting has ended". But the advice for a dress rehearsal is not to end it, which would have left it open through the real event. So a stopped recording also closes once the event has been backstage since.
That still left open a rehearsal from which the crew just walk away: for a day, or for good in an open event. No relay knows whether a meeting has people without asking all others, and the employee who opens the link would be one. So it also closes when emptiness has stopped it, and an hour after its stop in any case.

A host publishes by HTTP, with the token that the ending has voided. A join would begin another meeting, and displace the report.
That path at first had none of the API's guards against a request that the network holds up, though the page tries one relay after another. A late copy published what a host had since hidden. The page now names the version that it saw, which needs no clock.

## Rehearsals

| Option | Verdict |
|---|---|
| Only warn | The producer still has no way to put everybody out. |
| A new ruling that closes sessions, and ends nothing | The rehearsal's posts and visits would be the event's, and sessions would need a date of their own. |
| **An ending that names the last one which voided tokens** | Chosen. A token is judged by that one at the door, and its session by the present one. |

Two things were missed at first. An ending sets removals aside, so a spared link would have let a removed person back: theirs are not spared. And the event's own ending overwrites the register, so spared links would have lost the replay: the recording's note keeps it.

An event is over if it has been ended after going live, and has no later start. The relay tells that, and does not refuse the join: a later token has always opened the next meeting, and applications wait in its backstage.

## The access list

A session had been left to outlive its rule, lest a slip take the stage off the air. But then taking somebody off the list did nothing to the one case in which it matters.
It now ends if the list gives its holder less. At first a token had only the rule that let it in, so narrowing `*` to the firm's domain, or a domain to a group, put the whole audience out of a live event.

| Option | Verdict |
|---|---|
| Keep whoever a new rule might match | Beside any group's rule, nobody could be taken off. |
| The page signs in again unasked | All leave the picture at once, and rush the provider. |
| The groups' names in the token | Entra's 200 ids make 10 KB, and proxies take 8 in a header. |
| **The addresses, and 72 bits for each group** | Chosen. The same 200 make 3.5 KB. The last release skips the claim. |

## Sign-in

go-oidc reads `sub` and `aud` as strings, so a number shut everybody out. The ID token is now checked with the JWT library that checks all others.
oauth2 answers any failure by trying the other way to show the secret, and reports only the second, so a 429 became "not accepted". The second way is now tried only after a refusal.

# A fourteenth check: what is on air, and who holds it

The manual had come to promise much that [the recorder](../tools/recorder/README.md) did not check. [Its list](../tools/recorder/promises.md) now runs to P181, with ten new checks and 31 planted faults for them.
One viewer in seven has its media over HTTPS. A deleted recording is no longer excused on an unreached relay.
Each scenario ran on two cores with seed 1, 20 to 40 viewers and 5 to 8 senders. 43 scenarios ran, most of them once.

## What was wrong

| Found by | Fault | Fix |
|---|---|---|
| `air`: 14 of 256 spans | Somebody who came on air was not heard, for as long as the scene stood. Those who had gone off air talked on, and kept the listener's slots. So did the interpreter of a language that it had left. | A voice that the listener is not owed leaves its slot idle. `TestAVoiceThatIsOffAirOrOfAnotherLanguageKeepsNoSlot`. |
| `air-cuts`: 3 of 271 replies | Up to 1.2 s after a cut was confirmed, a relay beyond a partition exported its caption. | The export needs the lease that a recording needs. |
| `recorders`, `recorder-regions` | With that fix, such a relay answered 200 and left every caption out. | It answers 503. |

No run lost a confirmed decision, session, post, vote, event or recorded sound. `upgrade-recorded` took 12 relays from 0e3df26c one at a time during a recording, and held twice.
A throttled or stuttering relay had told its last client to move 0.3 to 1.9 s after the fault began. The feed out stood for at most 1.8 s.

## What still comes late

| Scenarios | Pictures are back after | Bug |
|---|---|---|
| `api-cuts`, `show-cuts`, `hop-cuts` | Up to 3.3 s, in a cut through several regions | [Open](bug-late-after-a-wide-split.md) |
| `sign-in`, `air-disks`, `recorder-regions` | 3.1 to 3.8 s after all relays start again, in the examples that we read | [Open](bug-relays-boot-one-by-one.md) |
| `hop-disks` | The heal, if all restart during a cut | [Open](bug-a-restart-scatters-clients.md) |
| `members-replaced`, on four cores | 3.0 to 3.5 s, when 9 of 18 relays leave at once | Not traced. The recorder stalled, and relays said `overloaded`. |

On two cores that scenario and `upgrade-and-replace` starved their 18 relays, and so did one run of `air-cuts` that shared its cores. Those broke time limits by the hundred. In the last, the translator skipped captions, as it does when it is 10 s behind.

## Where the recorder was wrong

A client that lost its relay went back to the region where it had begun, even if that was cut off. Its pictures then stood until the heal, in four scenarios.
The protocol's list, and its transcript of a crash abroad, lead to a neighbour of the lost relay. The recorder's clients now go there. No check changed for this.

## After the last changes

76 scenarios ran on 10ee9233, one on each two or four of 24 idle cores, and 69 held. 18 more did not fit.

| Scenario | Breach | Outcome |
|---|---|---|
| `air-cuts` | A relay between a speaker and all recorders went silent, and the recording lost 0.58 s of that voice with no word. | [Fixed](bug-a-detour-takes-a-moment-of-a-recorded-voice.md) |
| `air`, `air-cuts`, `air-disks` | Seven captions were never translated. After a heal or a restart they came as older ones, which the translator ignored. | Fixed: the Go client reports them in `News.Passed`. |
| `members-troubled` | A relay with an empty disk that had yet to rejoin answered 404 for a recording. | Fixed: it answers 503. |
| `air-disks` | A picture stood for 7.4 s. Its sender had moved across a cut by its own choice, which the check excused only for viewers. | The check now treats both alike. |
| `drains` | A relay took over 4 s to exit. Three of its region had stopped together, so it was leaving, as the manual says. | The check does not allow for that, and is unchanged. |
| `organisers` | A stuttering relay kept four clients for 4.3 s, and no picture stood for over 1.3 s. | Not traced |
| `hop-disks` | All restarted during a cut. | [Open](bug-a-restart-scatters-clients.md) |

After those fixes, all 125 cases of earlier bugs passed in one run, four with a probe that was adapted. The three `air` scenarios and `members-troubled` ran once more and held. The loss at a detour did not show again, though nothing had changed for it.

## In CI

CI ran only the planted faults. Time limits cannot be judged on its busy machine, and a rule that voids a run after a stall would void nearly all.
So `quick-crashes` and `quick-cut` run with `-untimed`, which counts only what no slowness explains, and they wait for the cluster to work again with no limit of their own.
They take 50 s. With 5 to 14 copies on two cores, none of 77 runs broke anything. With 14, `quick-cut` could not finish until the others had gone, and then held.

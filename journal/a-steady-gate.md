# A steady gate

**Problem.** CI refused two of four landings, each for a test that timed a noisy machine. About 320 of 1,717 Go tests ran on real time.
A relay rightly reacts to a stopped machine: it loses links, sheds layers and refuses joins. Earlier rounds answered by [measuring anew](bug-tests-took-a-busy-relay-for-a-broken-one.md) after a stop, in 19 places. That made tests tolerant, and not deterministic. CI took 26 minutes on 32 cores.

**Decision.** Each test is one of four kinds.

| Kind | How | Examples |
|---|---|---|
| A deadline of the relay or the Go client | `relaytest.Virtual`: whole relays under `testing/synctest`, with the limit that the test had | `signal/server`, `client`, `relay`, `ops/admin`, `issuers`, `e2e/guard` |
| A cost | The same, counting CPU time or scripted work | `…NobodyElse`, `JoinsAreRefusedBeforeTheCPUIsUsedUp` |
| Content, on real sockets, processes or browsers | Waits with patience, and times nothing | TLS, ICE-TCP, IPv6, descriptors, `e2e/changes`, most browser tests |
| A finding that needs real time | `realtime.Judge`, in a test named `…InRealTime` | Lip sync, a browser's cut paths, lost packets in Chromium, the smoke run |

## Virtual time

A relay and a client are handed a `schedule.Host`: listeners, UDP sockets, waiters, cores and CPU accounts. `memnet.Network` is one in memory, and its own tests hold it to what the kernel does.

| Choice | Why, and what else was weighed |
|---|---|
| The seam is below the drivers | `udp.Socket`, `udp.Waiter` and `polledws` take a port, a poller or a socket. So the loop, its ticks, batching, framing and HTTP are the real ones. The simulator replaces all of those. |
| A nil check in `Reader.Read` and `Writer.Flush`, and no interface for each packet | Six packets sent, awaited and read took a median of 13.8 µs, against 13.5 before, in seven runs each that spread from 11 to 17. Neither allocates. |
| Everything takes 50 µs to arrive | With no delay, an exchange can go on for ever in one instant. |
| Disks are real | A bubble's clock waits for a system call, so a write takes no time. Logs keep their real locks and marks. |
| A bubble first sleeps until today | It begins in 2000, before `mono`'s zero. No clock needed a seam. |
| Each network has its own loopback address | `http.DefaultTransport` dials by address, so webhooks, key fetches and tests' own requests needed no change. |
| `client.Join` finds its host in the context | A field of `Config` would put an internal type in the public API. |
| Under the race detector a test gets a process with one thread | [Go 1.26 crashes](bug-the-race-detector-crashes-in-a-bubble.md) if two threads run a bubble's timers. One thread for the whole package would have starved its tests on real sockets. |

On three cores, `signal/server` went from 69 s to 5, and `client` from 101 s to 1.3. All passed at the first try, with no change to the relay's logic.

**What it is not.** Goroutines that wake at one instant still run in any order, and keys and ids are random, so a run does not replay. Only the machine's speed is taken out.
A pause of a process cannot be staged, and `Cluster.Crash` leaves the disk as a clean close does. So `e2e/changes` and `TestManyMeetingsInRealTime` keep real signals.

## Counting work

A relay loses its clients when a turn takes 400 ms, and falls behind when it needs a whole core. The four `…NobodyElse` tests now allow half of each: 200 ms of CPU in any 100 ms of virtual time, and 2.5 s in 5 s.
That counts both relays and every client. They use 4 to 40 ms, and 0.07 to 0.31 s. CPU time does not grow in a stop, but does on a slower core, hence the margin. The old limits on the viewer's picture still hold too.

`TestJoinsAreRefusedBeforeTheCPUIsUsedUp` was skipped in CI, and its 17th viewer would have met the limit on one subject's connections. It now runs, with a scripted cost for each packet, alone on a core and beside seven rivals. `TestJoinsAreRefusedOnARealCore` is the old measurement.

## Planted faults

Each fault was planted in the product, and one test was run. "Before" is that test at a210a47d, on real time; a dash means that it was not run.
The tests of the server, the client and the guard were converted first and planted against afterwards.

| Plant | Test | Now | Before |
|---|---|---|---|
| RTCP's items are not charged | `FeedbackWithinTheLimitStopsNobodyElse` | Fails: 719 ms in a step | Fails |
| A resting screen is judged at every report | `ARestingScreensReportsStopNobodyElse` | Fails: 459 ms | Fails |
| An aggregate's units are not charged | `ManySmallParameterSetsStopNobodyElse` | Fails: 1,261 ms | Fails |
| `mayOffer` refuses nothing | `DeflatedOffersWithinTheLimitsStopNobodyElse` | Fails: 323 ms | Fails |
| `Pool.Load` is zero below 100 clients | `JoinsAreRefusedBeforeTheCPUIsUsedUp` | Fails: 600 frames behind | Skipped |
| No limit on a sender's rate | `ASenderFarOverItsRateIsCutDownAndTold` | Fails | – |
| The keyframe gate is always open | `FeedbackFloodsDrawLittle…` | Fails: 18 in 3 s | – |
| A link moves its replay window before it authenticates | `ChangedAndReplayedPacketsChangeNothing` | Fails: 4 keyframes | – |
| An ending's lead ignores the wait for the pong | `AFarHostsEndingIsAnsweredInTime` | Fails: 3.5001 s | Fails: 3.5005 s |
| A claim is dated at its pong | `AClaimThatWaitsForItsPongUndoesNoLaterOne` | Fails | Fails |
| Only a claim that waited 400 ms keeps its date, and none follows another | `TheSecondOfAClientsClaims…` | Fails | – |
| A slow pong never passes | `AHostWithALongRoundTripStillRules` | Fails | – |
| A slow pong is believed | `APongThatTheNetworkDelays…` | Fails | – |
| No challenge | `ARulingThatTheNetworkDelays…` | Fails | – |
| One more half-open connection | `HalfOpenConnectionsAreBounded` | Fails | – |
| No limit on a socket's backlog | `StalledReaderIsCutOffAlone` | Fails | – |
| A client ranks its own region last | `Failover` | Fails | – |
| `EndEarlier` is not wired | `ACameraThatAResumeLeavesOut…` | Fails: listed for 20 s | – |
| A drain waits for an ending's reply | `ADrainEndsInTime…` | Fails: 4.5 s | – |
| A counter that all cascades share | The simulator's seeds 1 to 8, with `-race` | Fails: a data race | – |

These plants passed, since another guard covers each.

| Plant | Test | Before |
|---|---|---|
| `maxLoad` is lifted. An overloaded relay still refuses at its hello. | `JoinsAreRefused…` | Skipped |
| `KeyframeInterval` is a third. The gate has a second of its own. | `FeedbackFloodsDrawLittle…` | Passes |
| Repairs have no ration | The same | Passes |
| A link, or SRTP, takes replays. Later stages drop the copies. | `ChangedAndReplayed…` | Passes |

The other converted tests, over 100, have the same bodies as before and got no plant of their own. Nor did the tests on real time, whose limits are unchanged.

## Real time

`Judge` starts a probe: a process that only sleeps, with a thread on each core. If one wakes 200 ms late, the run is void whether it passed or failed, and is made anew for up to 15 minutes.
Lip sync, with its limit of 80 ms, is also void if the host has kept over a fifth of the CPU time that was wanted, by the kernel's count. We added that after a run with 40% stolen had pictures 100 to 350 ms late. The fifth is a guess, and not measured.
Before, only a failure was measured anew, and the watcher shared the test's process.
Only the finding that a stop rightly changes can be void. All else fails at once, since [a bug that shows only after a stop](bug-a-pause-makes-a-stranded-relay-forget.md) must not be hidden.

The smoke run is also void when the lab's own shaper lags, as before. On a host that took cores away for 40 to 70 ms at a time, six runs of six were void for that. Such a host still fails CI after 15 minutes.

These tests, and `known.TimedBug`'s two, run only when `-run` names them. The third timed bug is certain on virtual time, and is now a `known.Bug`.

## CI's time

Without the race detector, the simulated packages take 145 s on six cores, 78 of them in `cascade`. The simulator's wide seeds take 273 s. The detector makes them about ten times slower.
It can find only what two runs share there, since `e2e/structure` forbids goroutines in logic. So the pure state machines run without it, and eight of the simulator's seeds, side by side, plain and with webhooks, stand for them. Packages with a driver keep it.
Browser tests that assert content run without it too: their relays are the built binary, so it saw only the rig.

Builds, linters and simulations now run side by side. Browser tests run in parallel, with eight cores each. Steps with real relays run at a higher priority than whatever else the machine has.

**Tried under load.** On two cores, beside two busy loops, with the test's processes stopped for 0.6 s every 0.3 to 2 s: `signal/server`, `client`, `e2e/guard`, `ops/admin`, `issuers`, `relay`, `shard` and `sys` passed, through 68 stops. So did `interop`, and all of `cmd/trunkline` but the operator's test, which allows no failover and is now judged by the probe.
Two tests of `e2e/changes` failed there. The stops' own `SIGCONT` wakes a relay that a test has paused, and a relay that keeps being stopped is never ready. They are unchanged.

Repeated runs of `relay` beside other load found two more faults. A test took its baseline of descriptors during a log's first write. And a restart once found its HTTP port in use: by the code, `Close` could return while the server's goroutine was still closing the listener. It now waits.

**A wrong guess.** That Go reuses a test's result under another `-timeout`. It does not, so all steps share one.

## The first whole runs

- The first found a module with a stale checksum, a simulator test that expected rulings of a mode that has none, and an open bug whose seed had moved.
- A JavaScript test raced a hello of 200 ms against a wait of 300, on real timers. It now runs on virtual time.
- The second failed in one browser test, whose helper set a sender's parameters while the library did. The helper now tries again.
- The first two steps took 9 minutes, and the real relays and browsers about 17. So it is no shorter than before.

## A sample that was cut short

`TestPacketsThatArePaddedToFullSizePlayInRealTime` stops a relay until Chromium has played 100 padded packets of sound, and then wants none lost. It gave up after 15 stops, and a stop yields about eight, by chance.
So it failed in 1 of 10 runs of 93fcb809, 3 of 20 of this release, and one whole gate, each time with 69 to 95 packets. Nothing promises how many are padded. It now goes on for up to 60 stops while that sample is short.
Our first change gave every count 60, and a second reader showed that nearly silent sound could then pass. As it stands, 15 runs of 15 passed, in 8 to 18 stops.

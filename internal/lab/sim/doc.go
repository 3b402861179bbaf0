// Package sim runs a lab scenario on virtual time, in one goroutine. The relays are the real
// cascade, edge, signalling and session state machines, and the clients and the checks are the lab's own. Only
// the drivers are models: sockets, disks and the DTLS handshake. A scenario
// always gives the same run.
//
// CPU is free, except under a throttle. That model shows whether shedding is safe, but it is kinder than real processes.
//
// # Checks beyond the lab's
//
//   - enters_once: no packet is sent to a region or a relay twice, even in a fault, unless the first copy met a dead process.
//   - one_link: two links carry one trunk's media only while one drains, or the network keeps them apart.
//   - nothing_left: after everybody has left, every relay forgets them. Sessions get 2 minutes more while a region has no majority.
//   - rulings_hold: all relays end with the same rulings and pin. None was refused, or is known to precede an acknowledged one.
//   - reported: with a webhook, every meeting and source gets its two events, once, in order and with its own dates.
//
// # Running it
//
// A plain "go test" runs the first 16 to 64 seeds of each mode, the scenarios of past faults (testdata/regressions) and of
// open bugs, and the mutants. A mutant is the product with one protection cut out, and must fail a scenario that the product passes.
//
//	-wide                       four times the seeds, as in CI
//	-run 'TestSeeds$' -seeds A-B
//	    -story                  prints one seed's scenario, faults, logs and signalling
//	    -sound, -thin           adds sound, or thin links
//	    -harsh                  adds policers, stutters and throttles
//	    -relays 400             adds size
//	-run TestSplits             one partition through many regions; this and the next seven take -seeds too
//	-run TestLag                trunks that fall seconds behind
//	-run TestStallsCost         stops of 1 ms to 40 s inside a relay's turn, under the promises that have no deadline
//	-run TestNoTimeout          the same with absurdly short timeouts
//	-run TestTooLittleCPU       every relay on 2 to 20% of its CPU, and a crash, under those promises too
//	-run TestFullSockets        clients whose sockets overflow, so that the audit misses packets too
//	-run TestRulings            hosts and API callers rule under clocks up to 25 s off, and a fifth of their requests are held up
//	-run TestWebhooks           short meetings, and a webhook whose receiver fails now and then
//	-run TestScenario -scenario FILE
//	    -packed                 relays act as if they were busy, as those of even seeds do
//	-run TestFigures -scenario FILE -seeds 1-5 -audience 0.02 -reports DIR
//
// A scenario file named rulings-* or webhooks-* runs in that mode.
//
// # Open bugs
//
// Each has a table in testdata/open, named after its page in the journal. A row names a seed or a file, the promise that it
// breaks, and optionally words of the breach:
//
//	harsh/47 base_last base packets overflowed
//
// TestOpenBugs expects each row to fail. A listed seed must keep its other promises, and a listed file may give no wrong answer.
// Any change reshuffles which seeds show a bug, so a file is also tried on 40 other seeds. This prints the rows to add and to remove:
//
//	go test ./internal/lab/sim -wide -run 'Seeds$|Splits|Lag|StallsCost|OpenBugs' | grep ' row:'
package sim

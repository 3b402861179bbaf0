// Command peers puts one load on Trunkline, LiveKit and mediasoup in turn, through the same stock pion
// clients, and prints what each server cost. Everything stays on loopback. docs/figures.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"
)

// options are the command's flags.
type options struct {
	trunkline, livekit, livekitRTC, mediasoup string

	attendees, senders int
	rounds, switches   int
	threads, workers   int
	window, keyDelay   time.Duration
	aesCM              bool
	loss               float64
}

func parseOptions() (o options, err error) {
	flag.StringVar(&o.trunkline, "trunkline", "", "the `path` of a trunkline binary")
	flag.StringVar(&o.livekit, "livekit", "", "the `path` of a livekit-server binary")
	flag.StringVar(&o.livekitRTC, "livekit-rtc", "", "a YAML `mapping` that is laid over LiveKit's rtc settings")
	flag.StringVar(&o.mediasoup, "mediasoup", "", "the `folder` of the mediasoup package; MEDIASOUP_WORKER_BIN may name another worker than its own")
	flag.IntVar(&o.attendees, "attendees", 100, "each watches one sender at high, and the others at low")
	flag.IntVar(&o.senders, "senders", 9, "each sends three layers")
	flag.IntVar(&o.rounds, "rounds", 3, "runs of each server")
	flag.IntVar(&o.switches, "switches", 4, "changes of speaker after each window")
	flag.IntVar(&o.threads, "threads", 2, "each server's GOMAXPROCS")
	flag.IntVar(&o.workers, "workers", 1, "mediasoup's workers, of which each has one thread")
	flag.DurationVar(&o.window, "window", 10*time.Second, "how long each run measures steady load")
	flag.DurationVar(&o.keyDelay, "key-delay", 50*time.Millisecond, "how long a camera takes to act on a request for a keyframe, as a real encoder does")
	// -aes-cm shows the cost of clients that lack AES-GCM: 412 attendees a core, against about 540. It is off because GCM
	// is the cheaper. Turn it on to size a relay for such clients. See journal/earlier-measurements.md.
	flag.BoolVar(&o.aesCM, "aes-cm", false, "the clients offer AES-CM instead of AES-GCM")
	flag.Float64Var(&o.loss, "loss", 0, "the `share` of packets that attendees lose, and ask for again")
	flag.Parse()
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case o.trunkline == "" && o.livekit == "" && o.mediasoup == "":
		err = errors.New("give at least one of -trunkline, -livekit and -mediasoup")
	case o.attendees < 1 || o.senders < 2 || o.rounds < 1 || o.threads < 1 || o.workers < 1 || o.switches < 0 || o.window < time.Second:
		err = errors.New("use at least 1 attendee, round, thread and worker, 2 senders and a window of 1s")
	case o.keyDelay < 0:
		err = errors.New("-key-delay must not be negative")
	case o.loss < 0 || o.loss >= 1:
		err = errors.New("-loss must be from 0 to below 1")
	}
	return o, err
}

// clientsGCPercent leaves more of the machine to the server. The clients allocate for every packet.
const clientsGCPercent = 400

func main() {
	debug.SetGCPercent(clientsGCPercent)
	o, err := parseOptions()
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = compare(ctx, o)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

// compare alternates the servers, so that all meet the same machine.
func compare(ctx context.Context, o options) error {
	var contenders []contender
	if o.trunkline != "" {
		contenders = append(contenders, contender{"Trunkline", startTrunkline})
	}
	if o.livekit != "" {
		contenders = append(contenders, contender{"LiveKit", startLiveKit})
	}
	if o.mediasoup != "" {
		contenders = append(contenders, contender{"mediasoup", startMediasoup})
	}
	results := make([][]result, len(contenders))
	fmt.Print(tableHead)
	for range o.rounds {
		for i, c := range contenders {
			r, err := measure(ctx, o, c)
			if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			fmt.Println(r.row(c.name))
			results[i] = append(results[i], r)
		}
	}
	for i, c := range contenders {
		for _, r := range results[i] {
			if first := results[0][0].due; 20*max(r.due-first, first-r.due) > first {
				return fmt.Errorf("%s was sent %d packets and not about %d, so its cost is not comparable", c.name, r.due, first)
			}
			if !r.complete() {
				return fmt.Errorf("%s did not deliver exactly what was asked for, so its cost is not comparable", c.name)
			}
		}
	}
	for i := 1; i < len(contenders); i++ {
		first, other := medianPerCore(results[0]), medianPerCore(results[i])
		fmt.Printf("\nMedian attendees a core: %s %.0f against %s %.0f, or %.2f times.\n", contenders[0].name, first, contenders[i].name, other, first/other)
	}
	return nil
}

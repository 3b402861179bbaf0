package crowd

import (
	"fmt"
	"io"
	"net/rpc"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
)

const (
	workerVariable = "TRUNKLINE_CROWD_WORKER"
	// A loop answers a switch for its attendees one by one, so each loopAttendees get their own,
	// and twice as many in a crowd that fits one worker. But there are no more loops than cores: the
	// system would share them out unevenly, and could not tell urgent work from routine.
	loopAttendees = 250
	// loopSenders take about a third of a core.
	loopSenders   = 100
	workerSenders = 1500
	// spareThreads make handshakes and collect garbage beside the loops.
	spareThreads = 3
)

// RunIfWorker returns at once, unless Start made this process. Then it serves its parent over
// standard input and output, and exits when the parent closes them or dies.
func RunIfWorker() {
	if os.Getenv(workerVariable) == "" {
		return
	}
	debug.SetGCPercent(gcPercent)
	server := rpc.NewServer()
	if err := server.RegisterName("Worker", new(worker)); err != nil {
		fmt.Fprintln(os.Stderr, "crowd worker:", err)
		os.Exit(1)
	}
	server.ServeConn(pipe{polled(syscall.Stdin), polled(syscall.Stdout)})
	os.Exit(0)
}

// polled opens a pipe for Go's poller. A goroutine that blocked in it would keep a worker that has one core
// from its loop, until the runtime noticed.
func polled(descriptor int) *os.File {
	_ = syscall.SetNonblock(descriptor, true) // it works either way
	return os.NewFile(uintptr(descriptor), "pipe")
}

type pipe struct {
	io.Reader
	io.WriteCloser
}

// Share is one worker's part of a crowd. The first worker has the senders, and shares the
// attendees only if it is alone.
type Share struct {
	Config
	Index, Count int
	HostOffset   time.Duration
}

// workerOf deals this host's senders beyond the first workerSenders to the other workers, for want of descriptors.
func (s Share) workerOf(sender int) int {
	if sender <= workerSenders || s.Count == 1 {
		return 0
	}
	return 1 + sender%(s.Count-1)
}

// worker is the calls that a worker process answers.
type worker struct {
	cast  *cast.Cast
	loops []*loop
}

// Assign creates the clients of a share.
func (w *worker) Assign(share Share, _ *bool) error {
	audit.SetHostOffset(share.HostOffset)
	w.cast = cast.New(share.Scenario)
	venue := newVenue(share.Config, w.cast)
	var attendees []*cast.Attendee
	for i := range w.cast.Attendees {
		a := &w.cast.Attendees[i]
		relay, lot := a.Relay, i
		if a.Office != nil {
			relay, lot = a.Office.Relay, a.Office.Number
		}
		if share.Placement.Here(relay) && (share.Count == 1 || lot%(share.Count-1) == share.Index-1) {
			attendees = append(attendees, a)
		}
	}
	if err := reserveDescriptors(len(attendees) + len(w.cast.Senders)); err != nil {
		return err
	}
	if len(attendees) > loopAttendees {
		ReserveHeap(len(attendees) * attendeeHeap)
	}
	// Neighbours in the cast share a region and hear of a switch together, so they are dealt apart.
	loops := ceil(len(attendees), loopAttendees)
	if share.Count == 1 {
		loops = ceil(len(attendees), loopAttendees/2)
	}
	loops = min(loops, max(1, runtime.NumCPU()/max(1, share.Count-1)))
	for first := range loops {
		l, err := w.addLoop(venue, attendeeGrain)
		if err != nil {
			return err
		}
		l.grid, l.phase = sweepGrain, mono.Time(share.Index+first)*attendeeGrain
		for lot, a := range attendees {
			if a.Office != nil && (a.Office.Relays == 0 || share.Scenario.Staff(a.Office.Number) <= loopAttendees) { // whose attendees share a queue
				lot = a.Office.Number / max(1, share.Count-1)
			}
			if lot%loops == first {
				newAttendee(l, a)
			}
		}
	}
	if err := w.openNATs(venue, share); err != nil {
		return err
	}
	if err := w.addSenders(venue, share); err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(w.loops) + min(spareThreads, runtime.NumCPU()-1))
	for _, l := range w.loops {
		go l.run()
	}
	return nil
}

func (w *worker) addSenders(venue *venue, share Share) (err error) {
	var l *loop
	var here, count int
	for i := range w.cast.Senders {
		if !share.Placement.Here(w.cast.Senders[i].Relay) {
			continue
		}
		here++
		if share.workerOf(here) != share.Index {
			continue
		}
		count++
		if count%loopSenders == 1 {
			l, err = w.addLoop(venue, senderGrain)
			if err != nil {
				return err
			}
		}
		newSender(l, &w.cast.Senders[i])
	}
	return nil
}

func (w *worker) addLoop(venue *venue, grain mono.Time) (*loop, error) {
	l, err := newLoop(venue, grain)
	if err == nil {
		w.loops = append(w.loops, l)
	}
	return l, err
}

// each runs work on every loop's own goroutine, one at a time, and waits for all.
func (w *worker) each(work func(*loop)) {
	var done sync.WaitGroup
	var turn sync.Mutex
	for _, l := range w.loops {
		done.Add(1)
		l.post(func() {
			defer done.Done()
			turn.Lock()
			defer turn.Unlock()
			work(l)
		})
	}
	done.Wait()
}

// SetTimeline passes on what has happened.
func (w *worker) SetTimeline(timeline audit.Timeline, _ *bool) error {
	for _, l := range w.loops {
		l.post(func() { l.setTimeline(timeline) })
	}
	return nil
}

// Status answers Crowd.Status.
func (w *worker) Status(hostOffset time.Duration, status *Status) error {
	audit.SetHostOffset(hostOffset)
	*status = newStatus(w.cast)
	w.each(func(l *loop) { status.merge(l.status()) })
	return nil
}

// News answers Crowd.Facts.
func (w *worker) News(_ bool, news *News) error {
	news.Until = mono.Never
	w.each(func(l *loop) { news.merge(News{Facts: l.collector.TakeFacts(), Until: l.doneUntil()}) })
	return nil
}

// Finish stops the clients where they are. Their connections last until the process ends.
func (w *worker) Finish(timeline audit.Timeline, outcome *Outcome) error {
	for _, l := range w.loops {
		l.post(func() { l.stop(timeline) })
	}
	outcome.Records = witness.NewRecords(w.cast)
	w.each(func(l *loop) { outcome.merge(Outcome{Records: l.collector.Close(), Strain: l.strain}) })
	return nil
}

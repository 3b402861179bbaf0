package crowd

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// A loop wakes only at multiples of its grain, so that one waking serves several clients.
	attendeeGrain = mono.Time(time.Millisecond)
	senderGrain   = mono.Time(time.Millisecond / 4)
	// Sweeps that need not be exact gather on a wider grid. Each loop has its own phase, so relays see no beat.
	sweepGrain = 4 * attendeeGrain
	readBatch  = 32
	// lookEvery is how often a loop that has no time to wait looks at its WebSockets.
	lookEvery = 500 * time.Microsecond
)

// loop drives some clients from one goroutine. It does not wait on their UDP sockets: it visits each
// in turn, and plays what has arrived into the client at the instants that the kernel stamped it with.
type loop struct {
	*venue
	grain, grid, phase mono.Time
	collector          *witness.Collector
	timeline           audit.Timeline
	members            []*member
	agenda             agenda // the members again, by when they are due
	routine            agenda // and by their next routine sweep, which waits while any is due
	offices            map[*cast.Office]*office
	stopped            bool
	virtual            *Virtual // nil on real sockets

	reader      *udp.Reader
	writer      *udp.Writer
	waiter      *udp.Waiter
	switchboard switchboard
	offer       witness.Offer // the datagram in hand
	spare       [][]byte      // buffers for datagrams on a last mile

	strain  Strain
	lags    audit.Batch // for strain
	lastAck []int64
	trouble string

	mutex sync.Mutex // guards inbox
	inbox []func()
}

func newLoop(venue *venue, grain mono.Time) (*loop, error) {
	waiter, err := udp.NewParkedWaiter()
	return &loop{
		venue: venue, grain: grain, grid: grain, collector: witness.NewCollector(venue.cast), lastAck: make([]int64, len(venue.URLs)),
		reader: udp.NewReader(readBatch), writer: udp.NewWriter(), waiter: waiter, switchboard: switchboard{lines: map[int]line{}},
	}, err
}

// post has the loop run work. Any goroutine may call it.
func (l *loop) post(work func()) {
	l.mutex.Lock()
	l.inbox = append(l.inbox, work)
	l.mutex.Unlock()
	l.waiter.Wake()
}

func (l *loop) run() {
	for looked := audit.Now(); ; {
		switch now, due := audit.Now(), min(l.agenda.first(), l.routine.first()); {
		case l.stopped || due == mono.Never:
			looked = l.listen(mono.Never)
		case due > now:
			looked = l.listen(audit.ToMono(l.wakeAt()))
		case now.Sub(looked) >= lookEvery:
			runtime.Gosched() // on a core of its own, handshakes have no other thread
			looked = l.listen(0)
		case l.agenda.first() <= now:
			l.members[l.agenda.next()].visit(now)
		default:
			l.members[l.routine.next()].sweep(now)
		}
	}
}

func (l *loop) wakeAt() mono.Time {
	at := mono.Never
	if due := l.agenda.first(); due != mono.Never {
		at = due + (l.grain-due%l.grain)%l.grain
	}
	if due := l.routine.first(); due < at {
		at = min(at, l.gridBefore(due+l.grid-1))
	}
	return at
}

// gridBefore is the last instant of the loop's grid that is not after t.
func (l *loop) gridBefore(t mono.Time) mono.Time { return t - (t+l.phase)%l.grid }

// listen waits until a deadline of this process's clock at most. It then reads the WebSockets that are
// ready and runs what has been posted. It returns when it looked.
func (l *loop) listen(deadline mono.Time) mono.Time {
	ready, looked := l.waiter.Wait(deadline), audit.Now()
	for _, descriptor := range ready {
		line := l.switchboard.lines[descriptor]
		line.member.listen(line.call)
	}
	l.mutex.Lock()
	work := l.inbox
	l.inbox = nil
	l.mutex.Unlock()
	for _, do := range work {
		do()
	}
	return looked
}

// doneUntil is an instant up to which every member has been played.
func (l *loop) doneUntil() mono.Time {
	if l.stopped {
		return audit.Now()
	}
	return min(audit.Now(), l.agenda.first(), l.routine.first()).Add(-longestSweep)
}

func (l *loop) setTimeline(timeline audit.Timeline) {
	known := l.timeline.Events
	l.timeline = timeline
	l.collector.SetTimeline(timeline)
	for i, event := range timeline.Events {
		for _, m := range l.members {
			if i >= len(known) {
				m.eventStarted(event)
			}
			if event.End != 0 && (i >= len(known) || known[i].End == 0) {
				m.eventEnded(event)
			}
		}
	}
	for _, m := range l.members {
		m.reschedule()
	}
}

// stop plays every member up to now, and closes its records.
func (l *loop) stop(timeline audit.Timeline) {
	if l.stopped {
		return
	}
	l.collector.SetTimeline(timeline)
	now := audit.Now()
	for _, m := range l.members {
		m.play(now)
		m.retire()
		for m.up.next() <= now {
			m.noteFeedback(new(m.up.take()), now)
		}
		l.writer.Flush()
		for _, c := range m.calls {
			l.countDrops(c)
		}
	}
	l.lags.Flush()
	l.stopped = true
}

func (l *loop) status() Status {
	status, counts := newStatus(l.cast), l.collector.Counts()
	status.Refused, status.Bytes = counts.Refused, counts.AllBytes
	status.Promises.Merge(l.collector.Promises())
	status.Trouble, status.LastAck = cmp.Or(l.strain.Failure, l.trouble), slices.Clone(l.lastAck)
	for _, m := range l.members {
		if m.person.Founder && !m.answered {
			status.Unanswered++
		}
		if m.phase == present && m.home != nil && m.home.connected {
			m.role.count(&status, m.home.Relay)
		}
	}
	return status
}

// fail voids the run, because the system has refused the crowd something.
func (l *loop) fail(who string, err error) {
	l.strain.Failure = cmp.Or(l.strain.Failure, fmt.Sprintf("the lab could not run %s: %v", who, err))
}

// mayHaveLost is asked when a relay repairs a packet that the lab never saw. With no proxy to number its datagrams,
// the lab cannot tell the network's loss from the relay's fault. So that counts as a drop, which voids the run.
func (l *loop) mayHaveLost(c *call) bool {
	if c.unnumbered {
		l.strain.Drops++
	}
	return c.unnumbered
}

func (l *loop) countDrops(c *call) {
	if c.socket != nil {
		l.strain.Drops += c.socket.Drops() + c.socket.Unsent() + c.flow.Drops()
	}
}

// hold copies a datagram into a buffer, which goes back to spare when it has been used.
func (l *loop) hold(datagram []byte) []byte {
	last := len(l.spare) - 1
	if last < 0 {
		return append(make([]byte, 0, udp.MaxPacket), datagram...)
	}
	buffer := l.spare[last]
	l.spare = l.spare[:last]
	return append(buffer[:0], datagram...)
}

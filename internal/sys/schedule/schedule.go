// Package schedule runs a relay's state machines in turn on one goroutine, so that a packet goes from
// a socket to its viewers without waking another thread, and none of them can starve the others.
//
// A turn reads every task's socket, and then runs every task, in the order in which they were added.
// To wake costs more than to handle a packet, so a loop that has found packets sleeps for a tick,
// unless something urgent comes. One that has found none sleeps until a packet or a deadline comes.
package schedule

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// Batch is the most datagrams that one call of Receive gets.
	Batch = 32
	// A turn stops reading a socket after leastBatches and a Slice, so that a flood cannot keep the loop from its other work.
	leastBatches = 8
	hurriedTick  = 3 * time.Millisecond
	// hurriedSlice tells a few hundred clients of a new speaker in one turn, where tiles would otherwise come between.
	hurriedSlice = 4 * time.Millisecond
	// On a contended machine each wake costs the others too, so a tick lasts contendedWaits times the wait for a core, up to contendedTick.
	contendedWaits = 30
	contendedTick  = 12 * time.Millisecond
)

// Timing is how finely a loop divides its time.
type Timing struct {
	// Tick is the longest that a packet or a deadline waits for a busy loop.
	Tick time.Duration
	// Slice is how long a task may go on with one kind of work in a turn.
	Slice time.Duration
	// Patience is about as long as a change of speaker keeps the loop busy.
	Patience time.Duration
	// Scarce says that the loop has a CPU quota, and uses it up.
	Scarce bool
}

// Usual is a new loop's Timing.
var Usual = Timing{Tick: 4 * time.Millisecond, Slice: 500 * time.Microsecond, Patience: 80 * time.Millisecond}

// Task is one state machine. Its functions run on the loop's goroutine.
type Task struct {
	// Socket may be nil. Its packets are valid while Receive runs. One at its WakeUp brings a turn within a tick.
	Socket  *udp.Socket
	Receive func([]udp.Packet)
	// Sockets, if set, are some that the task reads for itself. One that is ready ends a tick, unless the loop is hurried.
	Sockets *udp.Waiter
	// Run does a short piece of what is due, and returns when more will be, which may be now.
	Run func(now mono.Time) mono.Time
	// Patient tasks sit out the start of a burst of other work, for up to Patience.
	Patient bool
}

// Loop is one goroutine and its tasks. Any goroutine may call its methods, unless they say otherwise.
type Loop struct {
	host   Host
	waiter *udp.Waiter
	done   chan struct{}
	// nudged says that there is work for the next tick, and ticking that there will be one.
	nudged, ticking atomic.Bool

	// interjected says that there are interjections.
	interjected atomic.Bool

	mu                   sync.Mutex
	calls, interjections []func()

	// The loop's goroutine owns the rest.
	Ticks
	tasks     []*Task
	reader    *udp.Reader
	watching  Attention
	wakeBy    mono.Time
	calmAt    mono.Time // when the tasks that are not patient last had nothing due
	postponed mono.Time // see Postpone
	slept     Sleep
	woken     bool      // since this turn began
	silent    bool      // the sleep before this turn has seen that no wake-up came
	wakeUpsAt mono.Time // when they were last read
	stopped   bool
}

// Sleep adds up a loop's waits.
type Sleep struct {
	// Idle is the part that it asked for. Late is the rest, in which it waited for a core.
	Idle, Late time.Duration
}

// Start returns a running loop with no tasks.
func Start() (*Loop, error) { return StartOn(System) }

// StartOn is Start on any Host.
func StartOn(host Host) (*Loop, error) {
	waiter, err := host.NewParkedWaiter()
	if err != nil {
		return nil, err
	}
	l := &Loop{host: host, waiter: waiter, done: make(chan struct{}), Ticks: Ticks{timing: Usual}}
	go l.run()
	return l, nil
}

// Host is where the sockets of its tasks must come from.
func (l *Loop) Host() Host { return l.host }

// Add starts a task. remove calls last on the loop's goroutine, and returns once the task will never run again.
// Call it from another goroutine, and before Stop.
func (l *Loop) Add(task Task) (remove func(last func())) {
	l.call(func() {
		if task.Socket != nil && l.reader == nil {
			l.reader = udp.NewReader(Batch)
		}
		l.watch(ToNothing)
		l.tasks = append(l.tasks, &task)
	})
	return func(last func()) {
		removed := make(chan struct{})
		l.call(func() {
			l.watch(ToNothing)
			l.tasks = slices.DeleteFunc(l.tasks, func(other *Task) bool { return other == &task })
			last()
			close(removed)
		})
		<-removed
	}
}

// Stop ends the loop, and waits for that.
func (l *Loop) Stop() {
	l.call(func() { l.stopped = true })
	<-l.done
}

// Wake has every task run soon. Queue the work first.
func (l *Loop) Wake() { l.waiter.Wake() }

// Nudge has every task run within a tick. Queue the work first.
func (l *Loop) Nudge() {
	l.nudged.Store(true)
	if !l.ticking.Load() {
		l.Wake()
	}
}

// Interject has the loop call a function as soon as a task's Run returns. In a process that is stopped again and again,
// the rest of a turn can take seconds.
func (l *Loop) Interject(function func()) {
	l.mu.Lock()
	l.interjections = append(l.interjections, function)
	l.mu.Unlock()
	l.interjected.Store(true)
	l.Wake()
}

// Timing is the one in force.
func (l *Loop) Timing() Timing {
	timing := l.timing
	if l.hurried(mono.Now()) {
		timing.Slice = hurriedSlice
	}
	return timing
}

// WakeBy ends the sleep after this turn at an instant, though that is within a tick. Only a task may call it.
func (l *Loop) WakeBy(at mono.Time) { l.wakeBy = min(l.wakeBy, at) }

// Postpone has the patient tasks sit out until an instant, in place of the last. Only a task may call it.
func (l *Loop) Postpone(until mono.Time) { l.postponed = until }

// Called reports whether a wake-up has come in this turn, so that long work should let the turn end. Only a task may call it.
func (l *Loop) Called(now mono.Time) bool {
	if !l.woken && !l.timing.Scarce && now.Sub(l.wakeUpsAt) >= Usual.Slice {
		l.readWakeUps(now)
	}
	return l.woken
}

func (l *Loop) readWakeUps(now mono.Time) {
	l.wakeUpsAt = now
	for _, task := range l.tasks {
		if task.Socket != nil && task.Socket.WakeUp() != nil && len(l.reader.Read(task.Socket.WakeUp())) > 0 {
			l.woken = true
		}
	}
}

// Slept is the loop's sleep so far. Only a task may call it.
func (l *Loop) Slept() Sleep { return l.slept }

func (l *Loop) call(function func()) {
	l.mu.Lock()
	l.calls = append(l.calls, function)
	l.mu.Unlock()
	l.Wake()
}

func (l *Loop) run() {
	for !l.stopped {
		began := mono.Now()
		found, next := l.turn(began)
		l.Turned(began, found)
		if now := mono.Now(); next > now {
			l.sleep(now, next)
		}
	}
	_ = l.waiter.Close()
	close(l.done)
}

// turn reports whether packets or nudges had come, and when a task must next run.
func (l *Loop) turn(began mono.Time) (found bool, next mono.Time) {
	next, l.wakeBy = mono.Never, mono.Never
	if !l.silent {
		l.readWakeUps(began)
	}
	l.wakeUpsAt, l.silent = began, false
	if l.woken {
		l.Woken()
	}
	l.woken = false
	for _, task := range l.tasks {
		if task.Socket == nil {
			continue
		}
		found = l.read(task) || found
		if l.reader.More() {
			next = 0
		}
	}
	l.waiter.Forget() // all that has been queued so far is about to be seen
	found = l.nudged.Swap(false) || found
	l.mu.Lock()
	calls := l.calls
	l.calls = nil
	l.mu.Unlock()
	for _, call := range calls {
		call()
	}
	next = min(next, l.runTasks(false))
	now := mono.Now()
	if next > now {
		l.calmAt = now
	}
	if now < l.postponed {
		next = min(next, l.postponed)
	} else if next > now || now.Sub(l.calmAt) > l.timing.Patience {
		next = min(next, l.runTasks(true))
	}
	if l.stopped || l.woken {
		next = 0
	}
	return found, next
}

// read gives a task its packets, and reports whether there were any. Long slices make for long turns, in which more come.
func (l *Loop) read(task *Task) (found bool) {
	end := mono.Never
	for batches := 1; ; batches++ {
		if packets := l.reader.Read(task.Socket); len(packets) > 0 {
			found = true
			task.Receive(packets)
		}
		if batches == leastBatches {
			end = mono.Now().Add(l.Timing().Slice)
		}
		if !l.reader.More() || mono.Now() >= end {
			return found
		}
	}
}

func (l *Loop) runTasks(patient bool) mono.Time {
	next := mono.Never
	for _, task := range l.tasks {
		if task.Patient == patient {
			next = min(next, task.Run(mono.Now()))
			if l.interjected.Load() {
				l.runInterjections()
				next = 0 // they may have brought a task's deadline forward
			}
		}
	}
	return next
}

func (l *Loop) runInterjections() {
	l.interjected.Store(false)
	l.mu.Lock()
	functions := l.interjections
	l.interjections = nil
	l.mu.Unlock()
	for _, function := range functions {
		function()
	}
}

func (l *Loop) sleep(now, next mono.Time) {
	until, attention := l.Sleep(now, next, l.wakeBy)
	l.ticking.Store(attention != ToAll)
	if attention == ToAll && l.nudged.Load() {
		return
	}
	l.watch(attention)
	l.noteQuiet(l.waiter.Wait(until))
	woke := mono.Now()
	l.slept.Idle += min(woke, until).Sub(now)
	if woke >= until {
		l.noteWait(woke.Sub(until))
	}
}

// noteQuiet spares the next turn a look at what the sleep has watched in vain. A descriptor's id is the least Attention that watches it.
func (l *Loop) noteQuiet(ready []int) {
	quiet := func(kind Attention) bool { return l.watching >= kind && !slices.Contains(ready, int(kind)) }
	l.silent = quiet(ToWakeUp)
	for _, task := range l.tasks {
		if task.Sockets != nil && quiet(ToUrgent) {
			task.Sockets.Quiet()
		}
	}
}

// noteWait takes how long the loop waited for a core after a sleep.
func (l *Loop) noteWait(wait time.Duration) {
	const weight = 16
	l.slept.Late += wait
	l.waits += (min(wait, contendedTick) - l.waits) / weight
}

// watch sets the loop's attention. A socket that cannot be watched is still read at every deadline.
func (l *Loop) watch(wanted Attention) {
	change := func(fd int, least Attention) {
		switch {
		case wanted >= least && l.watching < least:
			_ = l.waiter.AddDescriptor(fd, int(least))
		case wanted < least && l.watching >= least:
			l.waiter.RemoveDescriptor(fd)
		}
	}
	for _, task := range l.tasks {
		if task.Socket != nil {
			change(task.Socket.Descriptor(), ToAll)
			if wakeUp := task.Socket.WakeUp(); wakeUp != nil {
				change(wakeUp.Descriptor(), ToWakeUp)
			}
		}
		if task.Sockets != nil {
			change(task.Sockets.Descriptor(), ToUrgent)
		}
	}
	l.watching = wanted
}

// ProcessTime is the CPU time that this process has used.
func ProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

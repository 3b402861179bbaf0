package fleet

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/ports"
)

// State is what a relay's process is doing.
type State string

// The states.
const (
	Down     State = "down"
	Running  State = "running"
	Paused   State = "paused"
	Draining State = "draining"
)

// Relay is one relay over all of its lives. Its methods may be called from any goroutine, and
// those that signal it do nothing while it is down.
type Relay struct {
	Name        string
	fleet       *Fleet
	ports       *ports.Pair    // nil for another host's
	outside     netip.AddrPort // see Options.Outside
	arguments   []string       // of a box
	moreThreads int
	joinAs      []string // the options of one that the file does not list

	mutex    sync.Mutex
	life     *life // nil while it is down
	past     Usage // of the lives that have ended; its PeakRSS is of all
	failures []string
	recent   []reading // of its CPU, oldest first
	stops    []audit.Span
}

// mostWords is how many bytes of a log a failure quotes.
const mostWords = 1500

// life is one process.
type life struct {
	process *os.Process
	cpu     time.Duration // when it was last read
	holds   int           // pauses, and stops by a throttle
	pauses  int
	told    bool // to end
	silent  bool // it will never run again
	ended   chan struct{}
}

func (r *Relay) dataDir() string { return filepath.Join(r.fleet.dir, "data", r.Name) }

func (r *Relay) logPath() string { return filepath.Join(r.fleet.dir, r.Name+".log") }

// Outside reports whether the operator runs it. It is then always Down here.
func (r *Relay) Outside() bool { return r.outside.IsValid() }

// Start starts a process, unless there is one.
func (r *Relay) Start() error {
	r.mutex.Lock()
	silent := r.life != nil && r.life.silent
	r.mutex.Unlock()
	if silent {
		r.Kill()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.life != nil {
		return nil
	}
	if err := os.MkdirAll(r.dataDir(), 0o750); err != nil {
		return err
	}
	log, err := os.OpenFile(r.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(r.fleet.options.Binary, "relay", "--config", r.fleet.ClusterFile(), "--name", r.Name)
	command.Args = append(command.Args, r.joinAs...)
	if r.arguments != nil {
		command.Args = append(command.Args[:1], r.arguments...)
	}
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(r.fleet.options.Threads+r.moreThreads))
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: r.fleet.guard.group()}
	if err := r.fleet.cores.Start(command); err != nil {
		return fmt.Errorf("start relay %s: %w", r.Name, err)
	}
	r.life = &life{process: command.Process, ended: make(chan struct{})}
	go r.await(command, r.life)
	return nil
}

func (r *Relay) await(command *exec.Cmd, life *life) {
	_ = command.Wait() // ProcessState tells how it ended
	state := command.ProcessState
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.past.CPU += state.UserTime() + state.SystemTime()
	if onKilled := r.fleet.options.OnKilled; onKilled != nil && !life.told && state.ExitCode() <= 0 {
		onKilled(r.Name)
	} else if !life.told || state.ExitCode() > 0 {
		r.failures = append(r.failures, fmt.Sprintf("relay %s failed (%v): %s", r.Name, state, r.lastWords()))
	}
	r.life = nil
	close(life.ended)
}

// lastWords returns the start of a crash's report, or else the end of the log.
func (r *Relay) lastWords() string {
	log, err := os.ReadFile(r.logPath())
	if err != nil {
		return err.Error()
	}
	if crash := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: "))); crash >= 0 {
		return string(log[crash:min(len(log), crash+mostWords)])
	}
	log = bytes.TrimSpace(log)
	return string(log[max(bytes.LastIndexByte(log, '\n')+1, len(log)-mostWords):])
}

// outlivedPanic returns the start of the report of the first panic that the relay has gone on from, or nothing.
func (r *Relay) outlivedPanic() string {
	log, _ := os.ReadFile(r.logPath()) // one that has not been started here has none
	if at := bytes.Index(log, []byte(edge.PanicMessage)); at >= 0 {
		return string(log[at:min(len(log), at+mostWords)])
	}
	return ""
}

// State returns what the relay is doing.
func (r *Relay) State() State {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.life == nil || r.life.silent:
		return Down
	case r.life.pauses > 0:
		return Paused
	case r.life.told:
		return Draining
	}
	return Running
}

// Kill sends SIGKILL, and waits until the process is gone.
func (r *Relay) Kill() { <-r.end(syscall.SIGKILL) }

// Silence ends the process as a machine's death does. It is stopped for good, and keeps its sockets until the next
// Start, so the kernel sends no reset and no ICMP for it.
func (r *Relay) Silence() {
	r.hold(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.life != nil {
		r.life.silent = true
	}
}

// Drain sends SIGTERM. The channel closes when the process is gone.
func (r *Relay) Drain() <-chan struct{} { return r.end(syscall.SIGTERM) }

func (r *Relay) end(signal syscall.Signal) <-chan struct{} {
	r.Usage() // the last chance to see its peak
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.life == nil {
		ended := make(chan struct{})
		close(ended)
		return ended
	}
	r.life.told = true
	_ = r.life.process.Signal(signal) // fails only if it has just ended
	return r.life.ended
}

// Pause returns once SIGSTOP has taken effect. The process goes on when every pause has been resumed.
func (r *Relay) Pause() (resume func()) {
	resume = r.hold(1)
	r.mutex.Lock()
	life := r.life
	r.mutex.Unlock()
	if life != nil {
		awaitStop(life.process.Pid)
	}
	return resume
}

// hold stops the process until it is released, and counts as so many pauses.
func (r *Relay) hold(pauses int) (release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	life := r.life
	if life == nil {
		return func() {}
	}
	life.holds, life.pauses = life.holds+1, life.pauses+pauses
	_ = life.process.Signal(syscall.SIGSTOP)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		life.holds, life.pauses = life.holds-1, life.pauses-pauses
		if life.holds == 0 {
			_ = life.process.Signal(syscall.SIGCONT)
		}
	}
}

// Usage is what the operating system has counted for a process.
type Usage struct {
	CPU     time.Duration // user and system
	PeakRSS int64         // bytes
}

// Usage covers all of the relay's lives. Call it now and then: the peak of a process that ends by
// itself is known only from the last call.
func (r *Relay) Usage() Usage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.life != nil {
		if now, err := UsageOf(r.life.process.Pid); err == nil {
			r.life.cpu, r.past.PeakRSS = now.CPU, max(r.past.PeakRSS, now.PeakRSS)
		}
		return Usage{CPU: r.past.CPU + r.life.cpu, PeakRSS: r.past.PeakRSS}
	}
	return r.past
}

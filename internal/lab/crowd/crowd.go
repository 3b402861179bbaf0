// Package crowd runs the lab's attendees and senders: real clients behind emulated last miles,
// watched by package witness. They live in worker processes, which are this same program started
// again. A worker is told only the scenario, the relays and which share of the cast is its own.
package crowd

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/ports"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
)

const (
	// A worker gets about workerAttendees if there are cores for that many workers, and never more
	// than workerLimit: an attendee holds three descriptors, and a few more while it fails over.
	workerAttendees = 1000
	workerLimit     = 3000
	// joinPatience is how long after the last of them is due the first joins may take.
	joinPatience = 30 * time.Second
	joinPoll     = 100 * time.Millisecond
)

// Config describes a crowd.
type Config struct {
	Scenario  *scenario.Scenario // with its seed and audience applied
	URLs      []string           // of the relays' WebSockets, in the order of Scenario.Relays
	Key       cluster.Key        // to issue tokens with
	Issued    *Issued            // in place of a key
	Date      time.Time          // of those tokens, if the relays do not go by the real clock
	NoGRO     bool               // clients get every packet by itself, as a browser does
	Placement hosts.Placement    // only the clients that first knock at this host's relays run here
	Hosts     []netip.AddrPort   // where each host of the Placement has its mediaproxy.Proxy
	// MediaPorts, if known, are the relays'. What comes from another port is not held against them.
	MediaPorts []uint16
	Boxes      []ports.Box // in the order of Scenario.Boxes
	// RealNetwork says that packets can be lost on their way from the relays, where the lab does not see it.
	RealNetwork bool
}

// Issued has tokens that a cluster gave, by each person's number. Other crowds may share the meeting.
type Issued struct {
	Senders, Attendees []string
	// SenderPrefix and a sender's number make its subject.
	SenderPrefix string
}

// Crowd is a running set of workers. Its methods may be called from any goroutine.
type Crowd struct {
	cast      *cast.Cast
	workers   []process
	timelines chan audit.Timeline
	closed    chan struct{}
	settle    func() // ends the workers' moving between cores
	closing   sync.Once
}

type process struct {
	command *exec.Cmd
	client  *rpc.Client
}

// Result is the client side of a report.
type Result struct {
	witness.Figures
	Lab      Health         `json:"crowd"`
	Promises audit.Promises `json:"-"`
}

// Start starts the workers. Nobody joins before the first SetTimeline. The program's main function,
// or a test's TestMain, must begin with RunIfWorker.
func Start(config Config) (*Crowd, error) {
	c := &Crowd{cast: cast.New(config.Scenario), closed: make(chan struct{}), settle: func() {}}
	c.timelines = make(chan audit.Timeline, 2*len(config.Scenario.Events)+2)
	attendees := config.Placement.Attendees(config.Scenario)
	count := 1
	if attendees > workerAttendees {
		count += max(min(ceil(attendees, workerAttendees), runtime.NumCPU()/2), ceil(attendees, workerLimit))
	}
	cores := fleet.CrowdCores(config.Scenario, config.Placement).Each()
	if len(cores) > 1 { // the system would now and then leave two busy loops on one core
		count = 1 + len(cores)*ceil(attendees, len(cores)*workerLimit)
	}
	for index := range count {
		start := (*exec.Cmd).Start // the senders keep the caller's priority, since they must keep time
		if index > 0 {
			start = cores[index%len(cores)].Start
		}
		worker, err := startProcess(start)
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("start a crowd worker: %w", err)
		}
		c.workers = append(c.workers, worker)
	}
	if _, err := broadcast[bool](c, "Assign", func(index int) any { return Share{config, index, count, audit.HostOffset()} }); err != nil {
		c.Close()
		return nil, err
	}
	if len(cores) > 1 {
		c.settle = fleet.Rotate(c.PIDs()[1:])
	}
	go c.relayTimelines()
	return c, nil
}

func ceil(n, size int) int { return (n + size - 1) / size }

func startProcess(start func(*exec.Cmd) error) (process, error) {
	program, err := os.Executable()
	if err != nil {
		return process{}, err
	}
	command := exec.Command(program) //nolint:noctx // it ends when its input does
	command.Env, command.Stderr = append(os.Environ(), workerVariable+"=1"), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the runner, which still wants the records
	input, err := command.StdinPipe()
	if err != nil {
		return process{}, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return process{}, err
	}
	if err := start(command); err != nil {
		return process{}, err
	}
	return process{command, rpc.NewClient(pipe{output, input})}, nil
}

// broadcast calls every worker at once.
func broadcast[Reply any](c *Crowd, method string, argument func(index int) any) ([]Reply, error) {
	replies, calls := make([]Reply, len(c.workers)), make([]*rpc.Call, len(c.workers))
	for i, worker := range c.workers {
		calls[i] = worker.client.Go("Worker."+method, argument(i), &replies[i], nil)
	}
	var failure error
	for i, call := range calls {
		<-call.Done
		if call.Error != nil && failure == nil {
			failure = fmt.Errorf("crowd worker %d: %w", i, call.Error)
		}
	}
	return replies, failure
}

func nothing(int) any { return true }

// SetTimeline tells the clients what has happened so far, and returns at once. The first one, with
// Launch set, starts the joins. One with Start set starts the switches and the turnover.
func (c *Crowd) SetTimeline(timeline audit.Timeline) {
	select {
	case c.timelines <- timeline:
	case <-c.closed:
	}
}

func (c *Crowd) relayTimelines() {
	for {
		select {
		case timeline := <-c.timelines:
			// A worker that has failed fails the next Status or Finish too.
			_, _ = broadcast[bool](c, "SetTimeline", func(int) any { return timeline })
		case <-c.closed:
			return
		}
	}
}

// AwaitJoins returns when every first join has been answered.
func (c *Crowd) AwaitJoins(ctx context.Context) error {
	for limit := time.After(c.cast.Scenario.JoinOver() + joinPatience); ; {
		status, err := c.Status()
		if err != nil || status.Unanswered == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-limit:
			return fmt.Errorf("%d first joins got no answer within %v; the last failure was: %s", status.Unanswered, joinPatience, status.Trouble)
		case <-time.After(joinPoll):
		}
	}
}

// Status says how the crowd is now, and keeps the workers' clocks with this process's.
func (c *Crowd) Status() (Status, error) {
	replies, err := broadcast[Status](c, "Status", func(int) any { return audit.HostOffset() })
	status := newStatus(c.cast)
	for _, reply := range replies {
		status.merge(reply)
	}
	return status, err
}

// Facts returns what the clients have done since the last call, which is complete up to an instant.
func (c *Crowd) Facts() (linkaudit.Facts, mono.Time, error) {
	replies, err := broadcast[News](c, "News", nothing)
	news := News{Until: mono.Never}
	for _, reply := range replies {
		news.merge(reply)
	}
	return news.Facts, news.Until, err
}

// Stop stops the clients and returns what they saw. Facts still works afterwards.
func (c *Crowd) Stop(timeline audit.Timeline) (*Outcome, error) {
	if timeline.Launch == 0 {
		return nil, errors.New("the crowd was never launched")
	}
	end := audit.Now()
	replies, err := broadcast[Outcome](c, "Finish", func(int) any { return timeline })
	if err != nil {
		return nil, err
	}
	outcome := &Outcome{Records: witness.NewRecords(c.cast), End: end}
	for _, reply := range replies {
		outcome.merge(reply)
	}
	return outcome, nil
}

// Finish stops a crowd that is the whole cast, and judges what it saw.
func (c *Crowd) Finish(timeline audit.Timeline) (*Result, error) {
	outcome, err := c.Stop(timeline)
	if err != nil {
		return nil, err
	}
	return Judge(c.cast, timeline, outcome), nil
}

// Judge merges and judges the outcomes of all the crowds that shared a cast.
func Judge(c *cast.Cast, timeline audit.Timeline, outcomes ...*Outcome) *Result {
	all := Outcome{Records: witness.NewRecords(c)}
	for _, outcome := range outcomes {
		all.merge(*outcome)
	}
	figures := witness.Judge(c, timeline, all.End, all.Records)
	return &Result{Figures: figures, Lab: all.Strain.Health(), Promises: all.Records.Promises}
}

// PIDs returns the workers' process ids, to read their CPU time by.
func (c *Crowd) PIDs() []int {
	var pids []int
	for _, worker := range c.workers {
		pids = append(pids, worker.command.Process.Pid)
	}
	return pids
}

// Close ends the workers and waits for them.
func (c *Crowd) Close() {
	c.closing.Do(func() {
		close(c.closed)
		c.settle()
		for _, worker := range c.workers {
			_ = worker.command.Process.Kill()
		}
		for _, worker := range c.workers {
			_ = worker.command.Wait() // it was killed
			_ = worker.client.Close()
		}
	})
}

package realtime

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/lab/coreticks"
)

// probeVariable makes a test binary the probe.
const probeVariable = "TRUNKLINE_TEST_PROBE"

// probe is a process that only sleeps, with a thread on each core, and notes how late it wakes.
// It shares no lock, heap or scheduler of Go's with what is tested.
type probe struct {
	*exec.Cmd
	in  io.Closer
	out *bufio.Reader

	busy, stolen int64 // at its start
}

// reading is what a probe has seen: the longest stop of any core, and the share of the wanted CPU time that the host kept.
type reading struct {
	stood  time.Duration
	stolen float64
}

func init() {
	if os.Getenv(probeVariable) != "" {
		fmt.Println(int64(watchCores()))
		os.Exit(0)
	}
}

// watchCores prints a line once it watches. It returns the longest stop of any core when its input ends.
func watchCores() time.Duration {
	const nap = leastStop / 10
	var done atomic.Bool
	var watchers sync.WaitGroup
	pins, began := corePins(), time.Now()
	longest := make([]time.Duration, len(pins))
	for i, pin := range pins {
		watchers.Go(func() {
			pin()
			for woke, last := began, false; !last; {
				last = done.Load()
				time.Sleep(nap)
				now := time.Now()
				longest[i], woke = max(longest[i], now.Sub(woke)), now
			}
		})
	}
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	done.Store(true)
	watchers.Wait()
	return slices.Max(longest)
}

func startProbe(t *testing.T) *probe {
	t.Helper()
	p := &probe{Cmd: exec.CommandContext(t.Context(), os.Args[0])}
	p.Env, p.Stderr = append(os.Environ(), probeVariable+"=1"), t.Output()
	in, err := p.StdinPipe()
	must(t, err)
	out, err := p.StdoutPipe()
	must(t, err)
	must(t, p.Start())
	t.Cleanup(func() { _ = p.Wait() })
	p.in, p.out = in, bufio.NewReader(out)
	_, err = p.out.ReadString('\n')
	must(t, err)
	p.busy, p.stolen = coreticks.Read()
	return p
}

func (p *probe) finish(t *testing.T) (r reading) {
	t.Helper()
	must(t, p.in.Close())
	_, err := fmt.Fscan(p.out, &r.stood)
	must(t, err)
	busy, stolen := coreticks.Read()
	r.stolen = float64(stolen-p.stolen) / float64(max(1, busy-p.busy+stolen-p.stolen))
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal("the probe:", err)
	}
}

package relaytest

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/config"
	"trunkline/internal/relay"
)

const childVariable = "TRUNKLINE_TEST_RELAY"

// Holdings is what a relay's process holds after a garbage collection.
type Holdings struct {
	Ready                   bool
	Goroutines, Descriptors int
	// Heap is the live objects, Resident all that Go has from the system and has not given back,
	// and Disk the data directory. All are in bytes.
	Heap, Resident, Disk int64
	cascade.Census
}

// Process is a relay in a process of its own, with one thread for Go code, and so one shard.
// It ends with the test, however that ends.
type Process struct {
	*os.Process
	// Kill sends SIGKILL, and waits. It fails the test if the relay had ended by itself.
	Kill func()

	cluster *Cluster
	asks    io.Writer
	answers *json.Decoder
}

// Spawn starts a relay of the cluster file, and does not wait for it. TestMain must call RunIfChild.
// wrapper is a command that runs its arguments, such as taskset.
func (c *Cluster) Spawn(name string, wrapper ...string) *Process {
	c.t.Helper()
	self, err := os.Executable()
	c.must(err)
	line := slices.Concat(wrapper, []string{self, c.path, name, c.t.ArtifactDir()})
	command := exec.Command(line[0], line[1:]...)
	command.Env, command.Stderr = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1"), c.logWriter()
	asks, err := command.StdinPipe()
	c.must(err)
	answers, err := command.StdoutPipe()
	c.must(err)
	c.must(command.Start())
	p := &Process{Process: command.Process, cluster: c, asks: asks, answers: json.NewDecoder(answers)}
	p.Kill = sync.OnceFunc(func() {
		_ = command.Process.Kill()
		if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			c.t.Errorf("relay %s ended by itself: %v", name, err)
		}
	})
	c.t.Cleanup(p.Kill)
	return p
}

// Pause returns once SIGSTOP has stopped every thread. On a busy machine some run on for a while after it is sent.
func (p *Process) Pause() {
	p.cluster.t.Helper()
	p.cluster.must(p.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(p.Pid, nil, syscall.WUNTRACED, nil)
	p.cluster.must(err)
}

// Holdings also leaves a heap profile among the test's artifacts.
func (p *Process) Holdings() (held Holdings) {
	p.cluster.t.Helper()
	_, err := fmt.Fprintln(p.asks)
	p.cluster.must(errors.Join(err, p.answers.Decode(&held)))
	return held
}

// RunIfChild does not return in a process that Spawn started.
func RunIfChild() {
	if os.Getenv(childVariable) == "" {
		return
	}
	runtime.MemProfileRate = 16 << 10 // fine enough to place a small leak
	if err := runChild(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// runChild answers each line of its input with its Holdings.
func runChild(path, name, artifacts string) error {
	c, err := config.Load(path)
	if err != nil {
		return err
	}
	self, err := c.Relay(name)
	if err != nil {
		return err
	}
	running, err := relay.Start(c, name, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return err
	}
	for asks := bufio.NewScanner(os.Stdin); asks.Scan(); {
		held, err := measure(running, self.DataDir)
		err = errors.Join(err, writeHeapProfile(filepath.Join(artifacts, name+".heap")), json.NewEncoder(os.Stdout).Encode(held))
		if err != nil {
			return err
		}
	}
	return running.Close()
}

func measure(running *relay.Relay, dataDir string) (Holdings, error) {
	runtime.GC() // it takes two collections to empty a sync.Pool
	debug.FreeOSMemory()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	descriptors, err := os.ReadDir("/dev/fd")
	threads, _ := filepath.Glob("/proc/self/task/*") // the pattern is valid
	owed := len(threads)                             // Go ends no thread, and each may have one descriptor
	descriptors = slices.DeleteFunc(descriptors, func(d os.DirEntry) bool {
		if target, _ := os.Readlink("/dev/fd/" + d.Name()); filepath.Base(target) != "schedstat" {
			return false
		}
		owed--
		return owed >= 0
	})
	files, dirErr := os.ReadDir(dataDir)
	held := Holdings{
		Ready: running.Ready(), Goroutines: runtime.NumGoroutine(), Descriptors: len(descriptors),
		Heap: int64(memory.HeapAlloc), Resident: int64(memory.Sys - memory.HeapReleased), Census: running.Census(),
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil { // or a compaction has just renamed it
			held.Disk += info.Size()
		}
	}
	return held, errors.Join(err, dirErr)
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}

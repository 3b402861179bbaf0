package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

// The relays have the lowest priority, so they take next to nothing from the tests beside this one.
func TestManyRelaysOnOneCoreKeepTheirLinks(t *testing.T) {
	known.TimedBug(t, "bug-too-many-relays-lose-their-links", func(t *testing.T) {
		var allowed unix.CPUSet
		if err := unix.SchedGetaffinity(0, &allowed); err != nil {
			t.Fatal(err)
		}
		core := 0
		for !allowed.IsSet(core) {
			core++
		}
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = log.Close() }()
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 25}, relaytest.Region{Name: "west", Relays: 25})
		for _, member := range c.Config.Relays {
			relay := exec.CommandContext(t.Context(), "nice", "-n", "19", "taskset", "-c", strconv.Itoa(core), os.Args[0], "relay", "--config", c.File(), "--name", member.Name)
			relay.Env, relay.Stderr = append(os.Environ(), mainVariable+"=1"), log
			relay.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			if err := relay.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = relay.Wait() }) // the context has killed it
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			text, _ := os.ReadFile(log.Name()) // it is open
			if lost := bytes.Count(text, []byte("link lost")); lost > 0 {
				t.Fatalf("%d links were lost within %v, with no fault and no client", lost, time.Since(began).Round(time.Second))
			}
		}
	})
}

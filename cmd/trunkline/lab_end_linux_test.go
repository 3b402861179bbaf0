package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"trunkline/internal/lab/report"
	"trunkline/internal/relay/relaytest"
)

// childrenWith returns a process's children that have some text in one of their files in /proc.
func childrenWith(parent int, file, text string) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // the pattern is valid
	for _, path := range paths {
		dir := filepath.Dir(path)
		if status, _ := os.ReadFile(path); !bytes.Contains(status, fmt.Appendf(nil, "\nPPid:\t%d\n", parent)) {
			continue
		}
		if content, _ := os.ReadFile(filepath.Join(dir, file)); bytes.Contains(content, []byte(text)) {
			pid, _ := strconv.Atoi(filepath.Base(dir)) // the pattern took only numbers
			pids = append(pids, pid)
		}
	}
	return pids
}

// The crowd gets no CPU for as long as the relays run, as on a machine that has far too many of them.
func TestALabWhoseRelaysStarveItsCrowdEndsWhenItIsTold(t *testing.T) {
	file := filepath.Join(t.TempDir(), "long.yaml")
	const long = `{duration: 10m, regions: {east: 2},
  meetings: [{name: m, attendees: {east: 2}, senders: {east: 1}, join_over: 100ms, media: {layers: [100kbps], fps: [15]}}]}`
	if err := os.WriteFile(file, []byte(long), 0o600); err != nil {
		t.Fatal(err)
	}
	lab := exec.CommandContext(t.Context(), os.Args[0], "lab", "run", file)
	lab.Env = append(os.Environ(), mainVariable+"=1")
	var table strings.Builder
	lab.Stdout = &table
	progress, err := lab.StderrPipe()
	if err == nil {
		err = lab.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "violations"); {
		t.Log(lines.Text())
	}
	workers := childrenWith(lab.Process.Pid, "environ", "TRUNKLINE_CROWD_WORKER=")
	if len(workers) != 1 {
		t.Fatalf("the lab has %d workers", len(workers))
	}
	worker, _ := os.FindProcess(workers[0]) // it never fails on Unix
	defer func() { _ = worker.Kill() }()
	_ = worker.Signal(syscall.SIGSTOP)
	_ = lab.Process.Signal(syscall.SIGTERM)
	relaytest.Await(t, "both relays to stop beside the worker", func() bool { return len(childrenWith(lab.Process.Pid, "status", "State:\tT")) == 3 })
	_ = worker.Signal(syscall.SIGCONT)
	_, _ = io.Copy(t.Output(), progress)
	_ = lab.Wait() // the exit code tells
	if lab.ProcessState.ExitCode() != report.ExitVoid || !strings.Contains(table.String(), "the run was interrupted") {
		t.Errorf("%v:\n%s", lab.ProcessState, &table)
	}
}

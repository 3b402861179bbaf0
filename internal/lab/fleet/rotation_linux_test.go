package fleet

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestProcessesTakeTurnsOnTheirCores(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("it takes two cores")
	}
	var pids []int
	for _, core := range (Cores{to: 2}).Each() {
		command := exec.CommandContext(t.Context(), "sleep", "60")
		if err := core.Start(command); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		pids = append(pids, command.Process.Pid)
	}
	places := func() (sets [2]unix.CPUSet) {
		for i, pid := range pids {
			if err := unix.SchedGetaffinity(pid, &sets[i]); err != nil || sets[i].Count() != 1 {
				t.Fatalf("a process has %d cores: %v", sets[i].Count(), err)
			}
		}
		return sets
	}
	first := places()
	if first[0] == first[1] {
		t.Fatal("both started on one core")
	}
	defer Rotate(pids)()
	for _, want := range [][2]unix.CPUSet{{first[1], first[0]}, first} {
		for limit := time.Now().Add(30 * time.Second); places() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("they did not change places")
			}
		}
	}
}

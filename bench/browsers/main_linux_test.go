package browsers

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

var (
	binary  = flag.String("binary", "", "the trunkline `program` to measure")
	footage = flag.String("footage", "", "a `video` of a person, in place of a test pattern")
	crowd   = flag.Int("crowd", 34, "idle clients on the viewer's relay, but for the trial of joins")
	turns   = flag.Int("turns", 12, "switches or joins in a trial")
)

// TestMain runs the trials as the first process of new namespaces, so that nothing outlives them.
func TestMain(m *testing.M) {
	flag.Parse()
	if *binary == "" {
		fmt.Println("skipped: no -binary is given")
		return
	}
	var err error
	if os.Getpid() != 1 {
		const unshare = "/usr/bin/unshare"
		err = syscall.Exec(unshare, append([]string{unshare, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}, os.Args...), os.Environ())
	} else if err = prepare(); err == nil {
		m.Run()
		return
	}
	fmt.Println(err)
	os.Exit(2)
}

// prepare also tells Chromium of only two cores. Its encoders then use one thread, where several would spin and starve on a shared machine.
func prepare() error {
	online := filepath.Join(os.TempDir(), "trunkline-two-cores")
	if err := os.WriteFile(online, []byte("0-1\n"), 0o600); err != nil {
		return err
	}
	if err := run("mount", "--bind", online, "/sys/devices/system/cpu/online"); err != nil {
		return err
	}
	return startNetwork()
}

func run(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", program, args, err, output)
	}
	return nil
}

// report prints the median, the 90th percentile and the worst of some samples.
func report(t *testing.T, name string, samples []float64) {
	t.Helper()
	if len(samples) == 0 {
		t.Errorf("%s: there is no sample", name)
		return
	}
	slices.Sort(samples)
	last := len(samples) - 1
	t.Logf("%-36s %7.1f /%7.1f /%7.1f  (%d)", name, samples[len(samples)/2], samples[last*9/10], samples[last], len(samples))
}

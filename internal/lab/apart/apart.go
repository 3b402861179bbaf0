// Package apart runs a test again in a process of its own.
package apart

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Inside reports whether this process is the one that Run started for the test, with this mark.
func Inside(t *testing.T, mark string) bool { return os.Getenv(mark) == t.Name() }

// Run returns all that the test prints there, where it may fail or panic. mark is the name of an environment
// variable, and env has further ones. The package's own flags are passed on.
func Run(t *testing.T, mark string, env ...string) (out string, failed bool) {
	t.Helper()
	return run(t, []string{os.Args[0]}, mark, env)
}

// RunNicely is Run for a test on virtual time, which leaves the CPU to those on real time.
func RunNicely(t *testing.T, mark string, env ...string) (out string, failed bool) {
	t.Helper()
	return run(t, []string{"nice", os.Args[0]}, mark, env)
}

func run(t *testing.T, command []string, mark string, env []string) (out string, failed bool) {
	t.Helper()
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	command = append(command, "-test.run="+strings.Join(levels, "/"), "-test.timeout=60m", "-test.v")
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			command = append(command, "-"+f.Name+"="+f.Value.String())
		}
	})
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Env = slices.Concat(os.Environ(), env, []string{mark + "=" + t.Name()})
	output, err := cmd.CombinedOutput()
	if !strings.Contains(string(output), "=== RUN   "+t.Name()+"\n") {
		t.Fatalf("the test did not run in a process of its own: %v\n%s", err, output)
	}
	return string(output), err != nil
}

// Named reports whether tests were chosen with -run.
func Named() bool { return flag.Lookup("test.run").Value.String() != "" }

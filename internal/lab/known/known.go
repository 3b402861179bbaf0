// Package known marks the test of an open bug as expected to fail. Each mark names the bug's page in
// the journal, and the README's known issues have a line for it.
package known

import (
	"strings"
	"testing"

	"trunkline/internal/lab/apart"
)

// bare is set, to a test's name, in the process that runs that test without its mark.
const bare = "TRUNKLINE_UNMARKED_TEST"

// Bug runs a deterministic test that must fail with symptom in its output. Once the test passes, Bug
// fails, so that the mark cannot outlive the bug. It must be all that its caller does.
func Bug(t *testing.T, page, symptom string, test func(*testing.T)) {
	t.Helper()
	out, failed, marked := run(t, test)
	switch {
	case !marked:
	case !failed:
		t.Errorf("journal/%s.md no longer shows: remove the mark and the known issue", page)
	case !strings.Contains(out, symptom):
		t.Errorf("this failed without %q, so not by journal/%s.md:\n%s", symptom, page, out)
	default:
		t.Logf("failed as expected, by journal/%s.md:\n%s", page, out)
	}
}

// run runs the calling test again in a process of its own, where it may fail or panic. There it calls
// test, and marked is false.
func run(t *testing.T, test func(*testing.T)) (out string, failed, marked bool) {
	if apart.Inside(t, bare) {
		test(t)
		return "", false, false
	}
	out, failed = apart.Run(t, bare)
	return out, failed, true
}

// Package needs decides what a test does when a program is missing, or when it takes long.
package needs

import (
	"os"
	"testing"
)

// Wide reports whether every test must run, with its wider range of seeds. CI sets that.
func Wide() bool { return os.Getenv("TRUNKLINE_WIDE") != "" }

// Program takes the error of a search for one. The test is then skipped, or with Wide fails.
func Program(t testing.TB, missing error) {
	t.Helper()
	switch {
	case missing == nil:
	case Wide():
		t.Fatal(missing)
	default:
		t.Skip("skipped:", missing)
	}
}

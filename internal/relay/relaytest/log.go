package relaytest

import (
	"bytes"
	"testing"

	"trunkline/internal/edge"
)

// testLog takes a relay's log, and fails the test at a panic that the relay has outlived.
type testLog struct{ t testing.TB }

func (l testLog) Write(lines []byte) (int, error) {
	if bytes.Contains(lines, []byte(edge.PanicMessage)) {
		l.t.Error("a relay has panicked: see its log")
	}
	return l.t.Output().Write(lines)
}

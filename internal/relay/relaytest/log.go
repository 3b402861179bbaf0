package relaytest

import (
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"testing"

	"trunkline/internal/edge"
)

// testLog takes a relay's log, and fails the test at a panic that the relay has outlived.
type testLog struct {
	t  testing.TB
	to io.Writer
}

func (c *Cluster) logWriter() io.Writer { return testLog{c.t, cmp.Or(c.Log, c.t.Output())} }

func (c *Cluster) logger() *slog.Logger { return slog.New(slog.NewTextHandler(c.logWriter(), nil)) }

func (l testLog) Write(lines []byte) (int, error) {
	if bytes.Contains(lines, []byte(edge.PanicMessage)) {
		l.t.Error("a relay has panicked: see its log")
	}
	return l.to.Write(lines)
}

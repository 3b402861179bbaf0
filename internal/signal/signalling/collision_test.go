package signalling

import (
	"errors"
	"slices"
	"testing"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestOnlyASenderWhoseIDIsTakenResumesWithNewOnes(t *testing.T) {
	for cause, taken := range map[error]bool{feed.ErrIDTaken: true, errors.New(feed.ErrIDTaken.Error()): false} {
		w := readyWorld(t)
		first := w.join(w.token("ada"), "")
		before, sent := first.conn.session.identify(everyKind), len(first.got)
		w.attachment.Lost(protocol.TimedOut, cause)
		w.run(0)
		if renewed := first.got[sent].Type == protocol.ResumeToken; renewed != taken || first.got[len(first.got)-1].Reason != protocol.TimedOut {
			t.Errorf("after %q it has a new token: %t, and is told %q", cause, renewed, first.got[len(first.got)-1].Reason)
		}
		if after := w.join(w.token("ada"), first.resume).conn.session.identify(everyKind); slices.Equal(after, before) == taken {
			t.Errorf("after %q its sources are %v, and were %v", cause, after, before)
		}
	}
}

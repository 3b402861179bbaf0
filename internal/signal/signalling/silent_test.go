package signalling

import (
	"testing"

	"trunkline/internal/store/session"
)

func TestASilentSenderIsConfirmedOnlyByItsSessionsMajority(t *testing.T) {
	for _, outcome := range []error{nil, session.ErrNoQuorum, session.ErrSuperseded} {
		w := readyWorld(t)
		w.join(w.token("ada"), "")
		w.outcome = outcome
		w.attachment.Silent(w.now)
		if w.run(0); (len(w.confirmed) == 1) != (outcome == nil) {
			t.Errorf("after %v it was confirmed %d times", outcome, len(w.confirmed))
		}
	}
}

package session

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// shrinkAndRestart has two of a cell of five leave, and then restarts all other relays.
func (r *virtualRig) shrinkAndRestart() {
	r.leave(r.relays[3:5]...)
	r.start(r.staying()...)
	r.run(3 * time.Second)
}

func (r *virtualRig) wantFirstView(token string) {
	if _, version, err := r.resume(r.relays[6], token, Events{}); err != nil || version != 1 {
		r.t.Errorf("view %d: %v", version, err)
	}
}

func TestASessionThatItsLeaversNeverHadOutlastsAPowerCut(t *testing.T) {
	known.Bug(t, "bug-too-few-last-copies-after-a-restart", "out of reach", func(t *testing.T) {
		r := startVirtual(t, 5, 3)
		token := r.writeWithout(r.relays[0].store.Create(meeting, Events{}), 1, r.relays[3:5]...)
		r.shrinkAndRestart()
		r.wantFirstView(token)
	})
}

func TestASessionOutlastsAPowerCutBetweenTwoWavesOfLeaves(t *testing.T) {
	known.Bug(t, "bug-too-few-last-copies-after-a-restart", "out of reach", func(t *testing.T) {
		r := startVirtual(t, 5, 3)
		token := r.away()
		r.shrinkAndRestart()
		r.leave(r.relays[:2]...)
		r.wantFirstView(token)
	})
}

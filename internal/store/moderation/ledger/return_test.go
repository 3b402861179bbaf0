package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/lab/known"
)

// muteAfterAReturn takes back a relay that had left, and has a mute acknowledged once that serves the meeting.
// The mute's issuer hears of the return late.
func muteAfterAReturn(t *testing.T, late time.Duration) (w *world, issuer, back *relay) {
	w = withFullLogs(t, 1, 1, 4, 1)
	issuer, back, all := w.relays[0], w.relays[3], w.layout
	for _, r := range w.relays[:3] {
		r.node.Reload(all.Only(func(relay cluster.Relay) bool { return relay.ID != back.ID }))
	}
	w.layout = new(*all)
	w.layout.Unadmitted = true
	w.start(back)
	for _, r := range w.relays[1:] {
		r.node.Reload(all)
	}
	w.after(late, func() { issuer.node.Reload(all) })
	w.within(late+3*time.Second, "catching up", func() bool { return back.node.Knows(w.now, mute.Meeting) })
	back.node.Use(w.now, mute.Meeting, +1)

	w.mustWrite(issuer, Write{Question: mute, Yes: true})
	return w, issuer, back
}

func wantMuteOrUnreached(t *testing.T, late time.Duration) {
	w, issuer, back := muteAfterAReturn(t, late)
	if !back.node.Lookup(mute).Yes && !slices.Contains(issuer.node.Unreached(mute), back.Name) {
		t.Errorf("%s lacks the mute, and is not named as unreached", back.Name)
	}
	w.within(10*time.Second, "the mute's spread", w.allSay(mute, true))
}

func wantOutdatedWriteRefused(t *testing.T, late time.Duration) {
	w, issuer, back := muteAfterAReturn(t, late)
	named := slices.Contains(issuer.node.Unreached(mute), back.Name)
	if err := w.write(back, Write{Question: mute, IfSeen: true}); !named && !errors.Is(err, ErrChanged) {
		t.Errorf("an unmute on an outdated version got %v", err)
	}
}

func TestAMuteReachesARelayThatIsBack(t *testing.T) {
	wantMuteOrUnreached(t, 0)
	wantOutdatedWriteRefused(t, 0)
}

func TestAMuteReachesARelayWhoseReturnItsIssuerHasMissed(t *testing.T) {
	known.Bug(t, "bug-a-push-leaves-out-a-relay-that-is-back", "is not named as unreached", func(t *testing.T) { wantMuteOrUnreached(t, 2*time.Second) })
}

func TestARelayWhoseReturnWasMissedRefusesAnOutdatedVersion(t *testing.T) {
	known.Bug(t, "bug-a-push-leaves-out-a-relay-that-is-back", "outdated version got <nil>", func(t *testing.T) { wantOutdatedWriteRefused(t, 2*time.Second) })
}

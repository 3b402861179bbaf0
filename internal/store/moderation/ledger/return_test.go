package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// takeOutAndRestart has a relay leave and start again. It returns the layout that takes it back.
func (w *world) takeOutAndRestart(back *relay) *cluster.Layout {
	with, without := new(*w.layout), w.layout.Only(func(relay cluster.Relay) bool { return relay.ID != back.ID })
	without.Roster, with.Roster = 2, 3
	for _, r := range w.relays {
		if r != back {
			r.node.Reload(without)
		}
	}
	w.layout = new(*with)
	w.layout.Unadmitted, w.layout.Roster = true, without.Roster
	w.start(back)
	return with
}

// muteAfterAReturn takes back a relay that had left, and has a mute acknowledged once that serves the meeting.
// The mute's issuer hears of the return late.
func muteAfterAReturn(t *testing.T, late time.Duration) (w *world, issuer, back *relay) {
	w = withFullLogs(t, 1, 1, 4, 1)
	issuer, back = w.relays[0], w.relays[3]
	all := w.takeOutAndRestart(back)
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
	wantMuteOrUnreached(t, 2*time.Second)
}

func TestARelayWhoseReturnWasMissedRefusesAnOutdatedVersion(t *testing.T) {
	wantOutdatedWriteRefused(t, 2*time.Second)
}

func TestAnAcknowledgementWaitsForARelayOfWhichItsIssuerHearsMeanwhile(t *testing.T) {
	w, issuer, back := muteAfterAReturn(t, 400*time.Millisecond)
	if unreached := issuer.node.Unreached(mute); len(unreached) > 0 || !back.node.Lookup(mute).Yes {
		t.Errorf("%v are unreached, and %s has %v", unreached, back.Name, back.node.Lookup(mute))
	}
	if err := w.write(back, Write{Question: mute, IfSeen: true}); !errors.Is(err, ErrChanged) {
		t.Errorf("an unmute on an outdated version got %v", err)
	}
}

func TestARosterThatDoesNotComeLeavesNewRelaysUnreached(t *testing.T) {
	w, issuer, _ := muteAfterAReturn(t, 10*time.Second)
	if got := issuer.node.Unreached(mute); !slices.Equal(got, []string{newcomers}) {
		t.Errorf("%v are unreached", got)
	}
	w.within(10*time.Second, "the last receipt", func() bool { return len(issuer.node.Unreached(mute)) == 0 })
}

func TestARelayThatAloneKnowsOfItsReturnCountsAsUnreached(t *testing.T) {
	w := withFullLogs(t, 1, 1, 4, 1)
	issuer, back := w.relays[0], w.relays[3]
	back.node.Reload(w.takeOutAndRestart(back))
	w.within(3*time.Second, "catching up", func() bool { return back.node.Knows(w.now, mute.Meeting) })
	w.mustWrite(issuer, Write{Question: mute, Yes: true})
	if got := issuer.node.Unreached(mute); !slices.Equal(got, []string{newcomers}) {
		t.Errorf("%v are unreached", got)
	}
}

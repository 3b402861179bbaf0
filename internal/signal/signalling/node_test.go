package signalling

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/store/quorum"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestAnExpiredTokenFailsOverAllThroughALongMeeting(t *testing.T) {
	for _, outcome := range []error{nil, session.ErrNoQuorum} {
		w := readyWorld(t)
		entry := w.token("ada")
		p := w.join(entry, "")
		w.outcome = outcome
		// It stays for hours, moves again and again before a statement is due, and is away for as long as a session lasts.
		stays := append([]time.Duration{3 * time.Hour}, slices.Repeat([]time.Duration{3 * time.Second}, 100)...)
		for i, stay := range stays {
			w.run(stay)
			p.conn.Disconnected()
			if i%50 == 0 {
				w.run(quorum.Lease)
			}
			p = w.join(entry, p.resume)
			p.want(1, map[error]protocol.Reason{session.ErrNoQuorum: protocol.NoQuorum}[outcome])
		}
		if w.attached != 1+len(stays) {
			t.Errorf("%d of %d joins had media", w.attached, 1+len(stays))
		}
	}
}

func TestAnExpiredTokenGetsNoMediaLongAfterItsSession(t *testing.T) {
	w := readyWorld(t)
	entry := w.token("ada")
	p := w.join(entry, "")
	p.conn.Disconnected()
	w.run(3 * time.Minute)
	w.outcome = session.ErrNoQuorum
	parts := strings.Split(p.resume, sealSeparator)
	parts[1] = strconv.FormatInt(w.node.date().Unix(), 10)
	others := w.join(w.token("bo"), "").resume
	for _, resume := range []string{p.resume, strings.Join(parts, sealSeparator), parts[0], others} {
		w.join(entry, resume).want(1, protocol.BadToken)
	}
	if w.attached != 2 {
		t.Errorf("%d joins had media, and 2 had a right to", w.attached)
	}
	w.outcome = nil
	w.join(w.token("ada"), parts[0]).want(1, "")
}

func TestTriesToResumeAnEndedSessionDoNotKeepItsStatementFresh(t *testing.T) {
	for _, hangsUpFirst := range []bool{false, true} {
		w := readyWorld(t)
		entry := w.token("ada")
		p := w.join(entry, "")
		w.run(2 * time.Minute)
		w.outcome, w.silent = session.ErrEnded, hangsUpFirst
		for resume := p.resume; ; resume = p.resume {
			p.conn.Disconnected()
			w.run(30 * time.Second)
			p = w.join(entry, resume)
			w.run(time.Second)
			if p.resume == "" {
				break
			}
			if w.attached > 10 {
				t.Fatal("it is still let in after five minutes")
			}
		}
		p.want(1, protocol.BadToken)
	}
}

func TestAnIdleClientHearsFromItsRelayBeforeAProxyGivesUp(t *testing.T) {
	w := readyWorld(t)
	p := w.join(w.token("ada"), "")
	w.run(10 * time.Minute)
	times := append(slices.Clone(p.gotAt), w.now)
	for i := range p.gotAt {
		if gap := times[i+1].Sub(times[i]); gap >= 30*time.Second {
			t.Fatalf("nothing was sent for %v", gap)
		}
	}
}

func TestOneSubjectCannotFillARelay(t *testing.T) {
	w := readyWorld(t)
	entry := w.token("ada")
	first := w.join(entry, "")
	for range 15 {
		w.join(entry, "").want(1, "")
	}
	w.join(w.token("ada"), "").want(1, protocol.Full)
	w.join(entry, first.resume).want(1, protocol.Full)
	_, err := w.node.Admit(w.now, GuestRequest{Meeting: "m", Token: entry, Offer: must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})).SDP, Stage: &protocol.Tile{}})
	if Reason(err) != protocol.Full {
		t.Errorf("a player got %v", err)
	}
	w.join(w.token("bo"), "").want(1, "")
	first.conn.Disconnected()
	w.join(entry, first.resume).want(1, "")
}

func TestAJoinWaitsForRulingsAndHasItsReplyInTime(t *testing.T) {
	w := newWorld(t)
	early := w.join(w.token("ada"), "")
	w.run(time.Second)
	late := w.join(w.token("bo"), "")
	w.run(1500 * time.Millisecond)
	early.want(1, protocol.Overloaded)
	if w.attached != 0 || !late.got[0].Starting {
		t.Errorf("%d clients had media before the rulings, and the hello was %+v", w.attached, late.got[0])
	}
	w.silent = true
	w.node.SetRulingsCurrent(w.now)
	w.run(time.Second)
	late.want(1, protocol.NoQuorum)
	if w.attached != 1 {
		t.Errorf("%d clients have media", w.attached)
	}
}

func TestAJoinWaitsForItsMeetingsRulings(t *testing.T) {
	w := readyWorld(t)
	w.unfetched = true
	early := w.join(w.token("ada"), "")
	w.run(2 * time.Second)
	late := w.join(w.token("bo"), "")
	late.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: &protocol.View{Version: 1}}})
	w.node.Retry(w.now)
	w.run(500 * time.Millisecond)
	if early.want(1, protocol.Overloaded); w.attached != 0 {
		t.Errorf("%d clients had media before the rulings", w.attached)
	}
	w.unfetched = false
	w.node.Retry(w.now)
	w.run(0)
	late.want(1, "")
	late.want(2, "")
	served := w.using
	if late.conn.Disconnected(); served != 1 || w.using != 0 {
		t.Errorf("the meeting had %d clients, and then %d", served, w.using)
	}
}

func TestAViewThatIsSavedLateHasOnlyItsRefusal(t *testing.T) {
	w := readyWorld(t)
	p := w.join(w.token("ada"), "")
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: &protocol.View{Version: 1}}})
	saved := w.tasks
	w.tasks = nil
	w.run(2500 * time.Millisecond)
	w.tasks = saved
	w.run(0)
	p.want(2, protocol.NoQuorum)
}

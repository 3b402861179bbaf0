package moderation

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// This relay's clock and the issuer's are 4 s ahead of the other two. One of those has a host end the meeting.
func TestAnEndingVoidsATokenThatARelayWithAFastClockWasShown(t *testing.T) {
	s, err := Open(Config{
		Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}, {ID: 3}}}}}, Self: 1, Dir: t.TempDir(),
		SendRulings: func(cluster.RelayID, []byte) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	theirs := func() time.Time { return time.Now().Add(-4 * time.Second) }
	const tagSenderDate, tagEcho = 16, 19
	for _, other := range []cluster.RelayID{2, 3} {
		message := tagged.Writer{}.Uint(tagEcho, uint64(mono.Now()))
		s.HandleRulings(other, message.Uint(tagSenderDate, uint64(ledger.DateOf(theirs()))))
	}
	bo := ada
	bo.Issued = time.Now()
	s.Standing(bo)
	ending := ledger.Ruling{Question: ledger.Question{Meeting: bo.Meeting, Topic: ledger.Ended}, Yes: true, At: ledger.DateOf(theirs().Add(hostsLead))}
	s.do(func(now mono.Time) { s.ledger.Issue(now, ending, func([]string, error) {}) })
	for began := time.Now(); s.Standing(bo).Barred != protocol.MeetingEnded; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 5*time.Second {
			t.Fatal("the token is still good")
		}
	}
}

func TestAnEndingSetsAsideARulingThatIsDatedAfterIt(t *testing.T) {
	s, outcome := ruledAhead(t, ada.Subject, true), make(chan error)
	if err := s.Submit(Request{Meeting: ada.Meeting, Message: &protocol.Message{Type: protocol.EndMeeting}, Arrived: mono.Now()}, func(o Outcome) { outcome <- o.Err }); err != nil {
		t.Fatal(err)
	}
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
	later := ada
	later.Issued = time.Now().Add(token.ClockSkew)
	if barred := s.Standing(later).Barred; barred != "" {
		t.Errorf("in the next meeting she is barred as %s", barred)
	}
}

// This relay's clock is 4 s behind the other's, which ended the meeting a second ago.
func TestAnEndingThatASlowClockHearsLateLeavesTheNextMeetingAlone(t *testing.T) {
	s, err := Open(Config{
		Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}}}}}, Self: 1, Dir: t.TempDir(),
		SendRulings: func(cluster.RelayID, []byte) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	const tagSenderDate = 16
	next := ada
	next.Issued = time.Now().Add(4 * time.Second)
	s.HandleRulings(2, tagged.Writer{}.Uint(tagSenderDate, uint64(ledger.DateOf(next.Issued))))
	s.Standing(next)
	ending := ledger.Ruling{Question: ledger.Question{Meeting: next.Meeting, Topic: ledger.Ended}, Yes: true, At: ledger.DateOf(next.Issued.Add(-time.Second))}
	if s.shown.missedBy(ending) != 0 {
		t.Error("it voids a token of the next meeting")
	}
}

// The race detector shows this.
func TestDatesAreReadWhileClocksAreHeard(t *testing.T) {
	s, heard := ruledAhead(t, "bo", false), make(chan struct{})
	const tagSenderDate = 16
	go func() {
		defer close(heard)
		for range 1000 {
			s.HandleRulings(2, tagged.Writer{}.Uint(tagSenderDate, uint64(ledger.DateOf(time.Now()))))
		}
	}()
	for {
		if began := ledger.DateOf(time.Now()); ledger.Date(s.HandDate())+1000 < began {
			t.Error("a hand is dated in the past")
		}
		select {
		case <-heard:
			return
		default:
		}
	}
}

func TestTheSlowRelayOfAPairKnowsTheLaterDate(t *testing.T) {
	s, right := ruledAhead(t, "bo", false), time.Now().Add(time.Hour)
	const tagSenderDate = 16
	s.HandleRulings(2, tagged.Writer{}.Uint(tagSenderDate, uint64(ledger.DateOf(right))))
	if behind := right.Sub(s.Date()); behind > time.Second {
		t.Errorf("it judges tokens by a date that is %v behind", behind)
	}
}

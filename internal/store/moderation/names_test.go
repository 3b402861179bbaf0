package moderation

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var ada = token.Claims{Meeting: "m", Subject: "https://0.test#42", Issuer: "https://0.test", Sub: "42", Role: token.Speaker}

// ruledAhead is a store where a relay whose clock is 3 s ahead has just ruled.
func ruledAhead(t *testing.T, participant string, yes bool) *Store {
	s := new(group).open(t, Config{
		Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}, Self: 1, Dir: t.TempDir(),
		Issuers: func() []string { return []string{ada.Issuer, "https://1.test"} },
	})
	question := ledger.Question{Meeting: ada.Meeting, Participant: participant, Topic: ledger.Removed}
	s.do(func(now mono.Time) {
		s.ledger.Issue(now, ledger.Ruling{Question: question, Yes: yes, At: ledger.DateOf(time.Now().Add(3 * time.Second))}, func([]string, error) {})
	})
	return s
}

func TestARulingOverrulesAKnownOneUnderItsHoldersOtherName(t *testing.T) {
	for readmitted, removed := range map[string]string{ada.Sub: ada.Subject, ada.Subject: ada.Sub} {
		s := ruledAhead(t, readmitted, false)
		if _, err := s.Rule(t.Context(), ada.Meeting, &protocol.Message{Type: protocol.Remove, Participant: removed}); err != nil {
			t.Fatal(err)
		}
		if s.Standing(ada).Barred != protocol.Removed {
			t.Errorf("the removal of %s is acknowledged, and does not hold", removed)
		}
	}
}

func TestHostsSeeAReadmissionUnderTheSub(t *testing.T) {
	s := ruledAhead(t, ada.Sub, false)
	s.do(func(now mono.Time) {
		removed := ledger.Question{Meeting: ada.Meeting, Participant: ada.Subject, Topic: ledger.Removed}
		s.ledger.Issue(now, ledger.Ruling{Question: removed, Yes: true, At: ledger.DateOf(time.Now())}, func([]string, error) {})
	})
	list := s.hostList(ada.Meeting, attendance.Roll{Present: []attendance.Attendee{s.Standing(ada).Attendee(ada, 0)}})
	if len(list.People) != 1 || !list.People[0].Present || list.People[0].Removed {
		t.Errorf("she is in the meeting, and hosts see %+v", list.People)
	}
}

func TestAHashedFullNameIsMatchedWithItsSub(t *testing.T) {
	long := ada
	long.Sub = strings.Repeat("4", 120)
	long.Subject = token.FullName(long.Issuer, long.Sub)

	s := ruledAhead(t, long.Sub, true)
	list := s.hostList(long.Meeting, attendance.Roll{Present: []attendance.Attendee{{Participant: long.Subject}}})
	if !list.People[0].Removed {
		t.Errorf("she is removed by her sub, and hosts see %+v", list.People[0])
	}
	if _, err := s.Rule(t.Context(), long.Meeting, &protocol.Message{Type: protocol.Readmit, Participant: long.Subject}); err != nil {
		t.Fatal(err)
	}
	if s.Standing(long).Barred != "" {
		t.Error("her readmission is acknowledged, and does not hold")
	}
}

func TestARemovalBySubStopsTheSourceOfAProviderThatHasBeenDropped(t *testing.T) {
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // a bubble begins before package mono's zero
		var dropped, forbidden atomic.Bool
		s := new(group).open(t, Config{
			Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}, Self: 1, Dir: t.TempDir(),
			Issuers: func() []string { return map[bool][]string{false: {ada.Issuer}}[dropped.Load()] },
			Forbid: func(_, name string, _ func(media.Kind, bool) bool) {
				forbidden.CompareAndSwap(false, name == ada.Subject)
			},
		})
		<-s.Current()
		dropped.Store(true)
		if _, err := s.Rule(t.Context(), ada.Meeting, &protocol.Message{Type: protocol.Remove, Participant: ada.Sub}); err != nil || !forbidden.Load() {
			t.Errorf("her source stays listed, and the error is %v", err)
		}
	})
}

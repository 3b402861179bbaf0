package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// heldRulings leaves a request's outcome to the test.
type heldRulings struct {
	Rulings
	done func(moderation.Outcome)
}

func (*heldRulings) WatchList(string) func() { return func() {} }

func (*heldRulings) Attend(string, attendance.Attendee) func() { return func() {} }

func (*heldRulings) Version(string) uint64 { return 0 }

func (r *heldRulings) Submit(_ moderation.Request, done func(moderation.Outcome)) error {
	r.done = done
	return nil
}

func TestAHostsWaitCountsFromWhenItsEndingWasDated(t *testing.T) {
	w, store := readyWorld(t), new(heldRulings)
	w.Rulings = store
	host := w.join(must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Host, Expires: epoch.Add(2 * time.Hour)})), "")
	host.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.EndMeeting, ID: 2, Waits: true}})
	w.run(30 * time.Millisecond)
	outcome := moderation.Outcome{Version: 1_000_250, Began: w.now}
	w.run(2 * time.Second)
	store.done(outcome)
	w.run(0)
	host.want(2, "")
	if wait := host.got[slices.IndexFunc(host.got, func(m *protocol.Message) bool { return m.ID == 2 })].WaitMs; wait != 3750 {
		t.Errorf("2 s after a date of 0.25 s past the second, the wait is %d ms", wait)
	}
}

// endedRulings has had an ending once generation is set.
type endedRulings struct {
	Rulings
	generation uint64
}

func (r *endedRulings) Standing(claims token.Claims) moderation.Standing {
	if r.generation == 0 {
		return moderation.Standing{Role: claims.Role}
	}
	return moderation.Standing{Barred: protocol.MeetingEnded}
}

func TestAPostBetweenAnEndingAndItsNewsGoesToNoMeeting(t *testing.T) {
	w, tasks := readyWorld(t), 0
	store := &endedRulings{Rulings: w}
	w.node.config.Rulings = store
	w.node.config.Activity = Activity{Do: func(func(mono.Time, *activity.Node)) { tasks++ }, Generation: func(string) uint64 { return store.generation }}
	ada := w.join(w.token("ada"), "")
	ada.conn.session.follow(true)
	store.generation, tasks = 7, 0
	ada.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Post, ID: 2}})
	w.run(0)
	if ada.want(2, protocol.MeetingEnded); tasks > 0 {
		t.Error("the activity was given it")
	}
}

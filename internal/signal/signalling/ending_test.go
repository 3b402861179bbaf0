package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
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

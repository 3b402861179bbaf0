package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/feed"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/protocol"
)

func (record) InUse()               {}
func (record) End(done func(error)) { done(nil) }

func (*world) Attend(string, attendance.Attendee) func() { return func() {} }

// seated lists the names that a client has been told of.
func (p *peer) seated() (names []string) {
	var seats []protocol.Seat
	for _, m := range p.got {
		if m.Type == protocol.Seats {
			seats = slices.DeleteFunc(seats, func(seat protocol.Seat) bool { return m.Full || slices.Contains(m.Vacated, seat.ID) })
			seats = append(seats, m.Seats...)
		}
	}
	for _, seat := range seats {
		names = append(names, seat.Name)
	}
	return names
}

func TestASpeakerWhoSendsNothingHasASeat(t *testing.T) {
	w := readyWorld(t)
	w.node.config.Sit = func(who feed.Source, taken bool) {
		w.node.SetSeat(who.Meeting, protocol.Seat{ID: uint32(who.ID), Name: who.Name}, taken)
	}
	speaker := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Name: "Ada", Role: token.Speaker, Expires: epoch.Add(24 * time.Hour)}))
	join := func(entry string, seated bool) *peer {
		p := w.joinWith(protocol.Message{Token: entry, Seated: seated})
		w.attachment.Connected()
		w.run(0)
		return p
	}
	sees := func(p *peer, want ...string) {
		t.Helper()
		if got := p.seated(); !slices.Equal(got, want) {
			t.Fatalf("the seats are %v, want %v", got, want)
		}
	}
	early, plain := join(w.token("bo"), true), join(w.token("cy"), false)
	sees(early)
	ada := join(speaker, true)
	late := join(w.token("di"), true)
	sees(early, "Ada")
	sees(late, "Ada")
	sees(plain)

	t.Log("a resume that leaves before its media is up")
	again := w.joinWith(protocol.Message{Token: speaker, Resume: ada.resume, Seated: true})
	again.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Leave, ID: 2}})
	w.run(0)
	sees(early)

	w.node.Close()
	if len(w.node.stages) > 0 {
		t.Errorf("%d stages are kept with no client", len(w.node.stages))
	}
}

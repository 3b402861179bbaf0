package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// resumingStore answers a resume when it is told to, and takes writes by the real store's rule.
type resumingStore struct {
	record
	saved   session.State
	began   time.Time
	events  session.Events
	resumed func(session.State, error)
}

func (s *resumingStore) Create(string, session.Events) Session { return s }

func (s *resumingStore) Resume(_, _ string, events session.Events, done func(session.State, error)) (Session, error) {
	s.events, s.resumed = events, done
	return s, nil
}

func (s *resumingStore) Write(state session.State, done func(error)) {
	if state.View.Version < s.saved.View.Version {
		done(session.ErrSuperseded)
		return
	}
	s.saved = state
	done(nil)
}

func (s *resumingStore) finish() {
	s.events.Found(s.saved)
	s.resumed(s.saved, nil)
	s.world.run(0)
}

// resumingRulings lets a speaker be listed.
type resumingRulings struct{ Rulings }

func (resumingRulings) Attend(string, attendance.Attendee) func() { return func() {} }

func resumingWorld(t *testing.T, saved session.State) (*world, *resumingStore) {
	w := readyWorld(t)
	store := &resumingStore{record: record{world: w}, saved: saved}
	w.node.config.Sessions, w.node.config.Rulings = store, resumingRulings{w}
	return w, store
}

// The client had stopped publishing its camera, and that was acknowledged. Its resume first hears from a member that missed
// that write, as two of five do for up to 20 s, and then from a majority.
func TestAnOldCopyDoesNotBringBackAWithdrawnPublication(t *testing.T) {
	view := protocol.View{Version: 1}
	w, store := resumingWorld(t, session.State{Meeting: "m", View: view})
	offer := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2, Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
	entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Speaker, Expires: epoch.AddDate(1, 0, 0)}))
	p := w.joinWith(protocol.Message{Token: entry, Resume: "stored", Offer: offer.SDP})

	store.events.Found(session.State{Meeting: "m", View: view, Publications: []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}}})
	w.run(0)
	store.finish()

	p.want(1, "")
	ack := p.got[slices.IndexFunc(p.got, func(m *protocol.Message) bool { return m.Type == protocol.Ack })]
	if len(ack.Publish)+len(store.saved.Publications) > 0 {
		t.Errorf("the session had no publications; the ack has %v, and %v is now saved", ack.Publish, store.saved.Publications)
	}
}

// docs/protocol.md: "A lower version, or the same with other content, is refused as superseded."
func TestAViewBehindAResumeIsJudgedByTheSavedOne(t *testing.T) {
	for name, version := range map[string]uint64{"lower": 2, "the same": 5} {
		t.Run(name, func(t *testing.T) {
			acknowledged := protocol.View{Version: 5, Tiles: []protocol.Tile{{Source: 71}}}
			w, store := resumingWorld(t, session.State{Meeting: "m", View: acknowledged})
			p := w.join(w.token("ada"), "stored")
			other := &protocol.View{Version: version, Tiles: []protocol.Tile{{Source: 99}}}
			p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: other}})
			store.finish()

			if !sameView(&store.saved.View, &acknowledged) {
				t.Errorf("the acknowledged view %v was replaced by %v", acknowledged, store.saved.View)
			}
			p.want(2, protocol.Superseded)
		})
	}
}

func TestAResumeWithNoQuorumGivesTheStoreWhatWasRestated(t *testing.T) {
	for name, inJoin := range map[string]bool{"in the join": true, "after it": false} {
		w, store := resumingWorld(t, session.State{})
		join, view := protocol.Message{Token: w.token("ada"), Resume: "stored"}, &protocol.View{Version: 3}
		if inJoin {
			join.View = view
		}
		p := w.joinWith(join)
		store.resumed(session.State{}, session.ErrNoQuorum)
		w.run(0)
		if !inJoin {
			p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: view}})
		}
		if p.want(1, protocol.NoQuorum); !sameView(&store.saved.View, view) {
			t.Errorf("%s: the store has %v", name, store.saved.View)
		}
	}
}

package office

import (
	"context"
	"errors"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/edge"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// viewer is a client of this relay whose media is on an office relay. It implements signalling.Media.
type viewer struct {
	shard.Attachment
	box      *remote
	id       uint32
	detached bool

	listed        bool                      // it has had a full list of sources
	activeSpeaker feed.ActiveSpeakerChanged // as it was last told
	ahead         bool                      // of its box

	handOvers   []func([]protocol.Mark)
	inspections []func(inspect.Reception)
}

// audience is this relay's viewers of one meeting, in all offices. They are counted here, and not by an office relay's word.
type audience struct {
	watch   feed.Watch
	heads   feed.Heads
	viewers ordered.Map[*viewer, struct{}]
}

func (r *remote) Attach(a shard.Attachment) signalling.Media {
	r.lastViewer++
	v, h := &viewer{Attachment: a, box: r, id: r.lastViewer}, r.hub
	r.viewers.Set(v.id, v)
	v.admit(+1)
	a.Name, a.FullName = "", "" // only a sender's are needed
	a.Notify, a.Troubled, a.Silent, a.Connected, a.Lost = nil, nil, nil, nil, nil
	v.send(message{Attach: &a})

	all := h.audiences.Get(a.Meeting)
	if all == nil {
		all = &audience{watch: feed.Watch{Meeting: a.Meeting}}
		h.audiences.Set(a.Meeting, all)
	}
	all.viewers.Set(v, struct{}{})
	all.heads.Count(v.head(), +1)
	if a.Resumed {
		all.watch.Resumed++
	}
	h.config.Count(all.heads.In(all.watch))
	return v
}

func (v *viewer) head() feed.Head { return feed.Head{Participant: v.Participant, Program: v.Program} }

func (v *viewer) Detach(ended bool) {
	if v.detached {
		return
	}
	v.send(message{Detach: true})
	v.admit(-1)
	v.detached = true
	v.box.viewers.Delete(v.id)

	h := v.box.hub
	all := h.audiences.Get(v.Meeting)
	all.viewers.Delete(v)
	all.heads.Count(v.head(), -1)
	if !ended {
		all.watch.Dropped++
	}
	h.config.Count(all.heads.In(all.watch))
	if all.viewers.Len() == 0 {
		h.audiences.Delete(v.Meeting)
	}
}

// admit counts the viewer towards its office's passes, or no longer.
func (v *viewer) admit(change int) {
	s, g := v.box.site, grant{v.Meeting, countOnly}
	if v.Phase == media.Live {
		g.access = fullAccess
	}
	before := s.admitted.Get(g)
	s.admitted.Set(g, before+change)
	if before+change == 0 {
		s.admitted.Delete(g)
	}
	for _, box := range s.boxes {
		if before == 0 {
			box.sendPass(g)
		}
	}
}

func (v *viewer) send(m message) {
	m.Viewer = v.id
	if !v.detached {
		v.box.send(m)
	}
}

func (v *viewer) lose(detail string) {
	if lost := v.Lost; lost != nil {
		v.Lost = nil
		lost(protocol.TimedOut, errors.New(detail))
	}
}

func (v *viewer) receive(m *message) {
	switch {
	case m.Connected && v.Connected != nil:
		v.Connected()
		v.Connected = nil
	case m.Lost != "":
		v.lose(m.Lost)
	case m.Troubles != nil && v.Troubled != nil:
		v.Troubled(*m.Troubles)
	case m.Marks != nil && len(v.handOvers) > 0:
		v.handOvers[0](*m.Marks)
		v.handOvers = v.handOvers[1:]
	case m.Reception != nil && len(v.inspections) > 0:
		v.inspections[0](*m.Reception)
		v.inspections = v.inspections[1:]
	}
}

// notify passes an office relay's notice on, with only the fields that a shard sets.
func (r *remote) notify(m *protocol.Message, viewers []uint32) {
	if m.Type != protocol.Sources && m.Type != protocol.Floor && m.Type != protocol.Count && m.Type != protocol.Status {
		return
	}
	n := notice.New(protocol.Message{
		Type: m.Type, Sources: m.Sources, Gone: m.Gone, GoneIn: m.GoneIn, Full: m.Full, Source: m.Source,
		Pinned: m.Pinned, Claim: m.Claim, Count: m.Count, Layer: m.Layer, Thinned: m.Thinned, Reason: m.Reason,
	})
	for _, id := range viewers {
		if v := r.viewers.Get(id); v != nil {
			v.notify(n)
		}
	}
}

// HandleCount takes an event of the tap of that name. Viewers hear of a new speaker from here, two crossings of the line before their box could tell them.
func (h *Hub) HandleCount(event feed.Event) {
	activeSpeaker, ok := event.(feed.ActiveSpeakerChanged)
	if !ok || activeSpeaker.Source == 0 || h.audiences.Get(activeSpeaker.Meeting) == nil {
		return
	}
	n := notice.New(protocol.Message{Type: protocol.Floor, Source: activeSpeaker.Source, Pinned: activeSpeaker.Pinned, Claim: activeSpeaker.Claim})
	for v := range h.audiences.Get(activeSpeaker.Meeting).viewers.All() {
		if v.listed && v.Phase == media.Live && v.activeSpeaker.Claim != 0 && activeSpeaker.Claim > v.activeSpeaker.Claim && activeSpeaker.Source != v.activeSpeaker.Source {
			v.notify(n)
			v.ahead = true
		}
	}
}

// notify leaves out the floors that the office relay tells of while it catches up with this relay's word.
func (v *viewer) notify(n *edge.Notice) {
	v.listed = v.listed || n.Full
	if n.Type == protocol.Floor {
		told := feed.ActiveSpeakerChanged{Source: n.Source, Pinned: n.Pinned, Claim: n.Claim}
		v.ahead = v.ahead && n.Source != 0 && n.Claim < v.activeSpeaker.Claim
		if v.ahead || told == v.activeSpeaker && n.Source != 0 {
			return
		}
		v.activeSpeaker = told
	}
	v.Notify(n)
}

func (v *viewer) SetView(view protocol.View) { v.send(message{View: &view}) }

func (v *viewer) SetLanguage(language string) { v.send(message{Language: &language}) }

func (v *viewer) TakeOver(marks []protocol.Mark) { v.send(message{TakeOver: &marks}) }

func (v *viewer) HandOver(done func([]protocol.Mark)) {
	v.handOvers = append(v.handOvers, done)
	v.send(message{HandOver: true})
}

func (v *viewer) SetPhase(phase media.Phase, _ []protocol.Publication) {
	if phase == media.Rehearsing {
		v.lose("the backstage is not sent to an office's relay: resume")
	} else if !v.detached {
		v.admit(-1)
		v.Phase = phase
		v.admit(+1)
		v.send(message{Phase: &phase})
	}
}

// FindPin is for one who has become a host. An office relay has no say in a ruling.
func (v *viewer) FindPin(mono.Time, protocol.SourceID, func(edge.PinOutcome)) {
	v.lose("a host is not served by an office's relay: resume, and repeat the request")
}

func (v *viewer) Inspect(ctx context.Context) (inspect.Reception, error) {
	return v.box.hub.config.Await(ctx, func(done func(inspect.Reception)) {
		v.inspections = append(v.inspections, done)
		v.send(message{Inspect: true})
	})
}

// The rest matter only to one who sends.

func (v *viewer) Barrier(done func())                                           { done() }
func (v *viewer) SetCrew(bool)                                                  {}
func (v *viewer) Packets() protocol.Packets                                     { return protocol.Packets{} }
func (v *viewer) Publish([]protocol.Publication)                                {}
func (v *viewer) ExpectSpeaker(protocol.SourceID)                               {}
func (v *viewer) TakeFloor(mono.Time, protocol.SourceID, time.Duration, uint64) {}
func (v *viewer) KeyframeTaken(_, _ string)                                     {}
func (v *viewer) NextSequence(string, map[string]uint16)                        {}
func (v *viewer) Confirm(mono.Time)                                             {}

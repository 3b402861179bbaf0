package clientcore

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// stalledAfter is later than a healthy relay's own notice, and within the three seconds that are promised.
	stalledAfter = 2600 * time.Millisecond
	stallCheck   = 200 * time.Millisecond
	ownDetail    = "noticed by the client"
)

// stalls tells of subscriptions that have no media when no relay does. A relay may be too starved
// to say so, and each new one starts counting afresh.
type stalls struct {
	waits   []wait
	screens []protocol.SourceID
	floor   protocol.SourceID
	checkAt mono.Time
}

// wait is one source of the view.
type wait struct {
	protocol.Tile
	since     mono.Time         // when it was asked for, or last had media
	told      *protocol.Message // the present relay's last status, if that has a reason
	toldAt    mono.Time         // of any relay's
	screen    bool              // it may be still, which a relay does not say while it gives another reason
	announced bool              // by this client
}

func (s *stalls) note(message *protocol.Message, view *protocol.View, now mono.Time) {
	switch message.Type {
	case protocol.Floor:
		s.floor = message.Source
	case protocol.Sources:
		s.screens = slices.DeleteFunc(s.screens, func(id protocol.SourceID) bool { return slices.Contains(message.Gone, id) })
		for _, source := range message.Sources {
			if source.Kind == protocol.Screen && !slices.Contains(s.screens, source.ID) {
				s.screens = append(s.screens, source.ID)
			}
		}
	case protocol.Answer:
		for i := range s.waits {
			s.waits[i].told = nil
		}
	case protocol.Status:
		s.follow(view, now)
		if i := s.find(message.Source); i >= 0 && message.Reason != "" {
			s.waits[i].told, s.waits[i].toldAt, s.waits[i].announced = message, now, false
		} else if i >= 0 {
			s.waits[i] = wait{Tile: s.waits[i].Tile, since: s.waits[i].since}
		}
	default:
	}
}

func (s *stalls) find(id protocol.SourceID) int {
	return slices.IndexFunc(s.waits, func(w wait) bool { return w.Source == id })
}

// follow makes the waits those of a view, which may be nil.
func (s *stalls) follow(view *protocol.View, now mono.Time) {
	var waits []wait
	add := func(tile protocol.Tile) {
		w := wait{since: now}
		if i := s.find(tile.Source); i >= 0 {
			w = s.waits[i]
		}
		w.Tile, w.screen = tile, slices.Contains(s.screens, tile.Source)
		if tile.Source != 0 && !slices.ContainsFunc(waits, func(w wait) bool { return w.Source == tile.Source }) {
			waits = append(waits, w)
		}
	}
	if view != nil {
		if stage := view.Stage; stage != nil {
			add(protocol.Tile{Source: cmp.Or(stage.Source, s.floor), Layer: stage.Layer})
		}
		for _, tile := range view.Tiles {
			add(tile)
		}
	}
	s.waits = waits
}

// explained reports whether a relay has said why no media comes. Its word that none will can overtake the last packets.
func (w *wait) explained() bool {
	return w.toldAt >= w.since || w.told != nil && (w.told.Layer == nil || w.told.Reason == protocol.SourceStill || w.screen)
}

// review returns the status to raise, or nil.
func (w *wait) review(playedAt, now mono.Time) *protocol.Message {
	w.since = max(w.since, playedAt)
	stalled := now.Sub(w.since) >= stalledAfter && !w.explained()
	if stalled == w.announced {
		return nil
	}
	status := &protocol.Message{Type: protocol.Status, Source: w.Source, Layer: new(w.Layer), Detail: ownDetail}
	w.announced = stalled
	if stalled {
		status.Layer, status.Reason = nil, protocol.SourceStalled
	} else if w.told != nil {
		status.Layer, status.Reason = w.told.Layer, w.told.Reason
	}
	return status
}

func (c *Client) watchesStalls() bool {
	return c.config.Hooks.OwnStatus != nil && c.wishes.view != nil && c.established
}

func (c *Client) advanceStalls(now mono.Time) {
	s := &c.stalls
	if !c.watchesStalls() || now < s.checkAt {
		return
	}
	s.checkAt = now.Add(stallCheck)
	s.follow(c.wishes.view, now)
	for i := 0; i < len(s.waits) && !c.ended; i++ {
		if status := s.waits[i].review(c.playout.PlayedAt(s.waits[i].Source), now); status != nil {
			c.config.Hooks.OwnStatus(status)
		}
	}
}

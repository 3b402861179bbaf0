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
	others  []protocol.SourceID // are not in the view, and have a status: the client's own, and microphones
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
	lapsedAt  mono.Time         // when the relay was left whose status the application still holds, or zero
	screen    bool              // it may be still, which a relay does not say while it gives another reason
	announced bool              // by this client
}

func (s *stalls) note(message *protocol.Message, view *protocol.View, now mono.Time) {
	switch message.Type {
	case protocol.Floor:
		s.floor = message.Source
		s.follow(view, now)
	case protocol.Sources:
		s.screens = slices.DeleteFunc(s.screens, func(id protocol.SourceID) bool { return slices.Contains(message.Gone, id) })
		for _, source := range message.Sources {
			if source.Kind == protocol.Screen && !slices.Contains(s.screens, source.ID) {
				s.screens = append(s.screens, source.ID)
			}
		}
	case protocol.Answer:
		s.follow(view, now)
		for i := range s.waits {
			if w := &s.waits[i]; w.told != nil {
				w.told, w.lapsedAt = nil, now
			}
		}
	case protocol.Status:
		s.follow(view, now)
		s.others = slices.DeleteFunc(s.others, func(id protocol.SourceID) bool { return id == message.Source })
		switch i := s.find(message.Source); {
		case i >= 0 && message.Reason != "":
			s.waits[i].told, s.waits[i].toldAt, s.waits[i].lapsedAt, s.waits[i].announced = message, now, 0, false
		case i >= 0:
			s.waits[i] = wait{Tile: s.waits[i].Tile, since: s.waits[i].since}
		case message.Reason != "":
			s.others = append(s.others, message.Source)
		}
	default:
	}
}

func (s *stalls) find(id protocol.SourceID) int {
	return slices.IndexFunc(s.waits, func(w wait) bool { return w.Source == id })
}

// follow makes the waits those of a view, which may be nil.
func (s *stalls) follow(view *protocol.View, now mono.Time) {
	waits := make([]wait, 0, len(s.waits)+1)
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
	w.announced, w.lapsedAt = stalled, 0
	if stalled {
		status.Layer, status.Reason = nil, protocol.SourceStalled
	} else if w.told != nil {
		status.Layer, status.Reason = w.told.Layer, w.told.Reason
	}
	return status
}

// outlived returns the end of an earlier relay's status once the next relay plays the source, since that has nothing to take back.
func (w *wait) outlived(playedAt mono.Time) *protocol.Message {
	if w.lapsedAt == 0 || playedAt <= w.lapsedAt {
		return nil
	}
	w.lapsedAt = 0
	return &protocol.Message{Type: protocol.Status, Source: w.Source, Layer: new(w.Layer), Detail: ownDetail}
}

// noteStatuses takes a message of the home. A new home ends what the last one said of sources outside the view.
func (c *Client) noteStatuses(message *protocol.Message, now mono.Time) {
	s := &c.stalls
	s.note(message, c.desiredState.view, now)
	if message.Type != protocol.Answer {
		return
	}
	for ; len(s.others) > 0 && !c.ended; s.others = s.others[1:] {
		if tell := c.config.Hooks.OwnStatus; tell != nil {
			tell(&protocol.Message{Type: protocol.Status, Source: s.others[0], Detail: ownDetail})
		}
	}
}

// stoodMs is for a Join. The next relay would otherwise count each wait from then.
func (c *Client) stoodMs(now mono.Time) map[protocol.SourceID]uint32 {
	c.stalls.follow(c.desiredState.view, now)
	all := map[protocol.SourceID]uint32{}
	for _, w := range c.stalls.waits[:min(len(c.stalls.waits), c.config.Slots)] {
		w.since = max(w.since, c.playout.PlayedAt(w.Source))
		if stood := now.Sub(w.since); stood >= stallCheck && !w.explained() {
			all[w.Source] = uint32(min(stood, time.Minute).Milliseconds())
		}
	}
	return all
}

func (c *Client) watchesStalls() bool {
	return c.config.Hooks.OwnStatus != nil && c.desiredState.view != nil && c.established
}

func (c *Client) advanceStalls(now mono.Time) {
	s := &c.stalls
	if !c.watchesStalls() || now < s.checkAt {
		return
	}
	s.checkAt = now.Add(stallCheck)
	s.follow(c.desiredState.view, now)
	for i := 0; i < len(s.waits) && !c.ended; i++ {
		w, playedAt := &s.waits[i], c.playout.PlayedAt(s.waits[i].Source)
		if status := cmp.Or(w.review(playedAt, now), w.outlived(playedAt)); status != nil {
			c.config.Hooks.OwnStatus(status)
		}
	}
}

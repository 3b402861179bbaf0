package cascade

import (
	"cmp"
	"math/bits"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A relay can need two things of its parent, each beyond a Seq that it names: a keyframe, for a
// newcomer or a broken chain; or the rest of a stream, after a change of parent. The nearest cache
// answers. A relay that cannot passes one need on for all behind it, and at the source's home it
// becomes a request to the gate. A need that a packet has already met dies on the way.
const (
	// askAgain is how long a need stands before the same one is passed on again.
	askAgain = 200 * time.Millisecond
	// resumeSpan is how long after its last packet a stream is worth going on with.
	resumeSpan = 2 * feed.CacheSpan
)

// need is what a stream asks of its parent.
type need struct {
	keyframe      bool
	keyframeAfter media.Seq
	askedAfter    media.Seq
	askedAt       mono.Time
	rest          position
	bridged       bool // as in mark
	opening       bool // of a voice, for a recorder
	// scene is the newest version of the meeting's pin that a relay behind it has asked under, since sceneAt.
	scene   uint64
	sceneAt mono.Time
}

// mark is where a branch stands in one stream.
type mark struct {
	had           position  // from elsewhere
	from          media.Seq // replayed packets from here on are of use to it; zero for none
	needsRest     bool
	bridged       bool // its old way still brings the stream, so what lacks a ticket here is not lost
	opening       bool // as in need
	needsKeyframe bool
	keyframeAfter media.Seq
	passed        media.Seq // the need has gone on, for a keyframe from here on; or zero
	aside         bool      // it has gone to the branch's new parent too, so only this cache is asked
	replayedAt    mono.Time
	held          media.Seq // see holdsBack
	broken        media.Seq // the last that it has been told will not come
}

func (m *mark) askKeyframe(after media.Seq, aside bool) {
	m.needsKeyframe, m.keyframeAfter, m.passed, m.aside = true, after, 0, aside
}

func (st *stream) askKeyframe(after media.Seq) {
	st.need.keyframe, st.need.keyframeAfter = true, max(st.need.keyframeAfter, after, st.keyframe)
}

func (st *stream) askRest(had position, bridged bool) {
	st.need.bridged = bridged && (st.need.bridged || st.need.rest.after == 0)
	st.need.rest = st.need.rest.and(had)
}

// resume asks for what a stream has missed since it last flowed, if that was lately.
func (st *stream) resume(now mono.Time, bridged bool) {
	st.reask(now) // the parent has dropped any need that came without demand
	if now.Sub(st.newestAt) < resumeSpan {
		st.askRest(st.position(), bridged)
	}
}

// reask puts a need again that has not been met.
func (st *stream) reask(now mono.Time) {
	st.need.keyframe = st.need.keyframe || now.Sub(st.need.askedAt) < feed.KeyframeInterval
	st.need.askedAt = 0
}

func (fw *forwarder) wantKeyframe(now mono.Time, request feed.WantKeyframe) {
	if s := fw.sources.Get(request.Source); s != nil && s.incarnation == request.Incarnation && request.Layer < protocol.LayerCount {
		fw.needKeyframe(now, s, request.Layer, request.After)
	}
}

// needKeyframe asks on behalf of the taps, unless a keyframe that will do has just come or begun to.
func (fw *forwarder) needKeyframe(now mono.Time, s *source, layer protocol.Layer, after media.Seq) {
	st := &s.streams[layer]
	if key := st.at(st.keyframe); key != nil && key.Seq > after && now.Sub(st.keyframeAt) < repairWait {
		return
	}
	st.askKeyframe(after)
	fw.touch(s)
}

// lacksStandIn reports whether a watched layer has paused while the base layer comes but makes no frames, for want
// of a keyframe. The taps see only frames, so they would take it for a still picture.
func (s *source) lacksStandIn() bool {
	base := &s.streams[protocol.Low]
	for layer := protocol.Low + 1; layer < protocol.LayerCount; layer++ {
		st := &s.streams[layer]
		if st.cache.Len() > 0 && base.newestAt.Sub(st.newestAt) > repairWait && s.local().named(s.isActiveSpeaker()).Has(layer) {
			return len(base.recent) == 0 || base.recent[len(base.recent)-1].Ready <= st.newestAt
		}
	}
	return false
}

func (fw *forwarder) receiveNeed(now mono.Time, from *neighbour, f *tagged.Fields) {
	s := fw.sources.Get(readKey(f))
	incarnation, layer, rest, after := uint32(f.Uint(needIncarnation)), protocol.Layer(f.Uint(needLayer)), f.Bool(needRest), readSeq(f, needAfter)
	had := position{after, f.Uint(needMissing)}
	if s != nil && s.entry == nil && s.incarnation == 0 {
		s.incarnation = incarnation // at a new transit relay the need comes ahead of the entry
	}
	if s == nil || s.incarnation != incarnation || layer >= protocol.LayerCount {
		return
	}
	b := s.branch(from)
	if b == nil {
		return
	}
	if m := &b.marks[layer]; rest {
		m.needsRest, m.had, m.bridged, m.opening = true, had, f.Bool(needBridged), f.Bool(needOpening)
	} else {
		m.askKeyframe(after, f.Bool(needBridged))
		if need := &s.streams[layer].need; f.Uint(needScene) > need.scene {
			need.scene, need.sceneAt = f.Uint(needScene), now
		}
	}
	fw.touch(s)
}

// serveNeeds answers the branches from the cache, and passes on what is left.
func (fw *forwarder) serveNeeds(now mono.Time, s *source, layer protocol.Layer) {
	if s.isMicrophone() {
		if layer == protocol.Low {
			fw.serveOpening(now, s)
		}
		return
	}
	for _, b := range s.branches {
		m := &b.marks[layer]
		if !(b.carried(s.isActiveSpeaker()) & b.passes()).Has(layer) {
			if s.entry == nil {
				continue // its trunk has yet to decide
			}
			m.needsRest, m.needsKeyframe = false, false
		}
		if m.needsRest && b.peer != s.parent { // or one of the two has an old route: the need stands until that is settled
			fw.serveRest(now, s, layer, b)
		}
		if m.needsKeyframe {
			fw.serveKeyframe(now, s, layer, b)
		}
	}
	fw.passNeeds(now, s, layer)
}

func (fw *forwarder) serveRest(now mono.Time, s *source, layer protocol.Layer, b *branch) {
	st, m := &s.streams[layer], &b.marks[layer]
	m.needsRest = false
	from := m.had.after + 1
	for i := range media.Seq(bits.Len64(m.had.missing)) {
		if c := st.at(m.had.after - i); c != nil && m.had.lacks(c.Seq) {
			if c.Seq >= st.keyframe && !s.reaches(c, b) && !m.bridged { // it was lost on a link that has ended, so no repair can come
				s.noteBreak(b, layer, c.Seq)
			}
			fw.replayOne(now, s, b, c)
		}
	}
	if st.at(st.keyframe) != nil {
		from = max(from, st.keyframe)
	}
	m.from = min(cmp.Or(m.from, from), from) // an earlier replay may still be passing through
	covered := st.cache.Len() > 0 && st.cache.First() <= int64(from)
	first := st.firstFrom(from)
	spent := first != nil && !s.reaches(first, b) && !m.bridged
	switch {
	case covered && from > st.newest:
	case from > st.forgot && !spent && (covered || !fw.isHome(s)):
		fw.replay(now, s, layer, b, from)
		if !covered {
			st.askRest(m.had, m.bridged)
		}
	case m.bridged, from > st.newest && now.Sub(st.newestAt) < askAgain:
		// It gets the gap by its old way, or is ahead of this relay, which is live.
	case spent:
		s.noteBreak(b, layer, first.Seq)
	default:
		m.askKeyframe(m.had.after, false)
	}
}

// firstFrom returns the first cached packet that is not before seq, or nil.
func (st *stream) firstFrom(seq media.Seq) *cached {
	for next := max(int64(seq), st.cache.First()); next < st.cache.End(); next++ {
		if c := st.at(media.Seq(next)); c != nil {
			return c
		}
	}
	return nil
}

func (fw *forwarder) serveKeyframe(now mono.Time, s *source, layer protocol.Layer, b *branch) {
	st, m := &s.streams[layer], &b.marks[layer]
	key := st.at(st.keyframe)
	if key != nil && key.Seq > m.keyframeAfter {
		// One that was sent a while ago, and is still asked for, did not arrive whole.
		onItsWay := key.sent.has(b.peer) && now.Sub(max(st.keyframeAt, m.replayedAt)) < b.peer.Link.RTT()+askAgain
		if onItsWay || key.tickets.Has(b.peer.Ticket()) {
			m.needsKeyframe, m.from = !s.reaches(key, b), key.Seq
			if !onItsWay {
				m.replayedAt = now
			}
			fw.replay(now, s, layer, b, key.Seq)
		}
	}
	if m.aside || !m.needsKeyframe {
		m.needsKeyframe = false
	} else if after := max(m.keyframeAfter, st.keyframe); after >= m.passed {
		m.passed = after + 1 // the cached one will still do, should its tickets come first
		st.askKeyframe(after)
	}
}

// replay sends a branch what the cache has from a Seq on, and has not sent it yet.
func (fw *forwarder) replay(now mono.Time, s *source, layer protocol.Layer, b *branch, from media.Seq) {
	st := &s.streams[layer]
	for seq := max(from, media.Seq(st.cache.First())); seq <= st.newest && st.cache.Len() > 0; seq++ {
		if c := st.at(seq); c != nil {
			fw.replayOne(now, s, b, c)
		}
	}
}

func (fw *forwarder) replayOne(now mono.Time, s *source, b *branch, c *cached) {
	trail := c.trail
	trail.Replay, trail.ActiveSpeaker = true, trail.ActiveSpeaker || s.isActiveSpeaker()
	if b.marks[c.Layer].opening {
		trail.Late += now.Sub(c.at)
	}
	fw.send(now, b.peer, c, trail, s.due(b).Or(b.ways))
}

func (fw *forwarder) passNeeds(now mono.Time, s *source, layer protocol.Layer) {
	st := &s.streams[layer]
	need, home := &st.need, fw.isHome(s)
	if st.keyframe > need.keyframeAfter {
		need.keyframe = false
	}
	if !home && s.parent == nil || home && fw.awaitsScene(now, s, need) {
		return
	}
	ask := func(to *neighbour, rest bool, had position) {
		w := s.message(kindNeed).Uint(needIncarnation, uint64(s.incarnation)).Uint(needLayer, uint64(layer)).
			Bool(needRest, rest).Uint(needAfter, uint64(had.after)).Uint(needMissing, had.missing).Bool(needBridged, rest && need.bridged || to == s.former)
		if need.opening {
			w = w.Bool(needOpening, true)
		}
		if scene := max(need.scene, fw.sceneOf(s)); scene != 0 && !rest {
			w = w.Uint(needScene, scene)
		}
		to.Link.SendMessage(w, link.Urgent)
	}
	if need.rest.after != 0 && !home {
		ask(s.parent, true, need.rest)
	}
	if need.keyframe && (need.keyframeAfter > need.askedAfter || now.Sub(need.askedAt) >= askAgain) {
		need.askedAfter, need.askedAt = need.keyframeAfter, now
		if home {
			fw.emit(s.entry.tap, feed.KeyframeWanted{Source: s.key, Incarnation: s.incarnation, Layer: layer, After: need.keyframeAfter})
		} else {
			ask(s.parent, false, position{after: need.keyframeAfter})
		}
		if s.former != nil {
			ask(s.former, false, position{after: need.keyframeAfter})
		}
	}
	need.keyframe, need.rest = false, position{}
}

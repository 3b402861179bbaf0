package capture

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Follower tells a voice's silences from the times at which it did not reach this relay. A voice has broken off if its
// home is out of reach, or if a packet follows one that has not come.
type Follower struct {
	meeting string
	mesh    Mesh
	// earliest is how far back the cache of its own senders' sound counts.
	earliest        mono.Time
	began, calledAt mono.Time
	sceneAt         mono.Time // when the scene last changed
	voices          ordered.Map[protocol.SourceID, *voice]
	// moved has those that a move has cut short, until their last homes would have been missed.
	moved []movedVoice
	homes ordered.Map[cluster.RelayID, *home]
}

// Mesh is what a Follower asks of the cluster.
type Mesh struct {
	Self cluster.RelayID
	// HomeOf gives zero for a source that has gone.
	HomeOf  func(media.SourceKey) cluster.RelayID
	InReach func(cluster.RelayID) bool
}

type movedVoice struct {
	*voice
	at mono.Time
}

// NewFollower takes the earliest time of which a Capture's sound is kept.
func NewFollower(now mono.Time, meeting string, earliest mono.Time, mesh Mesh) *Follower {
	return &Follower{meeting: meeting, mesh: mesh, earliest: earliest, began: now, calledAt: now}
}

// Advance is called as Capture's is.
func (f *Follower) Advance(now mono.Time, events []feed.Event, delays map[protocol.SourceID]time.Duration) {
	for _, event := range events {
		f.handle(now, event, delays)
	}
	if listed := f.began.Add(knownWithin); f.calledAt < listed && listed <= now {
		f.backdate()
	}
	unreached := map[*home]bool{} // InReach can miss a short absence
	for id, v := range f.voices.All() {
		if _, reached := delays[id]; !reached && v.unreachedAt != 0 {
			unreached[v.home] = true
		}
	}
	for id, h := range f.homes.All() {
		h.to = now
		if id != f.mesh.Self {
			f.review(now, h, unreached[h] || !f.mesh.InReach(id))
		}
	}
	f.moved = slices.DeleteFunc(f.moved, func(v movedVoice) bool {
		if v.home.away {
			v.lose(v.at)
		}
		return now.Sub(v.at) > knownWithin
	})
	f.calledAt = now
}

// backdate is for when the first voices are all listed. A home counts from when each of its own had come.
func (f *Follower) backdate() {
	since := map[*home]mono.Time{}
	for _, v := range f.voices.All() {
		since[v.home] = max(since[v.home], cmp.Or(v.firstAt, mono.Never))
	}
	for h, at := range since {
		h.from = min(h.from, at)
	}
}

func (f *Follower) review(now mono.Time, h *home, away bool) {
	gone := away && !h.away
	h.away = away
	if gone {
		h.heardUntil, h.awaySince = f.heardUntil(h), now
	}
	if since := f.calledAt.Add(-knownWithin); now.Sub(f.calledAt) > stall {
		h.blind = h.blind.With(span(since, now))
	} else if away {
		h.blind = h.blind.With(span(max(since, h.heardUntil), now))
	}
	for _, v := range f.voices.All() {
		if v.home == h {
			v.review(now, f.calledAt, gone)
		}
	}
}

// heardUntil is the earliest of the last packets of a home's voices, or zero unless each has had one.
func (f *Follower) heardUntil(h *home) mono.Time {
	until := mono.Never
	for _, v := range f.voices.All() {
		if v.home == h && v.last == 0 {
			return 0
		} else if v.home == h {
			until = min(until, v.lastAt)
		}
	}
	if until == mono.Never {
		return 0
	}
	return until
}

func (f *Follower) handle(now mono.Time, event feed.Event, delays map[protocol.SourceID]time.Duration) {
	switch e := event.(type) {
	case feed.SourceChanged:
		if e.Meeting == f.meeting && e.Kind == media.Microphone {
			f.list(now, e)
		}
	case feed.SceneChanged:
		if e.Meeting == f.meeting {
			f.sceneAt = now
		}
	case feed.SourceGone:
		if v := f.voices.Get(e.ID); v != nil && e.Meeting == f.meeting {
			v.settle(&v.reopening)
			f.voices.Delete(e.ID)
		}
	case *feed.Frames:
		if v := f.voices.Get(e.Source.ID); v != nil && v.incarnation == e.Incarnation && e.Source == media.KeyOf(f.meeting, e.Source.ID) {
			v.hear(now, e.Recent[0].Ready.Add(-delays[e.Source.ID]), e.Recent[0].Packets[0])
		}
	}
}

func (f *Follower) list(now mono.Time, e feed.SourceChanged) {
	v := f.voices.Get(e.ID)
	if old := v; old == nil || old.incarnation != e.Incarnation {
		v = &voice{incarnation: e.Incarnation, home: f.homeOf(now, e.ID), lastAt: f.began.Add(knownWithin), unreachedAt: now.Add(-knownWithin)}
		f.voices.Set(e.ID, v)
		if old != nil {
			old.settle(&old.reopening)
		}
		if old != nil && (old.loud || old.brokeAt != 0) && old.sent(now) {
			old.brokeAt = cmp.Or(old.brokeAt, old.lastAt)
			f.moved = append(f.moved, movedVoice{old, now})
		}
		if old != nil && old.last != 0 {
			v.lastAt = old.lastAt
		} else if old == nil && f.sceneAt == now { // what it said off air is not lacking
			v.lastAt = max(v.lastAt, now.Add(-Tick))
		}
	}
	v.open(e.Voice.Opened)
	if !e.Unreachable {
		v.unreachedAt = 0
	} else if v.unreachedAt == 0 {
		v.unreachedAt = now
	}
}

func (f *Follower) homeOf(now mono.Time, source protocol.SourceID) *home {
	id := f.mesh.HomeOf(media.KeyOf(f.meeting, source))
	if id == 0 {
		return new(home) // its end follows
	}
	if f.homes.Get(id) == nil {
		from := max(f.began.Add(knownWithin), now.Add(-knownWithin)) // a voice's opening shows if it lacks more
		if id == f.mesh.Self {
			from = max(f.earliest, now.Add(-feed.CacheSpan))
		}
		f.homes.Set(id, &home{from: from, awaySince: now, away: id != f.mesh.Self && !f.mesh.InReach(id)}) // then it is on its way back, and has not just gone
	}
	return f.homes.Get(id)
}

// Stop is for the recording's end, which other recorders may date a little later. No packet will tell more of a silence.
func (f *Follower) Stop() {
	for _, h := range f.homes.All() {
		h.to = f.calledAt.Add(knownWithin)
	}
	for _, v := range f.voices.All() {
		v.settle(&v.opening)
		v.settle(&v.reopening)
		if v.loud && v.sent(f.calledAt) && f.calledAt.Sub(v.lastAt) > recording.LeastBreak {
			v.home.to = min(v.home.to, v.lastAt)
		}
	}
}

// Account gives recording.Account's Broken and Followed, for a clock that was zero at a time.
func (f *Follower) Account(origin mono.Time, nameOf func(cluster.RelayID) string) (broken, followed recording.ByRelay) {
	dated := func(spans recording.Windows) (since recording.Windows) {
		shift := int(origin.Sub(0).Milliseconds())
		for _, s := range spans.Within(span(origin, mono.Never)) {
			since = append(since, [2]int{s[0] - shift, s[1] - shift})
		}
		return since
	}
	for id, h := range f.homes.All() {
		broken = broken.With(recording.ByRelay{nameOf(id): dated(h.broken)})
		followed = followed.With(recording.ByRelay{nameOf(id): dated(span(h.from, h.to).Without(h.blind))})
	}
	return broken, followed
}

package service

import (
	"cmp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/recording/capture"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// noted is what a recorder has written down of its senders and of the rulings on them.
type noted struct {
	sources map[sender]bool
	matters map[recording.Matter]bool // that apply to those: true once it is noted as free
	rulings map[recording.Matter]recording.Ruled
}

// sender is noted again when a renewed token makes it a host.
type sender struct {
	source protocol.SourceID
	host   bool
}

func (r *recorder) noteSenders(now mono.Time, events []feed.Event) {
	for _, event := range events {
		if e, is := event.(feed.SourceChanged); is && e.Meeting == r.info.Meeting && !r.noted.sources[sender{e.ID, e.Host}] {
			r.noted.sources[sender{e.ID, e.Host}] = true
			r.ruled.Store(true) // nothing tells of a lapse
			if e.Host {
				r.Moderation.NoteHost(r.info, e.ID)
			}
			kinds := []media.Kind{e.Kind}
			if e.Voice.Screen {
				kinds = append(kinds, media.Screen)
			}
			for _, matter := range r.Moderation.MattersOf(e.Meeting, cmp.Or(e.FullName, e.Participant), e.Host, kinds) {
				r.pending, r.noted.matters[matter] = append(r.pending, dated{now, matter.Sample(e.ID)}), false
			}
		}
	}
}

func (r *recorder) noteShares(now mono.Time, events []feed.Event) {
	for i, event := range events {
		switch e := event.(type) {
		case feed.SourceChanged:
			if e.Meeting == r.info.Meeting && e.Kind == media.Screen && !r.screens[e.ID] {
				r.screens[e.ID] = true
				r.pending = append(r.pending, dated{now, recording.Share(e.ID, int64(now)+int64(i), true)})
			}
		case feed.SourceGone:
			if e.Meeting == r.info.Meeting && r.screens[e.ID] {
				delete(r.screens, e.ID)
				r.pending = append(r.pending, dated{now.Add(-capture.Tick), recording.Share(e.ID, int64(now)+int64(i), false)})
			}
		}
	}
}

func (r *recorder) noteRulings(now mono.Time) {
	r.noted.inherit(r.held.Rulings(), uint64(r.info.Started.UnixMilli()))
	known := r.Moderation.Knows(r.info.Meeting)
	rulings := r.Moderation.RulingsOnSenders(r.info.Meeting)
	news := r.noted.news(rulings, known)
	if known && r.restored.Load() {
		news = append(news, r.noted.free()...)
	}
	for _, ruling := range news {
		r.pending = append(r.pending, dated{now, ruling.Sample(uint32(r.Self))})
	}
}

// inherit takes what earlier recorders have noted, so that its lapse is too. Of a ruling since the start, this relay may not have heard yet.
func (n noted) inherit(rulings []recording.Ruled, started uint64) {
	for _, ruling := range rulings {
		if own := n.rulings[ruling.Matter].Version; ruling.Version < started && (own < ruling.Version || own == ruling.Version && ruling.Stops) {
			n.rulings[ruling.Matter] = ruling
		}
	}
}

// free says of each new sender's matters which stop nobody. After a restore, a piece may have the note of a stop that the ledger has lost.
func (n noted) free() (news []recording.Ruled) {
	for matter, said := range n.matters {
		if !said && !n.rulings[matter].Stops {
			n.matters[matter], news = true, append(news, recording.Ruled{Matter: matter})
		}
	}
	return news
}

// news gives those of some rulings that are yet to be noted. If they are all that there are, a stop that has lapsed is undone.
func (n noted) news(rulings []recording.Ruled, all bool) (news []recording.Ruled) {
	present := map[recording.Matter]recording.Ruled{}
	for _, ruling := range rulings {
		present[ruling.Matter] = ruling
	}
	for matter, old := range n.rulings {
		if ruling := present[matter]; all && old.Stops && !ruling.Stops && ruling.Version <= old.Version {
			present[matter] = recording.Ruled{Matter: matter, Version: old.Version + 1}
		}
	}
	for matter, ruling := range present {
		if n.rulings[matter].Version < ruling.Version {
			n.rulings[matter], news = ruling, append(news, ruling)
		}
	}
	return news
}

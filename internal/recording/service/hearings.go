package service

import (
	"maps"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

// Beyond a cut from a recording's start, no recorder notes a stop. So a relay there remembers when it heard of one, and tells the
// ledger its age once it hears of the recording. That takes no date, and whoever reads it later only finds the stop younger.

// hearing is when a relay heard of a stop, and which recording it knew to be live then.
type hearing struct {
	at     time.Time
	during string
}

// hearings belong to Service.run. They are by meeting.
type hearings map[string]map[recording.Ruled]hearing

func (s *Service) followStops(meeting string, live recording.Info) {
	before, cut := s.hearings[meeting], s.reach.Load().missing() > 0
	if len(before) == 0 && !cut {
		return
	}
	s.hearings[meeting] = map[recording.Ruled]hearing{}
	for _, ruling := range s.Moderation.RulingsOnSenders(meeting) {
		switch h, known := before[ruling]; {
		case known && (live.ID == "" || live.ID == h.during):
			s.hearings[meeting][ruling] = h
		case known && s.Moderation.Date().Sub(live.Started) > startWithin: // or the recorders have noted it at their start
			s.Moderation.NoteAge(live, ruling, time.Since(h.at))
		case !known && cut && ruling.Stops:
			s.hearings[meeting][ruling] = hearing{time.Now(), live.ID}
		}
	}
	maps.DeleteFunc(s.hearings, func(_ string, stops map[recording.Ruled]hearing) bool {
		maps.DeleteFunc(stops, func(_ recording.Ruled, h hearing) bool { return time.Since(h.at) > unusedFor })
		return len(stops) == 0
	})
}

// backdate notes such a stop in its own window, if it still stands. It waits until the copy has that window, which it would seem to have afterwards.
func (r *recorder) backdate(now mono.Time, rulings []recording.Ruled) {
	for ruling, age := range r.Moderation.Ages(r.info, rulings) {
		at := now.Add(-age)
		if window := recording.WindowOf(r.timeOf(at)); !r.noted.backdated[ruling] && (window >= r.first || r.held.Meta().Covers.Has(window)) {
			r.noted.backdated[ruling], r.pending = true, append(r.pending, dated{at, ruling.Sample(^uint32(r.Self))})
		}
	}
}

package visitreport

import (
	"slices"
	"time"

	"trunkline/internal/visits/visitlog"
)

// addNotes gives people their addresses, and counts those who have watched a recording that began nearest to this occurrence.
func (r *Report) addNotes(h *history) {
	r.addresses, r.watched = map[string]string{}, map[string]time.Time{}
	attended := map[string]bool{}
	for _, p := range r.People {
		attended[p.Participant] = true
	}
	slices.SortStableFunc(h.notes, func(a, b visitlog.Note) int { return a.At.Compare(b.At) })
	for _, note := range h.notes {
		if note.Address != "" {
			r.addresses[note.Participant] = note.Address
		}
		if _, counted := r.watched[note.Participant]; counted || note.Recording.IsZero() || h.choose(r.Occurrences, note.Recording) != r.Period {
			continue
		}
		r.watched[note.Participant] = note.At
		if !attended[note.Participant] {
			r.latecomers = append(r.latecomers, note)
		}
	}
	r.Replay = Replay{len(r.watched), len(r.latecomers)}
}

// Replay counts the People who have watched any of an occurrence's recordings, and those of them who were Absent from it.
type Replay struct {
	People int `json:"people"`
	Absent int `json:"absent"`
}

// watchedAt is empty for somebody who has not.
func (r *Report) watchedAt(participant string) string {
	if at, has := r.watched[participant]; has {
		return at.Format(time.DateTime)
	}
	return ""
}

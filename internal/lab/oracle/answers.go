package oracle

import (
	"slices"
	"time"
)

// answers is rule 5, for the answers that no other rule reads.
func (j *judge) answers() {
	for _, list := range j.Lists {
		for _, p := range j.Posts {
			if list.Sheet && j.owes(list, p) {
				j.expect(list.count(p.Text) > 0, 5, "a spreadsheet lacks a post, and does not say so", p, list)
			}
		}
	}
	for id, since := range j.knownRecordings() {
		deletions := slices.DeleteFunc(slices.Clone(j.Decisions), func(d Decision) bool { return d.Deletes != id })
		stands := func(c Call) bool {
			return c.Outcome == Done && since < c.From && !slices.ContainsFunc(deletions, func(d Decision) bool { return d.mayActBefore(c.To) })
		}
		for _, l := range j.Listings {
			if stands(l.Call) && !l.Partial {
				j.expect(slices.Contains(l.IDs, id), 5, "a list lacks a recording, and does not say so", id, since, l)
			}
			if !l.Partial && slices.ContainsFunc(deletions, func(d Decision) bool { return d.doneBefore(l.From) }) {
				j.expect(!slices.Contains(l.IDs, id), 5, "a deleted recording is listed", deletions, l)
			}
		}
		for _, p := range j.Playbacks {
			if p.ID == id && stands(p.Call) {
				j.expect(!p.Gone, 5, "a recording is said not to exist", since, p)
			}
		}
	}
}

// knownRecordings has when each was first listed, or had run for a while by its speaker's word.
func (j *judge) knownRecordings() map[string]time.Duration {
	known, told := map[string]time.Duration{}, map[string]time.Duration{}
	note := func(times map[string]time.Duration, id string, at time.Duration) {
		if first, has := times[id]; id != "" && (!has || at < first) {
			times[id] = at
		}
	}
	for _, l := range j.Listings {
		for _, id := range l.IDs {
			note(known, id, l.To)
		}
	}
	for _, s := range j.Sounds {
		note(told, s.Recording, s.At)
		if s.HeardOn != "" && s.At > told[s.Recording]+2*news {
			note(known, s.Recording, s.At)
		}
	}
	return known
}

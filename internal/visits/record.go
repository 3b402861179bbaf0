package visits

import (
	"cmp"
	"slices"
	"time"

	"trunkline/protocol"
)

const (
	maxStays  = 16
	maxSpells = 48
	// Spells of one kind that are less than sameSpell apart are one.
	sameSpell = 5 * time.Second
)

// Record is one visit: a session, from its join to its end, on whichever relays.
type Record struct {
	ID          string        `json:"id"`
	Meeting     string        `json:"meeting"`
	Participant string        `json:"participant"`
	Name        string        `json:"name,omitempty"`
	Role        protocol.Role `json:"role"`
	Joined      time.Time     `json:"joined"`
	Left        time.Time     `json:"left"`
	// Seconds is from Joined to Left. The next two count the time in which any picture was so.
	Seconds    float64 `json:"seconds"`
	Frozen     float64 `json:"frozen_s"`
	Downgraded float64 `json:"downgraded_s"`
	// Stays has the first and the latest ones, and StaysLeftOut counts those between.
	Stays        []Stay  `json:"relays"`
	StaysLeftOut int     `json:"relays_left_out,omitempty"`
	Spells       []Spell `json:"troubles"`
	// Incomplete says that its last relay failed, and that another has made it from the records for reports. It has no Spells.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Stay is one connection to one relay.
type Stay struct {
	Relay  string    `json:"relay"`
	Office string    `json:"office,omitempty"` // whose relay served its media
	From   time.Time `json:"from,omitzero"`    // unknown for some that are unreported
	To     time.Time `json:"to"`
	// End is what the client was told, or one of those below.
	End protocol.Reason `json:"end"`
}

// The ends that no client is told.
const (
	left         protocol.Reason = "left"
	moved        protocol.Reason = "moved"
	disconnected protocol.Reason = "disconnected"
	// present is a stay that goes on, in a Sample.
	present protocol.Reason = "present"
	// Unreported is a stay whose relay has not handed its part of the record over.
	Unreported protocol.Reason = "unreported"
)

// Spell is a span in which some pictures were frozen or downgraded for one reason.
type Spell struct {
	Kind   string          `json:"kind"`    // freeze or downgrade
	Of     string          `json:"picture"` // stage or tile
	Reason protocol.Reason `json:"reason"`
	From   time.Time       `json:"from"`
	To     time.Time       `json:"to"`
	// It happened Count times in that span, for Seconds in all.
	Count   int     `json:"count"`
	Seconds float64 `json:"seconds"`
	// Sender is whose picture had it first. Loss and Capacity are the last mile's worst at any of its beginnings.
	Sender   string  `json:"sender,omitempty"`
	Loss     float64 `json:"loss,omitempty"`
	Capacity int64   `json:"capacity_bps,omitempty"`
}

func (s *Spell) like(other *Spell) bool {
	return s.Kind == other.Kind && s.Of == other.Of && s.Reason == other.Reason
}

func (s *Spell) absorb(next Spell) {
	if next.To.After(s.To) {
		s.To = next.To
	}
	s.Count, s.Seconds, s.Loss = s.Count+next.Count, round(s.Seconds+next.Seconds), max(s.Loss, next.Loss)
	s.Capacity = min(cmp.Or(s.Capacity, next.Capacity), cmp.Or(next.Capacity, s.Capacity))
}

// addSpells keeps the list short by joining the like spells that are closest. So a record loses detail, and never a time or a reason.
func (r *Record) addSpells(spells ...Spell) {
	r.Spells = append(r.Spells, spells...)
	slices.SortStableFunc(r.Spells, func(a, b Spell) int { return a.From.Compare(b.From) })
	for {
		first, second, least := -1, -1, time.Duration(0)
		for i := range r.Spells {
			j := i + 1 + slices.IndexFunc(r.Spells[i+1:], func(s Spell) bool { return s.like(&r.Spells[i]) })
			if gap := r.Spells[j].From.Sub(r.Spells[i].To); j > i && (first < 0 || gap < least) {
				first, second, least = i, j, gap
			}
		}
		if first < 0 || least >= sameSpell && len(r.Spells) <= maxSpells {
			return
		}
		r.Spells[first].absorb(r.Spells[second])
		r.Spells = slices.Delete(r.Spells, second, second+1)
	}
}

// prepend takes in the part of the visit that came before.
func (r *Record) prepend(earlier *Record) {
	if earlier.Joined.Before(r.Joined) {
		r.Joined = earlier.Joined
	}
	r.Frozen, r.Downgraded = round(r.Frozen+earlier.Frozen), round(r.Downgraded+earlier.Downgraded)
	r.addSpells(earlier.Spells...)
	r.Stays, r.StaysLeftOut = slices.Concat(earlier.Stays, r.Stays), r.StaysLeftOut+earlier.StaysLeftOut
	r.trimStays()
}

// shift moves all dates, as to another clock.
func (r *Record) shift(by time.Duration) {
	dates := []*time.Time{&r.Joined, &r.Left}
	for i := range r.Stays {
		dates = append(dates, &r.Stays[i].From, &r.Stays[i].To)
	}
	for i := range r.Spells {
		dates = append(dates, &r.Spells[i].From, &r.Spells[i].To)
	}
	for _, date := range dates {
		if !date.IsZero() {
			*date = date.Add(by)
		}
	}
}

// endAt takes out what was noted after the client had gone from its last stay.
func (r *Record) endAt(end time.Time) {
	last := &r.Stays[len(r.Stays)-1]
	if end.Before(last.From) {
		end = last.From
	}
	if !end.Before(r.Left) {
		return
	}
	r.Left, last.To = end, end
	r.Frozen, r.Downgraded = round(max(0, r.Frozen-r.cutSpells("freeze", end))), round(max(0, r.Downgraded-r.cutSpells("downgrade", end)))
}

// cutSpells ends the spells of one kind, and returns the seconds that this takes from their total. They may overlap.
func (r *Record) cutSpells(kind string, end time.Time) (seconds float64) {
	counted := end
	for i := range r.Spells {
		s := &r.Spells[i]
		if s.Kind != kind || !s.To.After(end) {
			continue
		}
		seconds += min(s.Seconds, max(0, min(s.To.Sub(counted), s.To.Sub(s.From)).Seconds()))
		counted = slices.MaxFunc([]time.Time{counted, s.To}, time.Time.Compare)
		s.To, s.Seconds = end, round(max(0, s.Seconds-s.To.Sub(end).Seconds()))
	}
	r.Spells = slices.DeleteFunc(r.Spells, func(s Spell) bool { return s.Kind == kind && s.To.Equal(end) && !s.From.Before(end) })
	return seconds
}

// AddStay adds the latest.
func (r *Record) AddStay(stay Stay) {
	r.Stays = append(r.Stays, stay)
	r.trimStays()
}

func (r *Record) trimStays() {
	if excess := len(r.Stays) - maxStays; excess > 0 {
		r.Stays, r.StaysLeftOut = slices.Delete(r.Stays, 1, 1+excess), r.StaysLeftOut+excess
	}
}

func round(value float64) float64 { return float64(int64(value*1000+0.5)) / 1000 }

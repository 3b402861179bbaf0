// Package trouble sums and ranks what was wrong with people's pictures. The console and the report share it, so they rank alike.
package trouble

import (
	"cmp"
	"math"
	"slices"
	"time"

	"trunkline/protocol"
)

// The kinds of Cause.
const (
	Freeze    = "freeze"
	Downgrade = "downgrade"
)

// downgradeWeight is how many seconds of a freeze one of a downgrade is as bad as.
const downgradeWeight = 0.1

// Cause is how long pictures were frozen, or downgraded, for one reason.
type Cause struct {
	Kind    string          `json:"kind"`
	Reason  protocol.Reason `json:"reason"`
	Seconds float64         `json:"seconds"`
}

func (c Cause) weight() float64 {
	if c.Kind == Freeze {
		return c.Seconds
	}
	return c.Seconds * downgradeWeight
}

// Sum is the trouble of a connection, a person or a group.
type Sum struct {
	Frozen     float64 `json:"frozen_s"`
	Downgraded float64 `json:"downgraded_s"`
	// RelaysLost counts the connections whose relay failed. No relay can time the freeze of that.
	RelaysLost int `json:"relays_lost,omitempty"`
	// Causes has the worst first. They can overlap in time.
	Causes []Cause `json:"causes,omitempty"`
}

// Round keeps milliseconds.
func Round(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

// Add adds another Sum, and shares no memory with it.
func (s *Sum) Add(other Sum) { s.addTimes(other, 1) }

// Subtract undoes Add.
func (s *Sum) Subtract(other Sum) { s.addTimes(other, -1) }

func (s *Sum) addTimes(other Sum, times float64) {
	s.Frozen, s.Downgraded = Round(s.Frozen+times*other.Frozen), Round(s.Downgraded+times*other.Downgraded)
	s.RelaysLost += int(times) * other.RelaysLost
	for _, c := range other.Causes {
		i := slices.IndexFunc(s.Causes, func(own Cause) bool { return own.Kind == c.Kind && own.Reason == c.Reason })
		if i < 0 {
			i, s.Causes = len(s.Causes), append(s.Causes, Cause{Kind: c.Kind, Reason: c.Reason})
		}
		s.Causes[i].Seconds = Round(s.Causes[i].Seconds + times*c.Seconds)
	}
	s.Causes = slices.DeleteFunc(s.Causes, func(c Cause) bool { return c.Seconds == 0 })
	slices.SortFunc(s.Causes, func(a, b Cause) int {
		return cmp.Or(cmp.Compare(b.weight(), a.weight()), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Kind, b.Kind))
	})
}

// Score is in seconds of a freeze. A lost relay counts as one.
func (s Sum) Score() float64 {
	return s.Frozen + s.Downgraded*downgradeWeight + float64(s.RelaysLost)
}

// Bad reports whether it spoils a stay of so many seconds: a Score of a hundredth of them, and at least 1.
func (s Sum) Bad(seconds float64) bool { return s.Score() >= max(1, seconds/100) }

// Group is a region, an office or a whole meeting.
type Group struct {
	Name   string `json:"name"`
	People int    `json:"people"`
	// Troubled counts those whose Sum is Bad.
	Troubled int `json:"troubled"`
	// FrozenNow and DowngradedNow count those who are so at present. Nobody is in both.
	FrozenNow     int     `json:"frozen_now,omitempty"`
	DowngradedNow int     `json:"downgraded_now,omitempty"`
	Seconds       float64 `json:"seconds"`
	Sum
}

// One is a Group of one person.
func One(name string, seconds float64, sum Sum) Group {
	g := Group{Name: name, People: 1, Seconds: seconds, Sum: sum}
	if sum.Bad(seconds) {
		g.Troubled = 1
	}
	return g
}

// Add adds other people.
func (g *Group) Add(other Group) {
	g.People, g.Troubled, g.Seconds = g.People+other.People, g.Troubled+other.Troubled, Round(g.Seconds+other.Seconds)
	g.FrozenNow, g.DowngradedNow = g.FrozenNow+other.FrozenNow, g.DowngradedNow+other.DowngradedNow
	g.Sum.Add(other.Sum)
}

// badness adds the share of its people in trouble now to the share of its time that was.
func (g *Group) badness() float64 {
	return (float64(g.FrozenNow)+float64(g.DowngradedNow)*downgradeWeight)/float64(max(1, g.People)) + g.Score()/max(1, g.Seconds)
}

// Groups are by name.
type Groups map[string]*Group

// Add adds to the group of the same name. It ignores a part with none.
func (groups Groups) Add(part Group) {
	if part.Name == "" {
		return
	}
	if groups[part.Name] == nil {
		groups[part.Name] = &Group{Name: part.Name}
	}
	groups[part.Name].Add(part)
}

// Ranked has the worst first, whatever their sizes.
func (groups Groups) Ranked() []Group {
	ranked := []Group{}
	for _, g := range groups {
		ranked = append(ranked, *g)
	}
	slices.SortFunc(ranked, func(a, b Group) int {
		return cmp.Or(cmp.Compare(b.badness(), a.badness()), cmp.Compare(a.Name, b.Name))
	})
	return ranked
}

// Person is one participant.
type Person struct {
	Participant string        `json:"participant"`
	Name        string        `json:"name,omitempty"`
	Role        protocol.Role `json:"role"`
	Region      string        `json:"region"`
	Relay       string        `json:"relay"`
	Office      string        `json:"office,omitempty"`
	Seconds     float64       `json:"seconds"`
	// Now is the worst that is wrong at present, if anything is.
	Now Cause `json:"now,omitzero"`
	// Meeting is given by a search of all meetings. Partial says that a word of the search is only a part of one of theirs.
	Meeting string `json:"meeting,omitempty"`
	Partial bool   `json:"partial,omitempty"`
	// LostAt is when somebody whose connection is lost was last heard.
	LostAt time.Time `json:"lost_at,omitzero"`
	// NoMedia, in a report, says that they tried, and never got sound or picture.
	NoMedia bool `json:"no_media,omitempty"`
	Sum
}

// Worse orders people: whole matches and the connected first, of those the ones who get nothing, and then by Score.
func Worse(a, b *Person) int {
	first := func(is func(*Person) bool) int {
		switch {
		case is(a) == is(b):
			return 0
		case is(a):
			return -1
		}
		return 1
	}
	return cmp.Or(
		first(func(p *Person) bool { return !p.Partial }), first(func(p *Person) bool { return p.LostAt.IsZero() }),
		first(func(p *Person) bool { return p.Now.Kind == Freeze || p.NoMedia }),
		cmp.Compare(b.Score(), a.Score()), cmp.Compare(a.Participant, b.Participant), cmp.Compare(a.Meeting, b.Meeting))
}

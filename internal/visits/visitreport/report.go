// Package visitreport makes a meeting's report of attendance and quality from the records of package visitlog.
package visitreport

import (
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitlog"
	"trunkline/protocol"
)

const (
	// recess is how long a meeting is empty between two of its occurrences.
	recess = 30 * time.Minute
	// worstListed is how many people a report lists, besides its CSV.
	worstListed = 50
)

// Report is one occurrence of a meeting.
type Report struct {
	Meeting string `json:"meeting"`
	Period
	// Occurrences are all that are kept, this one too.
	Occurrences []Period `json:"occurrences"`
	// Lacks says in sentences what is known to be missing.
	Lacks   []string `json:"lacks"`
	Outages []Outage `json:"outages"`
	Visits  int      `json:"visits"`
	// Peak is the most people at one time, and Present those who are still there.
	Peak    int `json:"peak"`
	Present int `json:"present"`
	// NoMedia counts those of All who never got sound or picture.
	NoMedia int             `json:"no_media"`
	All     trouble.Group   `json:"all"`
	Regions []trouble.Group `json:"regions"`
	Offices []trouble.Group `json:"offices"`
	// Worst are the first of People who had any trouble.
	Worst    []trouble.Person `json:"worst"`
	Timeline []Step           `json:"timeline"`
	Replay   Replay           `json:"replay"`
	// People has everybody, the worst off first.
	People []*Person `json:"-"`

	programs      []*Person       // which only the CSV has
	latecomers    []visitlog.Note // who have watched only the replay
	addresses     map[string]string
	watched       map[string]time.Time
	mayLackPeople bool
}

// Outage is a relay that stopped writing At a time, with so many Connections open.
type Outage struct {
	Relay       string    `json:"relay"`
	At          time.Time `json:"at"`
	Connections int       `json:"connections"`
}

// Person is all of a participant's visits. Their place is that of their longest connection.
type Person struct {
	trouble.Person
	Visits int
	// Incomplete says that some of their records are missing.
	Incomplete bool

	periods           []Period
	longest           float64
	present, gotMedia bool
	places            []place
}

// place is a person's part of a region or an office.
type place struct {
	office  bool
	name    string
	periods []Period
	sum     trouble.Sum
}

// Input is what a Report is made from.
type Input struct {
	Meeting string
	visitlog.Contents
	// Unreached relays did not answer, and Older ones keep no records.
	Unreached, Older []string
	// At chooses the occurrence that is nearest to it. Zero is the latest that was held.
	At time.Time
}

// Make returns nil if there is no visit.
func Make(in Input) *Report {
	h := fold(in.Contents)
	if len(h.visits) == 0 {
		return nil
	}
	r := &Report{Meeting: in.Meeting, Outages: []Outage{}, Worst: []trouble.Person{}}
	for _, v := range h.visits {
		r.Occurrences = append(r.Occurrences, v.Period)
	}
	r.Occurrences = union(r.Occurrences, recess)
	r.Period = h.choose(r.Occurrences, in.At)
	h.visits = slices.DeleteFunc(h.visits, func(v *visit) bool { return !r.meets(v.Period) })
	for _, outage := range h.outages {
		if r.meets(Period{outage.At, outage.At}) {
			r.Outages = append(r.Outages, outage)
		}
	}
	r.addPeople(h.visits)
	r.sumPeople()
	r.addNotes(h)
	r.addTimeline(h.batches)
	r.addLacks(in, h)
	return r
}

// choose takes the occurrence nearest to a time. With none it takes the latest that was held, if any was.
func (h *history) choose(occurrences []Period, at time.Time) Period {
	if at.IsZero() {
		for _, p := range slices.Backward(occurrences) {
			if h.wasHeld(p) {
				return p
			}
		}
		return occurrences[len(occurrences)-1]
	}
	chosen := occurrences[0]
	for _, next := range occurrences[1:] {
		if next.From.Sub(at) < at.Sub(chosen.To) {
			chosen = next
		}
	}
	return chosen
}

// wasHeld is false of stragglers who open the link afterwards: one person alone, or only the audience.
func (h *history) wasHeld(p Period) bool {
	people, staged := map[string]bool{}, false
	for _, v := range h.visits {
		if last := v.connections[len(v.connections)-1]; p.meets(v.Period) {
			people[last.Participant], staged = true, staged || last.Role != protocol.Audience
		}
	}
	return staged && len(people) > 1
}

func (r *Report) addPeople(visits []*visit) {
	byProgram, gotMedia := map[bool]map[string]*Person{false: {}, true: {}}, map[string]bool{}
	for _, v := range visits {
		for _, c := range v.connections {
			gotMedia[c.Participant] = gotMedia[c.Participant] || c.blocked() == nil
		}
	}
	for _, v := range visits {
		last := v.connections[len(v.connections)-1]
		program := slices.ContainsFunc(v.connections, func(c *connection) bool { return c.Role == inspect.Program }) // an earlier release does not say
		people, list := byProgram[program], &r.People
		if program {
			last.Role, list = inspect.Program, &r.programs
		}
		p := people[last.Participant]
		if p == nil {
			p = new(Person)
			people[last.Participant], *list = p, append(*list, p)
		}
		p.Participant, p.Name, p.Role, p.Visits = last.Participant, last.Name, last.Role, p.Visits+1
		p.gotMedia = gotMedia[p.Participant]
		for i, c := range v.connections {
			period := v.periodOf(i)
			if period.seconds() >= p.longest {
				p.Region, p.Relay, p.Office, p.longest = c.region, c.relay, c.Office, period.seconds()
			}
			if cause := c.blocked(); cause != nil && p.gotMedia {
				cause.Reason = inspect.Connecting
			}
			p.Add(c.trouble)
			p.addPlace(false, c.region, period, c.trouble)
			p.addPlace(true, c.Office, period, c.trouble)
			p.Incomplete, p.present = p.Incomplete || c.cut || v.headless, p.present || c.present
		}
		p.periods = append(p.periods, v.Period)
	}
}

// blocked is the cause that says that its media never came up, or nil.
func (c *connection) blocked() *trouble.Cause {
	if i := slices.IndexFunc(c.trouble.Causes, func(cause trouble.Cause) bool { return cause.Reason == inspect.MediaBlocked }); i >= 0 {
		return &c.trouble.Causes[i]
	}
	return nil
}

func (p *Person) addPlace(office bool, name string, period Period, sum trouble.Sum) {
	if name == "" {
		return
	}
	i := slices.IndexFunc(p.places, func(known place) bool { return known.office == office && known.name == name })
	if i < 0 {
		i, p.places = len(p.places), append(p.places, place{office: office, name: name})
	}
	p.places[i].periods = append(p.places[i].periods, period)
	p.places[i].sum.Add(sum)
}

// one counts time on two devices once. Their troubles add, up to that time.
func one(name string, apart []Period, sum trouble.Sum) trouble.Group {
	seconds := 0.0
	for _, p := range apart {
		seconds = trouble.Round(seconds + p.seconds())
	}
	sum.Frozen, sum.Downgraded = min(sum.Frozen, seconds), min(sum.Downgraded, seconds)
	for i := range sum.Causes {
		sum.Causes[i].Seconds = min(sum.Causes[i].Seconds, seconds)
	}
	return trouble.One(name, seconds, sum)
}

func (p *Person) sum() trouble.Group {
	p.periods = union(p.periods, 0)
	all := one("", p.periods, p.Sum)
	p.Seconds, p.Sum = all.Seconds, all.Sum
	return all
}

func (r *Report) sumPeople() {
	for _, p := range r.programs {
		p.sum()
	}
	byOffice := map[bool]trouble.Groups{false: {}, true: {}}
	for _, p := range r.People {
		r.All.Add(p.sum())
		r.Visits += p.Visits
		for _, at := range p.places {
			byOffice[at.office].Add(one(at.name, union(at.periods, 0), at.sum))
		}
		p.NoMedia = !p.gotMedia && p.Bad(p.Seconds) // or they hardly tried
		if p.NoMedia {
			r.NoMedia++
		}
		if p.present {
			r.Present++
		}
	}
	r.Regions, r.Offices = byOffice[false].Ranked(), byOffice[true].Ranked()
	slices.SortFunc(r.People, func(a, b *Person) int { return trouble.Worse(&a.Person, &b.Person) })
	for _, p := range r.People[:min(worstListed, len(r.People))] {
		if p.Score() > 0 {
			r.Worst = append(r.Worst, p.Person)
		}
	}
}

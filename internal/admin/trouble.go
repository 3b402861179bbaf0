package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/visits"
	"trunkline/internal/visits/trouble"
)

// usualRanking is how many people a Ranking has.
const usualRanking = 20

// Ranking says who in a meeting has it worst. Its groups count each connection, and no search narrows them.
type Ranking struct {
	Coverage
	All     trouble.Group    `json:"all"`
	Regions []trouble.Group  `json:"regions"`
	Offices []trouble.Group  `json:"offices"`
	People  []trouble.Person `json:"people"`
	More    bool             `json:"more"`
}

// ranked is one relay's part of a Ranking.
type ranked struct {
	All     trouble.Group    `json:"all,omitzero"`
	Offices []trouble.Group  `json:"offices,omitempty"`
	People  []trouble.Person `json:"people,omitempty"`
	More    bool             `json:"more,omitempty"`
}

// rankQuestion asks for so many of those who match every word.
type rankQuestion struct {
	Words string `json:"words,omitempty"`
	Limit int    `json:"limit"`
	// Elsewhere asks about every meeting but the question's.
	Elsewhere bool `json:"elsewhere,omitempty"`
}

func (s *Service) getTrouble(r *http.Request) any { return s.ranking(r, r.PathValue("meeting"), false) }

func (s *Service) getEverybody(r *http.Request) any {
	return s.ranking(r, r.URL.Query().Get("except"), true)
}

func (s *Service) ranking(r *http.Request, meeting string, elsewhere bool) any {
	query := r.URL.Query()
	limit, problem := limitOf(query, usualRanking)
	if problem != nil {
		return problem
	}
	words := strings.Join(strings.Fields(query.Get("find")), " ")
	if err := errors.Join(token.CheckText("find", words), token.CheckText("meeting", meeting)); err != nil {
		return &Problem{code: http.StatusBadRequest, Message: err.Error()}
	}
	return s.rank(r.Context(), meeting, rankQuestion{words, limit, elsewhere})
}

// rank asks each relay for a few, and then asks again only those that may have more of the worst.
func (s *Service) rank(ctx context.Context, meeting string, q rankQuestion) *Ranking {
	limit := q.Limit
	ask := func(relay cluster.Relay, limit int) *answer {
		if a := s.ask(ctx, relay, question{Meeting: meeting, Rank: &rankQuestion{q.Words, limit, q.Elsewhere}}); a != nil && a.Ranked != nil {
			return a
		}
		return nil // an older release counts as unreached
	}
	few := min(limit, 2+4*limit/len(s.Cluster().Layout.Relays()))
	answers, coverage := s.gather(func(relay cluster.Relay) *answer { return ask(relay, few) })
	ranking := mergeRanked(answers, coverage, limit)
	if few == limit {
		return ranking
	}
	first := map[cluster.RelayID]*answer{}
	for _, a := range answers {
		first[a.relay.ID] = a
	}
	answers, coverage = s.gather(func(relay cluster.Relay) *answer {
		a := first[relay.ID]
		if a != nil && a.Ranked.More && len(a.Ranked.People) == few &&
			(len(ranking.People) < limit || trouble.Worse(&a.Ranked.People[few-1], &ranking.People[limit-1]) < 0) {
			return ask(relay, limit)
		}
		return a
	})
	return mergeRanked(answers, coverage, limit)
}

func mergeRanked(answers []*answer, coverage Coverage, limit int) *Ranking {
	ranking, regions, offices, people := &Ranking{Coverage: coverage}, trouble.Groups{}, trouble.Groups{}, []trouble.Person{}
	for _, a := range answers {
		ranking.All.Add(a.Ranked.All)
		regions.Add(a.Ranked.All)
		for _, office := range a.Ranked.Offices {
			offices.Add(office)
		}
		people, ranking.More = append(people, a.Ranked.People...), ranking.More || a.Ranked.More
	}
	people, more := worstOf(people, limit)
	ranking.Regions, ranking.Offices, ranking.People, ranking.More = regions.Ranked(), offices.Ranked(), people, ranking.More || more
	return ranking
}

// worstOf keeps each participant's worst connection.
func worstOf(people []trouble.Person, limit int) (worst []trouble.Person, more bool) {
	slices.SortFunc(people, func(a, b trouble.Person) int { return trouble.Worse(&a, &b) })
	worst, seen := []trouble.Person{}, map[[2]string]bool{}
	for _, p := range people {
		who := [2]string{p.Meeting, p.Participant}
		if seen[who] {
			continue
		}
		if len(worst) >= limit {
			return worst, true
		}
		worst, seen[who] = append(worst, p), true
	}
	return worst, false
}

// rankHere reads the records of visits, and so takes no turn of a media loop.
func (s *Service) rankHere(meeting string, q rankQuestion) *ranked {
	layout := s.Cluster().Layout
	self, _ := layout.Find(cluster.IDOf(s.Name))
	region, words := layout.Regions[self.Region].Name, strings.Fields(plainLetters(q.Words))
	own, offices := new(ranked), trouble.Groups{}
	asked := func(r *visits.Record) bool { return (r.Meeting == meeting) != q.Elsewhere }
	offer := func(v *visits.Sample) trouble.Person {
		p := trouble.Person{
			Participant: v.Participant, Name: v.Name, Role: v.Role, Region: region, Relay: s.Name, Office: v.Stays[len(v.Stays)-1].Office,
			Seconds: v.Seconds, Now: v.Now, Sum: v.Trouble(),
		}
		if q.Elsewhere {
			p.Meeting = v.Meeting
		}
		if v.Closed {
			p.LostAt = v.Left
		}
		if found := matchPerson(words, &p); found != noMatch {
			p.Partial = found == partialMatch
			own.People = append(own.People, p)
		}
		return p
	}
	if len(words) > 0 { // only a search also finds a new session of theirs, which then takes this one's place
		for _, v := range visitsOf(s.Visits.Lost(asked)) {
			offer(&v)
		}
	}
	for _, v := range visitsOf(s.Visits.Present(asked)) {
		p := offer(&v)
		one := trouble.One(p.Office, p.Seconds, p.Sum)
		switch p.Now.Kind {
		case trouble.Freeze:
			one.FrozenNow = 1
		case trouble.Downgrade:
			one.DowngradedNow = 1
		}
		own.All.Name = region
		own.All.Add(one)
		offices.Add(one)
	}
	own.Offices = offices.Ranked()
	own.People, own.More = worstOf(own.People, q.Limit)
	return own
}

// matchPerson is matchWords for a search of the console. region:NAME and office:NAME give the whole name of their place.
func matchPerson(words []string, p *trouble.Person) match {
	rest := slices.DeleteFunc(slices.Clone(words), func(word string) bool {
		kind, name, _ := strings.Cut(word, ":")
		return name != "" && (kind == "region" && name == plainLetters(p.Region) || kind == "office" && name == plainLetters(p.Office))
	})
	return matchWords(rest, p.Name, p.Participant, p.Region, p.Relay, p.Office)
}

// visitsOf leaves out the connections that are still being set up.
func visitsOf(samples []visits.Sample) []visits.Sample {
	return slices.DeleteFunc(samples, func(s visits.Sample) bool { return len(s.Stays) == 0 })
}

// addParticipant reports whether the shards responded. Only a relay that has the participant asks its loops.
func (s *Service) addParticipant(ctx context.Context, q question, a *answer) bool {
	samples := s.Visits.Present(func(r *visits.Record) bool { return r.Meeting == q.Meeting && r.Participant == q.Participant })
	if len(samples) == 0 {
		return true
	}
	for _, v := range visitsOf(samples) {
		a.Visits = append(a.Visits, v.Record)
	}
	for _, seat := range s.Signalling.Attendees(q.Meeting, func(participant string) bool { return participant == q.Participant }, 1) {
		reception, err := seat.Media.Inspect(ctx)
		if err != nil {
			return false
		}
		a.Connections = append(a.Connections, Connection{seat.Attendee, reception})
	}
	return true
}

package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
)

// Each relay is first asked for about twice its share of a page. Only those that may have more of it are asked
// again, for pageGrowth times as many.
const leastShare, pageGrowth = 4, 8

// Page is some of a meeting's connections, by participant.
type Page struct {
	Coverage
	Attendees []inspect.Attendee `json:"attendees"`
	// Next is what to give as "after" for the next page, if there is one.
	Next string `json:"next,omitempty"`
}

// attendees returns the connections of up to limit participants, so that no page splits one.
func (s *Service) attendees(ctx context.Context, meeting, prefix, behind, after string, limit int) *Page {
	about := aboutAttendees
	if behind != "" {
		about = aboutBehind // which an older relay leaves unanswered
	}
	next := func(relay cluster.Relay, after string, count int) *answer {
		return s.ask(ctx, relay, question{About: about, Meeting: meeting, Participant: prefix, Behind: behind, After: after, Limit: count})
	}
	share := shareOf(limit, len(s.Cluster().Relays))
	answers, coverage := s.gather(func(relay cluster.Relay) *answer { return next(relay, after, share) })
	return fillPage(answers, coverage, share, limit, next)
}

func shareOf(limit, relays int) int { return min(leastShare+2*limit/relays, limit+1) }

// fillPage goes on from each relay's first count participants.
func fillPage(answers []*answer, coverage Coverage, count, limit int, next func(cluster.Relay, string, int) *answer) *Page {
	short := answers
	for {
		page := pageOf(answers, limit)
		short = slices.DeleteFunc(slices.Clone(short), func(a *answer) bool {
			people := slices.CompactFunc(slices.Clone(a.Attendees), func(x, y inspect.Attendee) bool { return x.Participant == y.Participant })
			return len(people) < count || page.Next != "" && people[len(people)-1].Participant > page.Next
		})
		if len(short) == 0 || count > limit {
			page.Coverage = coverage
			return page
		}
		further := min(count*pageGrowth, limit+1) - count
		count += further
		more := make([]*answer, len(short))
		var asking sync.WaitGroup
		for i, a := range short {
			asking.Go(func() { more[i] = next(a.relay, a.Attendees[len(a.Attendees)-1].Participant, further) })
		}
		asking.Wait()
		for i, a := range short {
			if more[i] == nil {
				coverage.Unreached = append(coverage.Unreached, a.relay.Name)
			} else {
				a.Attendees = append(a.Attendees, more[i].Attendees...)
			}
		}
	}
}

func pageOf(answers []*answer, limit int) *Page {
	all := []inspect.Attendee{}
	for _, a := range answers {
		all = append(all, a.Attendees...)
	}
	slices.SortStableFunc(all, func(a, b inspect.Attendee) int { return cmp.Compare(a.Participant, b.Participant) })
	for i := 1; i < len(all); i++ {
		if all[i].Participant == all[i-1].Participant {
			continue
		}
		limit--
		if limit == 0 {
			return &Page{Attendees: all[:i], Next: all[i-1].Participant}
		}
	}
	return &Page{Attendees: all}
}

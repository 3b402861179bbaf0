package admin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
)

// audience has each relay's connections, in order.
type audience struct {
	relays  []*answer
	fetched atomic.Int64
	failing string // answers only once
}

func newAudience(relays, people int, homes func(who int) []int) *audience {
	a := new(audience)
	for i := range relays {
		a.relays = append(a.relays, &answer{relay: cluster.Relay{ID: cluster.RelayID(i), Name: fmt.Sprint(i)}})
	}
	for who := range people {
		for _, home := range homes(who) {
			a.relays[home].Attendees = append(a.relays[home].Attendees, inspect.Attendee{Participant: fmt.Sprintf("u%06d", who), Relay: fmt.Sprint(home)})
		}
	}
	return a
}

func (a *audience) next(relay cluster.Relay, after string, count int) *answer {
	if after != "" && relay.Name == a.failing {
		return nil
	}
	found := &answer{relay: relay}
	for _, who := range a.relays[relay.ID].Attendees {
		if who.Participant > after {
			after, count = who.Participant, count-1
		} else if found.Attendees == nil {
			continue
		}
		if count < 0 {
			break
		}
		found.Attendees = append(found.Attendees, who)
	}
	a.fetched.Add(int64(len(found.Attendees)))
	return found
}

func (a *audience) page(limit int) *Page {
	share := shareOf(limit, len(a.relays))
	var answers []*answer
	for _, r := range a.relays {
		answers = append(answers, a.next(r.relay, "", share))
	}
	return fillPage(answers, Coverage{}, share, limit, a.next)
}

func TestAPageIsTheSameAsOneMadeOfEveryAttendee(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		relays, run, limit := 1+random.IntN(40), 1+random.IntN(100), 1+random.IntN(120)
		a := newAudience(relays, random.IntN(600), func(who int) []int {
			return []int{who / run % relays, who / run % relays, random.IntN(relays)}[:1+random.IntN(3)]
		})
		if got, want := a.page(limit), pageOf(a.relays, limit); !slices.Equal(got.Attendees, want.Attendees) || got.Next != want.Next {
			t.Fatalf("%d relays, runs of %d, a limit of %d:\n%v, want\n%v", relays, run, limit, got, want)
		}
	}
}

func TestAPageNamesARelayThatAnswersOnlyAtFirst(t *testing.T) {
	a := newAudience(20, 500, func(who int) []int { return []int{who / 100} })
	a.failing = "0"
	if page := a.page(100); !slices.Equal(page.Unreached, []string{"0"}) {
		t.Errorf("unreached: %q", page.Unreached)
	}
}

func BenchmarkAPageOf1000From200000(b *testing.B) {
	for name, home := range map[string]func(int) int{"mixed": func(int) int { return rand.IntN(1000) }, "by relay": func(who int) int { return who / 200 }} {
		b.Run(name, func(b *testing.B) {
			a := newAudience(1000, 200_000, func(who int) []int { return []int{home(who)} })
			for b.Loop() {
				a.page(maxPage)
			}
			b.ReportMetric(float64(a.fetched.Load())/float64(b.N), "rows/op")
		})
	}
}

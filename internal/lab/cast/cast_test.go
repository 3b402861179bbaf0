package cast

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func example(seed uint64) *Cast {
	return New(&scenario.Scenario{
		Seed: seed, Duration: 10 * time.Minute,
		Regions: []scenario.Region{{Name: "east", Relays: 2}, {Name: "west", Relays: 1}},
		Meetings: []scenario.Meeting{{
			Name: "talk", Attendees: []int{900, 100}, RelaySkew: 1, JoinOver: 10 * time.Second, AttendeeTurnover: 0.02,
			Senders: []int{3, 2}, SenderTurnover: 7 * time.Second, Speaker: scenario.Speaker{Every: 2 * time.Second, Skew: 1},
			Media: scenario.Media{Layers: []units.Rate{200 * units.Kbps, units.Mbps}, FPS: []int{15, 30}},
			Views: []scenario.View{
				{Name: "exactly enough", Share: 0.7, Stage: protocol.High, Tiles: 9, Access: netem.Shape{Capacity: 2250 * units.Kbps}},
				{Name: "not quite", Share: 0.3, Stage: protocol.High, Tiles: 9, Access: netem.Shape{Capacity: 2249 * units.Kbps}},
			},
		}},
	})
}

func TestTheSeedDecidesEverything(t *testing.T) {
	if !reflect.DeepEqual(example(1), example(1)) {
		t.Error("one seed gave two casts")
	}
	if reflect.DeepEqual(example(1).Attendees, example(2).Attendees) || reflect.DeepEqual(example(1).Meetings[0].Switches, example(2).Meetings[0].Switches) {
		t.Error("two seeds gave one cast")
	}
}

func TestAttendeesAreAsStated(t *testing.T) {
	c := example(1)
	var relays [3]int
	var roomy, bare, leavers int
	for _, attendee := range c.Attendees {
		if attendee.Leaves != 0 {
			leavers++
		}
		if !attendee.Founder {
			continue
		}
		relays[attendee.Relay]++
		if c.Groups[attendee.Group].Roomy {
			roomy++
		}
		if attendee.Bare {
			bare++
		}
	}
	if relays != [3]int{600, 300, 100} || roomy != 700 || bare != 500 || leavers != 200 || len(c.Attendees) != 1200 {
		t.Errorf("got %v on the relays, %d roomy, %d bare, %d leavers, %d in all", relays, roomy, bare, leavers, len(c.Attendees))
	}
}

func TestTheFloorGoesToAnotherSenderThatIsThere(t *testing.T) {
	c := example(1)
	meeting := c.Meetings[0]
	if len(meeting.Switches) != 299 || meeting.SenderCount != 5+85 {
		t.Fatalf("got %d switches and %d senders", len(meeting.Switches), meeting.SenderCount)
	}
	speaker, phases := c.Senders[meeting.Opening], map[time.Duration]bool{}
	for _, change := range meeting.Switches {
		next := c.Senders[change.Sender]
		if next.Number == speaker.Number || speaker.Leaves != 0 && speaker.Leaves < change.At || !next.Founder && next.Joins+warmUp > change.At {
			t.Fatalf("at %v the floor goes from %+v to %+v", change.At, speaker, next)
		}
		speaker, phases[change.At%(time.Second/15)/(10*time.Millisecond)] = next, true
	}
	if len(phases) != 7 {
		t.Errorf("switches fell in %d of the 7 parts of a frame", len(phases))
	}
}

func TestAScreenHasTheFloorForItsSceneAndGivesItBack(t *testing.T) {
	const s = time.Second
	script := example(1).Scenario
	script.Meetings[0].Panels = []scenario.Panel{{At: 5 * s, Until: 10 * s}, {At: 10 * s, Until: 20 * s, Layout: protocol.ScreenLayout}, {At: 20 * s, Until: 30 * s}}
	c := New(script)
	m := c.Meetings[0]
	presenter, screen := m.Panelists[1][0], m.Panelists[1][1]
	i := slices.IndexFunc(m.Switches, func(change Switch) bool { return change.Directed })
	if want := []Switch{{10 * s, screen, true}, {20 * s, presenter, true}}; !slices.Equal(m.Switches[i:i+2], want) || m.Switches[i-1].Sender != presenter || m.Switches[i+2].At < 20*s {
		t.Errorf("the switches are %v, want %v between two others", m.Switches[i-1:i+3], want)
	}
	if shared := c.Senders[screen]; !shared.Screen || shared.Joins != 7*s || shared.Leaves != 23*s || m.Panelists[2][0] != presenter {
		t.Errorf("the screen is %+v, and the panels are %v", shared, m.Panelists)
	}
}

func TestRankingFollowsZipf(t *testing.T) {
	const draws = 20000
	random, firsts := example(1).Random(ForAttendee, 0), [3]float64{}
	for range draws {
		firsts[Ranking(random, 3, 1)[0]] += 1.0 / draws
	}
	for rank, want := range []float64{6.0 / 11, 3.0 / 11, 2.0 / 11} {
		if math.Abs(firsts[rank]-want) > 0.015 {
			t.Errorf("rank %d came first in %.3f of the draws, want %.3f", rank, firsts[rank], want)
		}
	}
}

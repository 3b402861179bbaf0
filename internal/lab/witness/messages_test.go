package witness

import (
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func TestLostDisksExcuseOnlyWhatMayNotHaveSpread(t *testing.T) {
	for _, victims := range [][]string{{"east-1", "east-2"}, {"east-1", "west-1"}, {"east-1", "east-2", "west-1", "west-2"}} {
		r := newRig(t, func(s *scenario.Scenario) {
			for _, victim := range victims {
				s.Events = append(s.Events, scenario.Event{At: 10 * time.Second, Kind: scenario.Crash, Victim: victim})
			}
		})
		for i := range victims {
			r.strike(i)
		}
		for acked, want := range map[time.Duration]bool{4 * time.Second: len(victims) < 4, 9 * time.Second: false, 12 * time.Second: true} {
			if got := r.collector.unpromised().owes(&Deed{Acked: at(acked)}); got != want {
				t.Errorf("after the loss of %v, an ack at %v is owed: %t", victims, acked, got)
			}
		}
	}
}

func TestOnlyACaptionPassesAndOnlyAPostThatAFaultHoldsUp(t *testing.T) {
	const s, chat, caption = time.Second, protocol.Chat, protocol.Caption
	type post struct {
		kind                protocol.ItemKind
		sent, acked, listed time.Duration
	}
	for name, c := range map[string]struct {
		posts []post // of one author, beside a crash at 10 s
		right bool
	}{
		"in a fault":             {[]post{{chat, 10 * s, 12 * s, 12 * s}, {caption, 11 * s, 11 * s, 11 * s}}, true},
		"in a calm":              {[]post{{chat, 2 * s, 4 * s, 4 * s}, {caption, 3 * s, 3 * s, 3 * s}}, false},
		"an acknowledged line":   {[]post{{chat, 10 * s, 10 * s, 12 * s}, {caption, 11 * s, 11 * s, 11 * s}}, false},
		"a line passes":          {[]post{{chat, 10 * s, 13 * s, 13 * s}, {caption, 11 * s, 11 * s, 11 * s}, {chat, 12 * s, 12 * s, 12 * s}}, false},
		"a caption is passed":    {[]post{{caption, 10 * s, 12 * s, 12 * s}, {caption, 11 * s, 11 * s, 11 * s}}, false},
		"behind one that waits":  {[]post{{chat, 10 * s, 42 * s, 42 * s}, {chat, 40 * s, 43 * s, 43 * s}, {caption, 41 * s, 41 * s, 41 * s}}, true},
		"after one that has not": {[]post{{chat, 10 * s, 12 * s, 12 * s}, {chat, 40 * s, 43 * s, 43 * s}, {caption, 41 * s, 41 * s, 41 * s}}, false},
	} {
		r := newRig(t, func(plan *scenario.Scenario) {
			plan.Events = []scenario.Event{{At: 10 * s, Kind: scenario.Crash, Victim: "east-2"}}
		})
		r.strike(0)
		m, records := &r.cast.Meetings[0], r.collector.records
		for i, p := range c.posts {
			m.Items = append(m.Items, cast.Item{Kind: p.kind, At: p.sent, Next: i + 1})
			records.Messages.Deeds = append(records.Messages.Deeds, &Deed{Type: protocol.Post, Item: i, Sent: at(p.sent), Acked: at(p.acked)})
			records.Messages.Items = append(records.Messages.Items, &ShownItem{Item: i, Place: protocol.Place{ID: protocol.ItemID(i + 1), At: uint64(p.listed)}})
		}
		m.Items[len(m.Items)-1].Next = cast.Nobody
		(&judge{Collector: r.collector}).messageFigures()
		if tally := records.Promises[audit.MessagesSurvive]; (tally.Violations == 0) != c.right {
			t.Errorf("%s: the judge gives %+v", name, tally)
		}
	}
}

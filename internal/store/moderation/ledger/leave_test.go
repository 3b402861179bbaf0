package ledger

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func (w *world) beginLeave(leaver *relay) {
	w.layout = w.layout.Only(func(cluster.Relay) bool { return true })
	for i, r := range w.layout.Regions[leaver.Region].Relays {
		if r.ID == leaver.ID {
			w.layout.Regions[leaver.Region].Relays[i].Stage = cluster.Leaving
		}
	}
	for _, r := range w.relays {
		r.node.Reload(w.layout)
	}
}

// ruleUntilHandedOver makes 200 rulings a second.
func (w *world) ruleUntilHandedOver(issuer, leaver *relay, people int) {
	w.t.Helper()
	for i := 0; !leaver.node.HandedOver(); i++ {
		if time.Duration(i)*step > 20*time.Second {
			w.t.Fatal("after 20 s it still holds rulings")
		}
		if _, err := issuer.node.Write(w.now, Write{Question: removal(i % people), Yes: i/people%2 == 0}, func([]string, error) {}); err != nil {
			w.t.Fatal(err)
		}
		w.wait(0)
	}
}

func TestARelayLeavesInAStreamOfRulings(t *testing.T) {
	w := withFullLogs(t, 1, 1, 6, 1)
	leaver := w.relays[w.relays[0].node.replicas[partitionOf("all-hands")].Members()[0]-1]
	w.beginLeave(leaver)
	w.ruleUntilHandedOver(w.relays[int(leaver.ID)%6], leaver, MaxPerMeeting)
}

func TestARegionsLastRelayHandsOverWhatItAloneHasInAStreamOfRulings(t *testing.T) {
	for _, people := range []int{7, MaxPerMeeting} {
		w := withFullLogs(t, 1, 2, 1, 1)
		leaver, heir := w.relays[0], w.relays[1]
		leaver.node.learn(Ruling{Question: removal("only here"), Yes: true, At: someDay})
		heir.full = true
		w.beginLeave(leaver)
		if w.until(10*time.Second, leaver.node.HandedOver) >= 0 {
			t.Fatal("it has handed over to a full disk")
		}
		heir.full = false
		w.ruleUntilHandedOver(heir, leaver, people)
		if w.start(heir); !heir.node.Lookup(removal("only here")).Yes {
			t.Error("the heir's disk lacks the ruling")
		}
	}
}

func TestARelayThatIsLeavingCountsAsNoDisk(t *testing.T) {
	w := withFullLogs(t, 1, 1, 3, 1)
	w.beginLeave(w.relays[0])
	w.relays[1].cut = true
	if err := w.rule(w.relays[2], removal("heckler"), true); err == nil {
		t.Error("a ruling is acknowledged that one disk will keep")
	}
}

func TestARelayThatHasLeftKnowsNoMeetingUntilItIsTakenBack(t *testing.T) {
	w := withFullLogs(t, 1, 1, 4, 1)
	file, back := w.layout, w.relays[3]
	w.layout = file.Only(func(r cluster.Relay) bool { return r.ID != back.ID })
	w.layout.Roster = 5
	for _, r := range w.relays[:3] {
		r.node.Reload(w.layout)
	}
	unadmitted := *file
	unadmitted.Roster, unadmitted.Unadmitted = 6, true
	for _, w.layout = range []*cluster.Layout{file, &unadmitted} {
		back.disk = nil
		w.start(back)
		if w.until(5*time.Second, func() bool { return back.node.Knows(w.now, "all-hands") }) >= 0 {
			t.Errorf("with roster %d it answers for a meeting, though nobody pushes to it", w.layout.Roster)
		}
	}
}

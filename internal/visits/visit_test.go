package visits

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// world is the trackers of relays a, b and c on virtual time, and one session.
type world struct {
	trackers    map[cluster.RelayID]*Tracker
	layout      atomic.Pointer[cluster.Layout]
	cut         atomic.Uint32
	incarnation uint32

	mu      sync.Mutex
	began   time.Time // as the resume token says
	records []Record
}

func play(t *testing.T, script func(*world)) (records []Record) {
	synctest.Test(t, func(*testing.T) {
		w, layout := &world{trackers: map[cluster.RelayID]*Tracker{}, began: time.Now()}, &cluster.Layout{Regions: make([]cluster.Region, 1)}
		w.layout.Store(layout)
		for _, name := range []string{"a", "b", "c"} {
			id := cluster.IDOf(name)
			layout.Regions[0].Relays = append(layout.Regions[0].Relays, cluster.Relay{ID: id, Name: name})
			w.trackers[id] = Start(Config{
				Name: name, Layout: w.layout.Load, ResumeSpan: 2 * time.Minute, Log: slog.New(slog.DiscardHandler),
				Send: func(to cluster.RelayID, payload []byte) {
					if cut := cluster.RelayID(w.cut.Load()); cut != to && cut != id {
						go w.trackers[to].HandleDatagram(id, payload)
					}
				},
				Written: func(r Record) {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.records = append(w.records, r)
				},
			})
		}
		script(w)
		time.Sleep(5 * time.Minute)
		for _, tracker := range w.trackers {
			if tracker.Close(); len(tracker.bySession)+len(tracker.watched) > 0 {
				t.Errorf("%s still holds a visit", tracker.config.Name)
			}
		}
		records = w.records
	})
	return records
}

func (w *world) arrive(relay, previous string) inspect.Diary {
	w.incarnation++
	w.mu.Lock()
	arrival := inspect.Arrival{Incarnation: w.incarnation, Began: w.began, Rebegin: func(at time.Time) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.began = at
	}}
	w.mu.Unlock()
	if previous != "" {
		arrival.Previous = cluster.IDOf(previous)
	}
	return w.trackers[cluster.IDOf(relay)].Begin(arrival)
}

func (w *world) restartA(dir string) {
	id := cluster.IDOf("a")
	config := w.trackers[id].config
	w.trackers[id].Close()
	config.Dir = dir
	w.trackers[id] = Start(config)
}

// stay connects, and lets ten seconds pass.
func (w *world) stay(relay, previous string) inspect.Diary {
	diary := w.arrive(relay, previous)
	diary.Connected()
	time.Sleep(10 * time.Second)
	return diary
}

func story(records []Record) (text string) {
	for _, r := range records {
		text += fmt.Sprintf("| %vs, %v frozen, %v low:", r.Seconds, r.Frozen, r.Downgraded)
		for _, stay := range r.Stays {
			text += fmt.Sprint(" ", stay.Relay, " ", stay.End)
		}
		for _, s := range r.Spells {
			text += fmt.Sprintf(", %s %s %v-%v", s.Kind, s.Reason, s.From.Sub(r.Joined), s.To.Sub(r.Joined))
		}
	}
	return text
}

func TestAVisitLeavesOneRecord(t *testing.T) {
	low := inspect.Trouble{Symptom: inspect.Symptom{Reason: protocol.TrunkCongested}}
	frozen := inspect.Trouble{Symptom: inspect.Symptom{Frozen: true, Reason: protocol.SourceStalled}, For: time.Second}
	for want, script := range map[string]func(*world){
		"| 10s, 0 frozen, 0 low: a disconnected": func(w *world) { w.stay("a", "").Closed("", true) },
		"| 36s, 5 frozen, 4 low: a disconnected b moved b removed, downgrade trunk_congested 10s-14s, freeze source_stalled 11s-14s, freeze reconnecting 14s-16s": func(w *world) {
			a := w.stay("a", "")
			a.Troubled([]inspect.Trouble{low})
			time.Sleep(2 * time.Second)
			a.Troubled([]inspect.Trouble{low, frozen})
			time.Sleep(2 * time.Second)
			a.Closed("", true)
			time.Sleep(2 * time.Second)
			b := w.stay("b", "a")
			b.Closed(protocol.Superseded, true)
			w.stay("b", "b").Closed(protocol.Removed, false)
		},
		"| 20s, 0 frozen, 0 low: a moved c left": func(w *world) { // a notices nothing, and the try at b comes to nothing
			a := w.stay("a", "")
			w.arrive("b", "a").Closed("", true)
			w.stay("c", "b").Closed("", false)
			a.Closed(protocol.TimedOut, true)
		},
		"| 10s, 0 frozen, 0 low: a removed b removed": func(w *world) { // in the middle of a move
			a, b := w.stay("a", ""), w.arrive("b", "a")
			b.Connected()
			a.Closed(protocol.Removed, false)
			b.Closed(protocol.Removed, false)
		},
		"| 10s, 0 frozen, 0 low: a moved b removed": func(w *world) { // before its media is up
			a, b := w.stay("a", ""), w.arrive("b", "a")
			a.Closed(protocol.Superseded, true)
			b.Closed(protocol.Removed, false)
		},
		"| 10s, 0 frozen, 0 low: a moved b left": func(w *world) { // it resumes only to leave
			w.stay("a", "")
			w.arrive("b", "a").Closed("", false)
		},
		"| 20s, 0 frozen, 0 low: a left": func(w *world) { // a resume that its client had given up
			a, b := w.stay("a", ""), w.arrive("b", "a")
			time.Sleep(10 * time.Second)
			b.Closed(protocol.TimedOut, true)
			a.Closed("", false)
		},
		"| 30s, 0 frozen, 0 low: a moved b moved c left": func(w *world) { // a is back in reach only later
			w.stay("a", "").Closed(protocol.Superseded, true)
			w.cut.Store(uint32(cluster.IDOf("a")))
			w.stay("b", "a").Closed(protocol.Superseded, true)
			time.AfterFunc(5*time.Second, func() { w.cut.Store(0) })
			w.stay("c", "b").Closed("", false)
		},
		"| 9s, 9 frozen, 0 low: a timed_out, freeze media_blocked 0s-9s": func(w *world) {
			a := w.arrive("a", "")
			time.Sleep(9 * time.Second)
			a.Closed(protocol.TimedOut, true)
		},
		"| 20s, 0 frozen, 0 low: a unreported b left| 10s, 0 frozen, 0 low: a stranded": func(w *world) {
			w.stay("a", "").Closed(protocol.Stranded, true)
			w.cut.Store(uint32(cluster.IDOf("a")))
			w.stay("b", "a").Closed("", false)
		},
	} {
		if got := story(play(t, script)); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestALongBadVisitIsBoundedAndLosesNoTimeOrReason(t *testing.T) {
	reasons := []protocol.Reason{protocol.TrunkCongested, protocol.LastMileCongested, protocol.Overloaded}
	var moments []time.Time
	records := play(t, func(w *world) {
		for move, previous := 0, ""; move < 40; move++ {
			relay := string(rune('a' + move%3))
			diary := w.stay(relay, previous)
			for i := range 30 {
				diary.Troubled([]inspect.Trouble{{Symptom: inspect.Symptom{Reason: reasons[i%3]}, Sender: strings.Repeat("x", 128)}})
				moments = append(moments, time.Now())
				time.Sleep(time.Second)
				diary.Troubled(nil)
				time.Sleep(time.Duration(i) * time.Second)
			}
			diary.Closed("", true)
			previous = relay
		}
	})
	r := records[0]
	if text, _ := json.Marshal(r); len(records) != 1 || len(text) > 20_000 || len(r.Stays)+r.StaysLeftOut != 40 || r.Downgraded != 1200 {
		t.Errorf("%d records, the first of %d bytes: %s", len(records), len(text), text)
	}
	for i, at := range moments {
		if !slices.ContainsFunc(r.Spells, func(s Spell) bool { return s.Reason == reasons[i%3] && !at.Before(s.From) && at.Before(s.To) }) {
			t.Fatalf("no spell explains %v", at)
		}
	}
}

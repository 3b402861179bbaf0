package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inspect"
	"trunkline/protocol"
)

// world runs a Reporter for each of east-1 to east-3 and west-1 to west-4, and their receiver, on virtual time.
type world struct {
	layout cluster.Layout
	dir    string

	mu        sync.Mutex
	reporters map[cluster.RelayID]*Reporter
	apart     []string                     // relays that reach only each other
	unlinked  func(a, b string) bool       // or nil; no relay passes anything on between such a pair
	orders    map[string][]int             // the places of the relays in the files that have another order
	homes     map[string]string            // each meeting's one relay
	senders   map[string]protocol.SourceID // the one source of a meeting, if it has any
	looks     func(relay string)           // or nil; it is called as a look begins
	lookTakes map[string]time.Duration     // by relay
	answerIn  time.Duration
	unnudged  string // a relay that is told of no change
	refusing  bool
	ids       []string
	story     []string // each id once
}

func inWorld(t *testing.T, play func(*testing.T, *world)) { inWorldOf(t, 3, 4, play) }

func inWorldOf(t *testing.T, east, west int, play func(*testing.T, *world)) {
	inBubble(t, func(t *testing.T) {
		w := &world{dir: t.TempDir(), reporters: map[cluster.RelayID]*Reporter{}, homes: map[string]string{}}
		for i, name := range []string{"east", "west"} {
			w.layout.Regions = append(w.layout.Regions, cluster.Region{Name: name})
			for n := range []int{east, west}[i] {
				relay := fmt.Sprint(name, "-", n+1)
				w.layout.Regions[i].Relays = append(w.layout.Regions[i].Relays, cluster.Relay{ID: cluster.IDOf(relay), Name: relay, Region: i})
			}
		}
		for _, relay := range w.layout.Relays() {
			w.restart(relay)
		}
		play(t, w)
		for _, r := range w.reporters {
			r.Close()
		}
		time.Sleep(time.Minute) // for copies that are under way
	})
}

// restart loses the relay's disk.
func (w *world) restart(self cluster.Relay) {
	if old := w.reporter(self.ID); old != nil {
		old.Close()
	}
	_ = os.RemoveAll(filepath.Join(w.dir, self.Name))
	w.start(self)
}

func (w *world) start(self cluster.Relay) {
	var census census
	r := Start(Config{
		Target: config.WebhookTarget{URL: "http://app.test/hook"}, Layout: w.file, Self: self.ID,
		Dir:       filepath.Join(w.dir, self.Name),
		Reachable: func() []cluster.Relay { return w.reachable(self) },
		Meetings:  func(context.Context) ([]*admin.Meeting, admin.Coverage) { return census.look(w, self) },
		Send: func(to cluster.RelayID, payload []byte) {
			payload = bytes.Clone(payload)
			time.AfterFunc(40*time.Millisecond, func() {
				if slices.ContainsFunc(w.reachable(self), func(r cluster.Relay) bool { return r.ID == to }) {
					w.reporter(to).HandleDatagram(self.ID, payload)
				}
			})
		},
		ForgetMeetings: census.forget, Nudge: func(cluster.RelayID) {}, Log: slog.New(slog.DiscardHandler),
	})
	r.posting.Lock()
	r.courier.client.Transport = w
	r.posting.Unlock()
	w.after(0, func() { w.reporters[self.ID] = r })
}

func (w *world) file() (layout *cluster.Layout) {
	w.after(0, func() { layout = new(w.layout) })
	return layout
}

func (w *world) reload(layout cluster.Layout) { w.after(0, func() { w.layout = layout }) }

// census is what one relay remembers of the meetings.
type census struct {
	heard atomic.Pointer[[]*admin.Meeting]
}

func (c *census) forget() { c.heard.Store(nil) }

func (c *census) look(w *world, self cluster.Relay) ([]*admin.Meeting, admin.Coverage) {
	meetings, coverage := w.look(self)
	var takes time.Duration
	w.after(0, func() {
		takes = w.lookTakes[self.Name]
		if heard := c.heard.Load(); heard != nil && w.unnudged == self.Name {
			meetings = *heard
		}
	})
	c.heard.Store(&meetings)
	time.Sleep(takes)
	return meetings, coverage
}

func (w *world) reporter(id cluster.RelayID) (r *Reporter) {
	w.after(0, func() { r = w.reporters[id] })
	return r
}

func (w *world) reachable(from cluster.Relay) []cluster.Relay {
	w.mu.Lock()
	defer w.mu.Unlock()
	relays := w.layout.Relays()
	for i, place := range w.orders[from.Name] {
		relays[i] = w.layout.Relays()[place]
	}
	return slices.DeleteFunc(relays, func(r cluster.Relay) bool {
		return slices.Contains(w.apart, r.Name) != slices.Contains(w.apart, from.Name) || w.unlinked != nil && (w.unlinked(r.Name, from.Name) || w.unlinked(from.Name, r.Name))
	})
}

func (w *world) look(from cluster.Relay) (meetings []*admin.Meeting, coverage admin.Coverage) {
	w.after(0, func() {
		if w.looks != nil {
			w.looks(from.Name)
		}
	})
	reachable := w.reachable(from)
	for _, relay := range w.file().Relays() {
		if !slices.Contains(reachable, relay) {
			coverage.Unreached = append(coverage.Unreached, relay.Name)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(w.homes)) {
		if !slices.Contains(coverage.Unreached, w.homes[name]) {
			meetings = append(meetings, &admin.Meeting{Name: name, Relays: map[string]int{w.homes[name]: 1}})
			if id := w.senders[name]; id != 0 {
				meetings[len(meetings)-1].Sources = []inspect.Source{{ID: id, Home: w.homes[name]}}
			}
		}
	}
	return meetings, coverage
}

func (w *world) RoundTrip(request *http.Request) (*http.Response, error) {
	var event Event
	err := json.NewDecoder(request.Body).Decode(&event)
	var wait time.Duration
	w.after(0, func() {
		if wait = w.answerIn; w.refusing {
			err = io.ErrUnexpectedEOF
		} else if !slices.Contains(w.ids, event.ID) {
			w.ids, w.story = append(w.ids, event.ID), append(w.story, event.Type+" "+event.Meeting)
		}
	})
	if err != nil {
		return nil, err
	}
	time.Sleep(wait)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (w *world) after(wait time.Duration, change func()) {
	time.Sleep(wait)
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) expect(t *testing.T, within time.Duration, want ...string) {
	t.Helper()
	w.after(within, func() {
		if !slices.Equal(w.story, want) {
			t.Errorf("with repeated ids left out, the receiver has\n%q, want\n%q", w.story, want)
		}
	})
}

func TestACutLosesAndRepeatsNoEvent(t *testing.T) {
	for name, apart := range map[string][]string{
		"the first region": {"east-1", "east-2", "east-3"}, "every holder of the book": {"east-1", "east-2", "west-1"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.after(0, func() { w.homes["eastern"], w.homes["western"] = "east-2", "west-2" })
				w.after(7*time.Second, func() { w.apart = apart; delete(w.homes, "eastern") })
				w.after(10*time.Second, func() { w.apart = nil })
				w.expect(t, 15*time.Second, "meeting.started eastern", "meeting.started western", "meeting.ended eastern")
			})
		})
	}
}

func TestAReporterThatWakesStartsNoMeetingThatEndedMeanwhile(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["brief"] = "west-2" })
		w.after(5*time.Second, func() { w.apart, w.unnudged = []string{"east-1"}, "east-1" })
		paused := w.reporter(cluster.IDOf("east-1"))
		paused.looking.Lock() // so it neither looks nor resigns
		w.after(5*time.Second, func() { delete(w.homes, "brief") })
		w.after(time.Minute, func() { w.apart = nil })
		paused.looking.Unlock()
		w.expect(t, 15*time.Second, "meeting.started brief", "meeting.ended brief")
	})
}

// Ballots are partly random, so it has several tries.
func TestTheFirstOfAPairThatRestartsInACutKeepsTheBook(t *testing.T) {
	for range 16 {
		inWorldOf(t, 1, 1, func(t *testing.T, w *world) {
			w.after(0, func() { w.homes["long"] = "west-1" })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-1" })
			w.after(5*time.Second, func() { w.apart = []string{"east-1"} })
			w.restart(w.layout.Relays()[0])
			w.after(3*time.Second, func() { w.apart, w.refusing = nil, false; delete(w.homes, "waiting") })
			w.expect(t, 15*time.Second, "meeting.started long", "meeting.started waiting", "meeting.ended waiting")
		})
	}
}

func TestAMajorityThatRestartsWaitsForADeputysBook(t *testing.T) {
	for range 16 {
		inWorldOf(t, 3, 1, func(t *testing.T, w *world) {
			w.after(0, func() { w.homes["long"] = "west-1" })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-1" })
			w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
			for _, relay := range w.layout.Regions[0].Relays {
				w.restart(relay)
			}
			w.after(3*time.Second, func() { w.apart, w.refusing = nil, false; delete(w.homes, "waiting") })
			w.expect(t, 15*time.Second, "meeting.started long", "meeting.started waiting", "meeting.ended waiting")
		})
	}
}

func TestTheFirstOfAPairReportsThoughTheSecondNeverComes(t *testing.T) {
	inWorldOf(t, 1, 1, func(t *testing.T, w *world) {
		w.after(0, func() { w.apart, w.homes["alone"] = []string{"west-1"}, "east-1" })
		w.expect(t, unreachedFor+5*time.Second, "meeting.started alone")
	})
}

func TestALongCutOfEveryHolderRepeatsNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"] = "west-2" })
		w.after(7*time.Second, func() { w.apart = []string{"east-1", "east-2", "west-1"} })
		w.after(2*unreachedFor, func() { w.apart = nil })
		w.expect(t, 15*time.Second, "meeting.started long")
	})
}

func TestNoMinorityTakesWaitingEventsWithIt(t *testing.T) {
	for chosen := range uint(1 << 7) {
		if bits.OnesCount(chosen) != 3 {
			continue
		}
		inWorld(t, func(t *testing.T, w *world) {
			var apart []string
			var home string
			for i, relay := range w.layout.Relays() {
				if chosen>>i&1 == 1 {
					apart = append(apart, relay.Name)
				} else {
					home = relay.Name
				}
			}
			w.after(0, func() { w.homes["long"] = home })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, home })
			w.after(5*time.Second, func() { delete(w.homes, "waiting") })
			w.after(10*time.Second, func() { w.apart = apart })
			w.after(2*time.Second, func() { w.homes["brief"] = home })
			w.after(8*time.Second, func() { w.refusing = false; delete(w.homes, "brief") })
			w.after(2*unreachedFor, func() { w.apart = nil })
			w.expect(t, 15*time.Second,
				"meeting.started long", "meeting.started waiting", "meeting.ended waiting", "meeting.started brief", "meeting.ended brief")
		})
	}
}

// Nothing happens meanwhile, so no new event makes the reporter copy its book.
func TestRelaysThatRestartInTurnAreGivenTheBook(t *testing.T) {
	inWorldOf(t, 6, 7, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"] = "west-7" })
		for _, relay := range w.layout.Relays()[1:] {
			time.Sleep(5 * time.Second)
			w.restart(relay)
		}
		w.after(5*time.Second, func() { w.apart = []string{"east-1"} })
		w.expect(t, 2*unreachedFor, "meeting.started long")
	})
}

func TestEventsComeWhileFilesDifferInTheirOrder(t *testing.T) {
	swapped, turned := []int{1, 0, 2, 3}, []int{2, 3, 0, 1}
	for name, orders := range map[string]map[string][]int{
		"nobody is first":           {"east-1": swapped},
		"two are first":             {"east-2": swapped},
		"nobody is first or second": {"east-1": turned, "east-2": turned},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				inWorldOf(t, 2, 2, func(t *testing.T, w *world) {
					w.after(5*time.Second, func() { w.orders = orders })
					if restarts {
						w.restart(w.layout.Relays()[0])
						time.Sleep(10 * time.Second)
					}
					w.after(time.Second, func() { w.homes["brief"] = "west-2" })
					w.after(3*time.Second, func() { clear(w.homes) })
					w.expect(t, 10*time.Second, "meeting.started brief", "meeting.ended brief")
					w.after(0, func() { w.orders, w.homes["later"] = nil, "west-2" })
					w.expect(t, 10*time.Second, "meeting.started brief", "meeting.ended brief", "meeting.started later")
					if w.reporter(cluster.IDOf("east-1")).inOffice() == nil {
						t.Error("the first relay does not report again")
					}
				})
			})
		}
	}
}

func TestReportsGoOnWithoutAnyHolderOfTheBook(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(7*time.Second, func() { w.apart, w.homes["late"] = []string{"east-1", "east-2", "west-1"}, "west-2" })
		w.expect(t, unreachedFor+5*time.Second, "meeting.started late")
	})
}

func TestASlowReceiverMissesNoMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.answerIn, w.homes["first"] = 4500*time.Millisecond, "east-2" })
		for told := false; !told; {
			w.after(20*time.Millisecond, func() { told = len(w.story) > 0 })
		}
		w.after(0, func() { w.homes["second"] = "east-2" })
		w.after(4*time.Second, func() { delete(w.homes, "second") })
		w.expect(t, 15*time.Second, "meeting.started first", "meeting.started second", "meeting.ended second")
	})
}

// Each meeting outlasts the fault that it begins in, and a fault lasts under unreachedFor.
func TestEachMeetingStartsAndEndsOnceThroughRandomFaults(t *testing.T) {
	for seed := range uint64(8) {
		inWorld(t, func(t *testing.T, w *world) {
			random, relays := rand.New(rand.NewPCG(seed, 0)), w.layout.Relays()
			upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
			const meetings = 12
			for i := range meetings {
				w.after(0, func() {
					delete(w.homes, fmt.Sprint(i-1))
					w.homes[fmt.Sprint(i)] = relays[random.IntN(len(relays))].Name
					w.refusing, w.answerIn = random.IntN(3) == 0, upTo(2*time.Second)
				})
				w.after(upTo(3*time.Second), func() {
					for _, r := range random.Perm(len(relays))[:random.IntN(4)] {
						w.apart = append(w.apart, relays[r].Name)
					}
				})
				time.Sleep(upTo(8 * time.Second))
				if random.IntN(2) == 0 {
					w.restart(relays[random.IntN(len(relays))])
				}
				w.after(upTo(8*time.Second), func() { w.apart = nil })
				time.Sleep(8 * time.Second)
			}
			w.after(0, func() { clear(w.homes); w.refusing = false })
			w.after(2*time.Minute, func() {
				for i := range meetings {
					start, end := slices.Index(w.story, fmt.Sprint("meeting.started ", i)), slices.Index(w.story, fmt.Sprint("meeting.ended ", i))
					if start < 0 || end < start || len(w.story) != 2*meetings {
						t.Errorf("seed %d, meeting %d: the receiver has %q", seed, i, w.story)
						return
					}
				}
			})
		})
	}
}

// A reporter of an earlier release is never heard as one.
func TestTheFirstRelayIsNudgedThoughAnotherWasLastHeardToReport(t *testing.T) {
	r := &Reporter{config: Config{Self: 3}, heard: reporterHeard{id: 2}}
	if got := r.toNudge([]cluster.Relay{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}); !slices.Equal(got, []cluster.RelayID{1, 2}) {
		t.Errorf("it nudges %v", got)
	}
}

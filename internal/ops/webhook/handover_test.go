package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inquiry"
	"trunkline/internal/ops/inspect"
	"trunkline/protocol"
)

// trio is three Reporters on a network with no loss, whose rounds the test runs itself.
type trio struct {
	layout *cluster.Layout
	delay  time.Duration // one way

	mu        sync.Mutex
	reporters map[cluster.RelayID]*Reporter
	meetings  []*admin.Meeting
	refusing  bool
	taken     []Event // each id once
	// onTaken runs between the receiver's taking an event and its reporter's reading the answer.
	onTaken func()
}

func newTrio(delay time.Duration) *trio {
	w := &trio{
		layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}}}},
		delay:  delay, reporters: map[cluster.RelayID]*Reporter{},
	}
	for _, relay := range w.layout.Relays() {
		w.restart(relay.ID)
	}
	return w
}

func (w *trio) restart(id cluster.RelayID) {
	r := &Reporter{
		courier: newCourier(config.WebhookTarget{URL: "http://app.test/hook"}),
		book:    &book{edition: edition{Last: fmt.Sprint(rand.Uint64())}, Meetings: map[string]*meeting{}},
		config: Config{
			Self: id, Layout: func() *cluster.Layout { return w.layout }, Log: slog.New(slog.DiscardHandler),
			ForgetMeetings: func() {},
			Meetings: func(context.Context) ([]*admin.Meeting, admin.Coverage) {
				return w.meetings, admin.Coverage{Unreached: []string{"a", "b"}[:id-1]} // it reports only without those before it
			},
		},
	}
	r.courier.client.Transport = w
	r.exchange = inquiry.New(func(to cluster.RelayID, payload []byte) {
		payload = bytes.Clone(payload)
		time.AfterFunc(w.delay, func() { w.reporter(to).HandleDatagram(id, payload) })
	}, r.answer)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reporters[id] = r
}

func (w *trio) reporter(id cluster.RelayID) *Reporter {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.reporters[id]
}

// round is one second's work of a reporter, with the relays after it as its deputies.
func (w *trio) round(ctx context.Context, id cluster.RelayID) {
	time.Sleep(5 * time.Millisecond)
	w.reporter(id).report(ctx, w.layout.Relays()[id:])
}

func (w *trio) RoundTrip(request *http.Request) (*http.Response, error) {
	var event Event
	if err := json.NewDecoder(request.Body).Decode(&event); err != nil || w.refusing {
		return nil, io.ErrUnexpectedEOF
	}
	if !slices.ContainsFunc(w.taken, func(had Event) bool { return had.ID == event.ID }) {
		w.taken = append(w.taken, event)
	}
	if then := w.onTaken; then != nil {
		w.onTaken = nil
		then()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (w *trio) story() (story []string) {
	for _, event := range w.taken {
		story = append(story, event.Type+" "+event.Meeting)
	}
	return story
}

func (w *trio) run(names ...string) {
	w.meetings = nil
	for _, name := range names {
		w.meetings = append(w.meetings, &admin.Meeting{Name: name, Relays: map[string]int{"c": 1}})
	}
}

// Relay a is paused while the receiver's answer is on its way, and b reports meanwhile.
func TestAReporterThatWasPausedInARequestRepeatsNothingUnderNewIDs(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for copies that are under way
		w := newTrio(0)
		w.run("first")
		w.onTaken = func() {
			w.run("first", "z")
			w.round(t.Context(), 2)
			w.run("first", "y", "z")
			w.round(t.Context(), 2)
			w.round(t.Context(), 2)
			time.Sleep(5 * time.Millisecond)
		}
		for range 4 {
			w.round(t.Context(), 1)
		}
		if got, want := fmt.Sprint(w.story()), "[meeting.started first meeting.started z meeting.started y]"; got != want {
			t.Errorf("with repeated ids left out, the receiver has\n%s, want\n%s", got, want)
		}
	})
}

// The receiver is down during the pause, so b's events wait.
func TestAReporterThatWasPausedInARequestLosesNoEvent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for copies that are under way
		w := newTrio(0)
		w.run("first")
		w.onTaken = func() {
			w.refusing = true
			w.run("first", "brief")
			w.round(t.Context(), 2)
			w.run("first")
			for began := time.Now(); time.Since(began) < emptyFor+time.Second; time.Sleep(500 * time.Millisecond) {
				w.round(t.Context(), 2)
			}
			w.refusing = false
		}
		for range 4 {
			w.round(t.Context(), 1)
		}
		if got, want := fmt.Sprint(w.story()), "[meeting.started first meeting.started brief meeting.ended brief]"; got != want {
			t.Errorf("the receiver has\n%s, want\n%s", got, want)
		}
	})
}

// The three are 160 ms apart, as the first relays of different regions are. The receiver is down while the queue fills.
func TestAReporterThatRestartsBehindALongQueueReportsAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for copies that are under way
		w := newTrio(0)
		w.refusing = true
		random := rand.New(rand.NewPCG(1, 1))
		uuid := func() string { return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()) }
		for len(w.meetings) < 1000 {
			for range 100 {
				m := &admin.Meeting{Name: uuid(), Relays: map[string]int{"c": 1}}
				for range 7 {
					m.Sources = append(m.Sources, inspect.Source{ID: protocol.SourceID(random.Uint32()), Kind: protocol.Camera, Participant: uuid(), Home: "c"})
				}
				w.meetings = append(w.meetings, m)
			}
			w.round(t.Context(), 1)
		}
		waiting := len(w.reporter(2).book.Queue)

		w.delay, w.refusing = 80*time.Millisecond, false
		w.restart(1)
		for began := time.Now(); len(w.taken) == 0; w.round(t.Context(), 1) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("%d events wait on the deputies, and none has come 30 s after the receiver's return", waiting)
			}
		}
	})
}

// Relay b keeps its viewers, and is cut off for 10 s.
func TestAMeetingDoesNotEndWhileARelayWithItsClientsIsBrieflyCutOff(t *testing.T) {
	b, start := &book{Meetings: map[string]*meeting{}}, time.Unix(1e9, 0)
	for second := range 14 {
		clients, unreached := map[string]int{}, []string(nil)
		if second < 4 {
			clients["a"] = 1
		}
		if second < 2 || second >= 12 {
			clients["b"] = 500
		} else {
			unreached = []string{"b"}
		}
		var seen []*admin.Meeting
		if len(clients) > 0 {
			seen = append(seen, &admin.Meeting{Name: "m", Relays: clients})
		}
		b.observe(start.Add(time.Duration(second)*time.Second), seen, admin.Coverage{Unreached: unreached})
	}
	for _, event := range b.Queue[1:] {
		t.Errorf("%s at %v", event.Type, event.Time.Sub(start))
	}
}

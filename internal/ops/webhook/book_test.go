package webhook

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inspect"
)

func onRelay(relay string, sources ...inspect.Source) []*admin.Meeting {
	for i := range sources {
		sources[i].Home = relay
	}
	return []*admin.Meeting{{Name: "m", Relays: map[string]int{relay: 1}, Sources: sources}}
}

func TestEventsFollowWhatIsSeen(t *testing.T) {
	camera, start := inspect.Source{ID: 7}, time.Unix(1e9, 0)
	b := &book{Meetings: map[string]*meeting{}}
	var ids []string
	for _, step := range []struct {
		second    int
		meetings  []*admin.Meeting
		unreached []string
		want      string
	}{
		{0, onRelay("a", camera), nil, "[meeting.started source.started]"},
		{10, nil, []string{"a"}, "[]"}, // its relay may only be cut off
		{11, onRelay("b", camera), []string{"a"}, "[]"},
		{12, onRelay("b"), []string{"a"}, "[]"},
		{13, onRelay("b"), []string{"a"}, "[source.ended]"},
		{14, onRelay("b", inspect.Source{ID: 7, Lost: true}), nil, "[]"},
		{15, onRelay("b", camera), nil, "[source.started]"},
		{44, nil, []string{"b"}, "[]"},
		{45, nil, []string{"b"}, "[source.ended meeting.ended]"},
		{46, onRelay("a"), nil, "[meeting.started]"},
		{50, nil, nil, "[]"},
		{51, nil, nil, "[meeting.ended]"},
	} {
		b.observe(start.Add(time.Duration(step.second)*time.Second), step.meetings, admin.Coverage{Unreached: step.unreached})
		var types []string
		for _, event := range b.Queue {
			if slices.Contains(ids, event.ID) {
				t.Errorf("at %d s, %s has the id of an earlier event", step.second, event.Type)
			}
			types, ids = append(types, event.Type), append(ids, event.ID)
		}
		if b.Queue = nil; fmt.Sprint(types) != step.want {
			t.Errorf("at %d s: got %v, want %s", step.second, types, step.want)
		}
	}
}

func TestTwoReportersWithOneBookAgreeOnIDs(t *testing.T) {
	now := time.Unix(1e9, 0)
	first, second := &book{edition: edition{Last: "seed"}, Meetings: map[string]*meeting{}}, new(book)
	first.observe(now, onRelay("a"), admin.Coverage{})
	text, _ := json.Marshal(first)
	if err := json.Unmarshal(text, second); err != nil {
		t.Fatal(err)
	}
	first.observe(now.Add(time.Second), onRelay("a", inspect.Source{ID: 7}), admin.Coverage{})
	second.observe(now.Add(4*time.Second), onRelay("b", inspect.Source{ID: 7}), admin.Coverage{})
	if len(second.Queue) != 2 || first.Queue[1].ID != second.Queue[1].ID {
		t.Errorf("one has %+v, and the other %+v", first.Queue, second.Queue)
	}
}

func TestTheQueueIsBounded(t *testing.T) {
	b := &book{Meetings: map[string]*meeting{}, Queue: make([]Event, maxQueue)}
	if dropped := b.observe(time.Now(), onRelay("a"), admin.Coverage{}); dropped != 1 || len(b.Queue) != maxQueue || b.Queue[maxQueue-1].Type != MeetingStarted {
		t.Errorf("dropped %d, and kept %d", dropped, len(b.Queue))
	}
}

// The example is the one in the tests of the Standard Webhooks libraries.
func TestSignature(t *testing.T) {
	secret, _ := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	if got := signature(secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); got != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("got %s", got)
	}
}

// One relay answered before the sender came, and the other, which was slow, after it had left.
func TestASourceThatMovesWhileRelaysAreAskedDoesNotEnd(t *testing.T) {
	b, now := newBook("a"), time.Unix(1e9, 0)
	b.observe(now, onRelay("a", inspect.Source{ID: 7}), admin.Coverage{})
	b.Queue = nil
	b.observe(now.Add(2500*time.Millisecond), onRelay("a"), admin.Coverage{})
	if b.observe(now.Add(3*time.Second), onRelay("b", inspect.Source{ID: 7}), admin.Coverage{}); len(b.Queue) > 0 {
		t.Errorf("it reports %+v", b.Queue)
	}
}

func TestAReporterThatMostRelaysDoNotAnswerReportsNothing(t *testing.T) {
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}}}}
	for wanted, unreached := range [][]string{{"b", "c"}, {"c"}} {
		r := &Reporter{book: newBook("a"), courier: courier{retryAt: time.Now().Add(time.Hour)}, config: Config{
			Self: 1, Layout: func() *cluster.Layout { return layout },
			ForgetMeetings: func() {},
			Meetings: func(context.Context) ([]*admin.Meeting, admin.Coverage) {
				return onRelay("a"), admin.Coverage{Unreached: unreached}
			},
		}}
		r.waiting.lastTerm = layout.Relays()[:1] // or it would wait for the others' book
		if r.report(t.Context(), nil); len(r.book.Queue) != wanted {
			t.Errorf("without %v it reports %+v", unreached, r.book.Queue)
		}
	}
}

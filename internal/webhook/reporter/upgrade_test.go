package reporter

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

func said(b *outbox) string {
	text, _ := json.Marshal([]any{b.edition, append([]facts.Event{}, b.Queue...), b.Meetings})
	return string(text)
}

func TestTheFirstFormatOfTheOutboxOpens(t *testing.T) {
	const source = `{"id":7,"kind":"camera","participant":"ada","name":"Ada"}`
	const started = `{"id":"b","type":"source.started","timestamp":"2027-01-04T17:00:02Z","meeting":"m","source":` + source + `}`
	n := New(1, Config{Date: func(mono.Time) time.Time { return time.Time{} }, Random: rand.New(rand.NewPCG(1, 1)), Log: slog.Default()}, [][]byte{
		[]byte(`{"version":1,"update":{"whole":{"version":1,"last":"a","meetings":{"m":{"sources":{}}},"queue":[]}}}`),
		[]byte(`{"version":2,"update":{"after":"a","events":[` + started + `],"waiting":1}}`),
	}, nil)
	if want := `[{"version":2,"last":"b"},[` + started + `],{"m":{"sources":{"7":` + source + `}}}]`; said(n.outbox) != want {
		t.Errorf("it says\n%s, want\n%s", said(n.outbox), want)
	}
}

func TestEventsGoOnFromAnOutboxOfTheFirstFormat(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		stored := &outbox{edition: edition{Version: 1 << ballotShift, Last: "first", Durable: true}, Meetings: map[string]*meeting{}}
		for _, name := range []string{"over", "long"} {
			started := facts.Event{ID: name, Type: facts.MeetingStarted, Meeting: name, Time: w.host("east-1").date(w.now)}
			stored.apply(&update{After: stored.Last, Events: []facts.Event{started}})
		}
		frame, _ := json.Marshal(map[string]any{"version": stored.Version, "update": update{Whole: stored}})
		for _, relay := range w.layout.Relays() {
			w.host(relay.Name).outbox = [][]byte{frame}
			w.powerCut(relay)
		}
		w.after(time.Second, w.meet("long", "east-2", 1))
		want := []string{"meeting.started over", "meeting.started long", wholeMeeting("long")[1], "meeting.ended over"}
		w.expect(t, 10*time.Minute, want...)
		w.after(0, w.leave("long"))
		w.expect(t, 10*time.Second, append(want, wholeMeeting("long")[2:]...)...)
	})
}

// impostor takes a relay's place, and asks what a test tells it to.
type impostor struct {
	*rpc.Endpoint
	host *host
}

func (w *world) impersonate(name string) *impostor {
	h := w.host(name)
	h.node, h.impostor = nil, &impostor{rpc.New(h.sender(false), func(mono.Time, rpc.Call, []byte) {}), h}
	return h.impostor
}

func (p *impostor) ask(to cluster.RelayID, question string) (answer reply) {
	w := p.host.w
	p.Ask(w.now, rpc.Call{Peer: to, ID: w.random.Uint64()}, rpc.Question{
		Text: func() []byte { return []byte(question) },
		Done: func(_ mono.Time, packed rpc.Packed, _ error) {
			text, _ := packed.Unpack()
			_ = json.Unmarshal(text, &answer)
		},
	})
	w.run(200 * time.Millisecond)
	return answer
}

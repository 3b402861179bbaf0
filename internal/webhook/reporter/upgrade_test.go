package reporter

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/rpc"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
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

// poller is a relay of the release before facts. It speaks that release's JSON, and the test makes its events.
type poller struct {
	*rpc.Endpoint
	host     *host
	promised uint64
	outbox   *outbox
	nudgedBy []string
}

func (w *world) runPoller(name string) *poller {
	h := w.host(name)
	p := &poller{host: h, outbox: &outbox{edition: edition{Last: "first", Durable: true}, Meetings: map[string]*meeting{}}}
	p.Endpoint = rpc.New(h.sender(false), func(now mono.Time, call rpc.Call, question []byte) {
		var theirs offer
		_ = json.Unmarshal(question, &theirs)
		p.promised = max(p.promised, theirs.Promised)
		text, _ := json.Marshal(map[string]any{"version": p.outbox.Version, "update": p.outbox.updateFor(theirs.edition), "promised": p.promised, "saves": true})
		p.Answer(now, call, rpc.Pack(text))
	})
	h.node, h.poller = nil, p
	return p
}

func (h *host) inspect(relay cluster.Relay) {
	var presences []inspect.Presence
	for party, s := range h.w.seated {
		if s.home == relay.Name {
			presences = append(presences, inspect.Presence{Meeting: party, Clients: 1, Sources: []inspect.Source{s.source}})
		}
	}
	h.later(2*h.w.delay, func() { h.node.Inspected(h.w.now, relay.ID, presences) })
}

func (h *host) nudge(to cluster.RelayID) {
	if p := h.w.hosts[to].poller; p != nil {
		p.nudgedBy = append(p.nudgedBy, h.Name)
	}
}

func (p *poller) ask(to cluster.RelayID, question string) (answer reply) {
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

// report enters events, each a type and a meeting, posts all but the last few, and has the others copy its outbox.
func (p *poller) report(waiting int, events ...[2]string) {
	w := p.host.w
	if p.outbox.Version == 0 {
		p.promised += 1 << ballotShift
		p.outbox.Version = p.promised
	}
	for i, made := range events {
		event := facts.Event{ID: fmt.Sprint("polled-", p.outbox.Version), Type: made[0], Meeting: made[1], Time: p.host.date(w.now)}
		if made[0] == facts.SourceStarted || made[0] == facts.SourceEnded {
			event.Source = &facts.Source{ID: 1, Kind: protocol.Camera}
		}
		p.outbox.Version++
		p.outbox.apply(&update{After: p.outbox.Last, Events: []facts.Event{event}})
		if i < len(events)-waiting {
			p.host.post(event)
			p.outbox.sent()
		}
	}
	for _, relay := range w.layout.Relays() {
		if relay.ID != p.host.ID {
			p.ask(relay.ID, fmt.Sprintf(`{"version":%d,"last":%q,"durable":true,"promised":%d,"copy":true,"reach":3}`, p.outbox.Version, p.outbox.Last, p.promised))
		}
	}
}

// The meetings are on a relay that writes facts, or on the poller itself.
func TestFactsGoOnFromWhatAPollerHasReported(t *testing.T) {
	for _, home := range []string{"east-2", "east-3"} {
		t.Run(home, func(t *testing.T) { goOnFromAPoller(t, home) })
	}
}

func goOnFromAPoller(t *testing.T, home string) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		p := w.runPoller("east-3")
		w.after(3*time.Second, func() { w.meet("over", home, 1)(); w.meet("long", home, 1)() })
		if first := p.ask(cluster.IDOf("east-1"), `{"version":18446744073709551615}`); !first.Declines || !first.Saves {
			t.Errorf("the first relay says %+v", first)
		}
		p.report(0, [2]string{facts.MeetingStarted, "over"}, [2]string{facts.SourceStarted, "over"}, [2]string{facts.MeetingStarted, "long"}, [2]string{facts.SourceStarted, "long"})
		w.after(3*time.Second, w.leave("over"))
		w.after(time.Second, w.meet("unseen", home, 2))
		w.after(2*time.Second, w.leave("unseen"))
		w.run(10 * time.Second)
		p.report(2, [2]string{facts.SourceEnded, "over"}, [2]string{facts.MeetingEnded, "over"})
		waiting := slices.Clone(p.outbox.Queue)
		w.restart(w.layout.Relays()[2])
		want := slices.Concat(wholeMeeting("over")[:2], wholeMeeting("long")[:2], wholeMeeting("over")[2:], wholeMeeting("unseen"))
		w.expect(t, time.Minute, want...)
		if w.receiver.Take(waiting[0]) || w.receiver.Take(waiting[1]) {
			t.Error("the events that waited have other ids")
		}
		w.after(0, w.leave("long"))
		w.expect(t, 10*time.Second, append(want, wholeMeeting("long")[2:]...)...)
	})
}

// The facts of the running meeting have been trimmed by then, so its relay must state them again.
func TestAPollerThatComesBackAndIsUpgradedEndsNoMeeting(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.after(3*time.Second, w.meet("long", "east-2", 1))
		w.run(5 * time.Second)
		p, newest := w.runPoller("east-3"), w.host("east-1").node.outbox
		p.promised, p.outbox.Last, p.outbox.At, p.outbox.Meetings = newest.Version, newest.Last, newest.At, map[string]*meeting{"long": newest.Meetings["long"]}
		p.report(0, [2]string{facts.MeetingStarted, "polled"})
		if w.run(5 * time.Second); w.host("east-1").node.Reports() || w.host("east-2").node.outbox.Table != nil {
			t.Error("the poller has not taken over")
		}
		w.restart(w.layout.Relays()[2])
		w.expect(t, 2*time.Minute, append(wholeMeeting("long")[:2], "meeting.started polled", "meeting.ended polled")...)
	})
}

func TestAnEndThatAPollerHasMissedHasItsOwnDate(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		p := w.runPoller("east-3")
		w.after(3*time.Second, w.meet("room", "east-2", 0))
		p.report(0, [2]string{facts.MeetingStarted, "room"})
		w.after(5*time.Second, w.leave("room"))
		ended := p.host.date(w.now)
		w.run(15 * time.Second)
		w.restart(p.host.Relay)
		w.expect(t, time.Minute, "meeting.started room", "meeting.ended room")
		for _, runs := range w.receiver.Runs {
			if !runs[0].Until.Equal(ended) {
				t.Error("it is dated", runs[0].Until.Sub(ended), "late")
			}
		}
	})
}

// A poller keeps a relay's last answer until it is nudged, and does not notice a restart between two of its looks.
func TestARelayThatIsUpgradedBetweenTwoLooksNudgesThePoller(t *testing.T) {
	for _, name := range []string{"east-1", "east-3"} {
		inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
			p := w.runPoller(name)
			w.after(3*time.Second, func() { p.nudgedBy = nil })
			w.restart(w.host("east-2").Relay)
			p.report(0)
			if w.run(tick + 2*w.delay); !slices.Contains(p.nudgedBy, "east-2") {
				t.Errorf("%s is nudged by %q", name, p.nudgedBy)
			}
		})
	}
}

func TestASourceThatAPollerHasMissedComesWithinItsMeeting(t *testing.T) {
	known.Bug(t, "bug-a-poller-misses-a-source", "the receiver has", func(t *testing.T) {
		inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
			p := w.runPoller("east-3")
			w.after(3*time.Second, w.meet("room", "east-2", 0))
			p.report(0, [2]string{facts.MeetingStarted, "room"})
			w.after(3*time.Second, w.meet("room/brief", "east-1", 1))
			w.after(500*time.Millisecond, w.leave("room/brief"))
			w.after(5*time.Second, w.leave("room"))
			w.run(5 * time.Second)
			p.report(0, [2]string{facts.MeetingEnded, "room"})
			w.restart(p.host.Relay)
			w.expect(t, time.Minute, wholeMeeting("room")...)
		})
	})
}

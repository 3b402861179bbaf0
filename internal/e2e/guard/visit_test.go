package guard

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits"
	"trunkline/protocol"
)

// visitLog keeps the record of the attendee's visit.
type visitLog struct {
	mu      sync.Mutex
	records []visits.Record
}

func (l *visitLog) Write(line []byte) (int, error) {
	var entry struct{ Visit visits.Record }
	if json.NewDecoder(bytes.NewReader(line)).Decode(&entry) == nil && entry.Visit.Participant == "attendee" {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.records = append(l.records, entry.Visit)
	}
	return len(line), nil
}

// visitOnADeadLine has an attendee watch for two seconds. Then its line is dead, which closes no socket, and it returns what then makes of that.
func visitOnADeadLine(t *testing.T, then func(s *scene, p *peer)) (record visits.Record, diedAt time.Time) {
	t.Helper()
	c, log := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}), new(visitLog)
	running, err := relay.StartOn(relaytest.Host(t), c.Config, east, slog.New(slog.NewJSONHandler(log, nil)))
	must(t, err)
	defer func() { _ = running.Close() }()
	relaytest.Await(t, east, running.Ready)
	s := &scene{Cluster: c, t: t}
	s.speaker, err = relaytest.Speak(t.Context(), client.Config{Relays: []string{c.HTTP(east)}, Token: c.Token("speaker", token.Speaker), SendOnly: true})
	must(t, err)
	defer s.speaker.Close()
	p := s.connect(east, s.attendee())
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		p.check()
	}
	diedAt = time.Now()
	then(s, p)
	must(t, running.Close()) // which writes all that is open
	if len(log.records) != 1 {
		t.Fatalf("the visit has %d records", len(log.records))
	}
	return log.records[0], diedAt
}

func TestAVisitWhoseLineDiesEndsThen(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		record, diedAt := visitOnADeadLine(t, func(_ *scene, p *peer) { wantReason(t, p.Expect(protocol.Closed), protocol.TimedOut) })
		if late := record.Left.Sub(diedAt); late > 3*time.Second {
			t.Errorf("it watched for 2 s, and the record says %v s: it left %v after its last packet", record.Seconds, late.Round(time.Millisecond))
		}
	})
}

func TestAnOutageOfAViewersLineIsInItsRecord(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const outage = 10 * time.Second
		record, _ := visitOnADeadLine(t, func(s *scene, p *peer) {
			time.Sleep(outage)
			again := s.attendee()
			again.join.Resume = p.answer.Resume
			back := s.connect(east, again)
			relaytest.Await(t, "media", func() bool { return back.received() > 0 })
			back.Must(protocol.Message{Type: protocol.Leave})
			time.Sleep(time.Second)
		})
		if record.Frozen < (outage - 3*time.Second).Seconds() {
			t.Errorf("it was not heard for %v and then resumed, and its record has frozen_s %v", outage, record.Frozen)
		}
	})
}

func TestALeaveThatIsHeldUpAddsAtMost7SecondsToAVisitWithNoPicture(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		record, diedAt := visitOnADeadLine(t, func(_ *scene, p *peer) {
			p.Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 100}})
			time.Sleep(6 * time.Second)
			p.Must(protocol.Message{Type: protocol.Leave})
		})
		if late := record.Left.Sub(diedAt); late > 7*time.Second {
			t.Errorf("it left %v after its last packet", late.Round(time.Millisecond))
		}
	})
}

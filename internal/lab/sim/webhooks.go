package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/receiver"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
	"trunkline/internal/webhook/reporter"
)

// The application takes up to answerSpread to answer. In one of refusingShare of its spells it refuses.
const (
	answerSpread  = 100 * time.Millisecond
	spell         = 4 * time.Second
	refusingShare = 4
)

var errUnavailable = errors.New("the receiver answered 503")

// application is the webhook's receiver, and all that is known of the meetings from outside.
type application struct {
	*world
	receiver.Receiver
	random   *rand.Rand // its own, so that a seed has the same faults without it
	refusing bool
	seen     map[receiver.Subject]bool
	stays    []*stay
}

// webhookDisk is a host's two logs.
type webhookDisk struct {
	outbox, streams [][]byte
	lastTurn        mono.Time // of the last process to die
}

func newApplication(w *world) *application {
	a := &application{world: w, random: rand.New(rand.NewPCG(w.scenario.Seed, 1)), seen: map[receiver.Subject]bool{}}
	a.nextSpell()
	a.watchStays()
	if w.Backlog != nil {
		w.after(w.Backlog.At, w.writeBacklog)
	}
	return a
}

func (a *application) upTo(most time.Duration) time.Duration {
	return time.Duration(a.random.Int64N(int64(most)))
}

func (a *application) over() bool { return a.now >= a.runEnds() }

func (a *application) nextSpell() {
	a.refusing = !a.over() && a.random.IntN(refusingShare) == 0
	a.after(a.upTo(2*spell), a.nextSpell)
}

// startWebhooks gives the process a reporter, whose wall clock shows wall at its zero.
func (p *process) startWebhooks(wall time.Time) {
	h, a := p.host, p.host.application
	// input is for what another goroutine would hand to the reporter's.
	input := func(wait time.Duration, do func(), then func(mono.Time)) {
		h.after(wait, func() {
			if h.process == p {
				do()
				p.post(then)
			}
		})
	}
	save := func(log *[][]byte, saved func(mono.Time)) func([]byte, bool) {
		return func(frame []byte, snapshot bool) {
			input(leastSync+a.upTo(syncSpread), func() {
				if snapshot {
					*log = nil
				}
				*log = append(slices.Clip(*log), frame)
			}, saved)
		}
	}
	p.webhooks = reporter.New(p.now(), reporter.Config{
		Self: h.ID, Random: rand.New(rand.NewPCG(a.random.Uint64(), 0)), Log: h.logger(), Send: p.sender(webhookChannel),
		Date: func(at mono.Time) time.Time { return wall.Add(time.Duration(at)) },
		Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
			all, neighbours := p.cascade.Mesh.InReach()
			return p.linked, all, neighbours
		},
		SendStreams: func(to cluster.RelayID, payload []byte) {
			datagram := append([]byte{streamChannel}, payload...)
			p.post(func(now mono.Time) { p.cascade.Mesh.SendBulk(now, to, datagram) })
		},
		SaveOutbox:  save(&h.webhookDisk.outbox, func(mono.Time) { p.webhooks.OutboxSaved(nil) }),
		SaveStreams: save(&h.webhookDisk.streams, func(now mono.Time) { p.webhooks.Streams.Saved(now, nil) }),
		Post: func(event facts.Event) {
			outcome := a.take(h, event)
			input(a.upTo(answerSpread), func() {}, func(now mono.Time) { p.webhooks.Posted(now, outcome) })
		},
	}, h.webhookDisk.outbox, h.webhookDisk.streams)
	p.cascade.OnChange = func(change inspect.Change) { p.webhooks.Record(p.now(), change) }
}

func (a *application) take(from *host, event facts.Event) reporter.Outcome {
	if a.refusing {
		return reporter.Outcome{Err: errUnavailable}
	}
	if a.Take(event) {
		a.logf("%s posts %s of %s %v, dated %s", from.Name, event.Type, event.Meeting, event.Source, a.stamp(instantOf(event.Time)))
	}
	return reporter.Outcome{}
}

func instantOf(wall time.Time) mono.Time { return origin.Add(wall.Sub(date)) }

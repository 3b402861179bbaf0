package signalling

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// stagedRulings makes everybody a speaker.
type stagedRulings struct {
	*world
	backstage uint64
	event     *protocol.Event
}

func (r *stagedRulings) Standing(token.Claims) moderation.Standing {
	standing := moderation.Standing{Role: protocol.Speaker, Event: r.event}
	standing.Backstage = r.backstage
	return standing
}

// busyShard queues what it is asked.
type busyShard struct {
	Media
	phase media.Phase
	queue []func()
}

func (s *busyShard) Barrier(done func()) { s.queue = append(s.queue, done) }

func (s *busyShard) SetPhase(phase media.Phase, _ []protocol.Publication) {
	s.queue = append(s.queue, func() { s.phase = phase })
}

func (p *peer) toldBackstage() (told bool) {
	for _, m := range p.got {
		if m.Type == protocol.Standing {
			told = m.Backstage != 0
		}
	}
	return told
}

func TestASpeakerIsToldOfABackstageOnlyOnceOffAir(t *testing.T) {
	for name, events := range map[string][]*protocol.Event{"one ruling": {nil}, "a set-up before the shard has acted": {nil, {Title: "Results"}}} {
		t.Run(name, func(t *testing.T) {
			w := readyWorld(t)
			rulings := &stagedRulings{world: w}
			w.node.config.Rulings = rulings
			p := w.join(w.token("ada"), "")
			shard := &busyShard{Media: p.conn.session.media}
			p.conn.session.media = shard
			rulings.backstage = 2
			for _, rulings.event = range events {
				w.node.Ruled("m", "")
			}
			for w.run(0); len(shard.queue) > 0; w.run(0) {
				if p.toldBackstage() && shard.phase != media.Rehearsing {
					t.Fatal("the speaker is told that she is backstage, and is on air")
				}
				shard.queue[0]()
				shard.queue = shard.queue[1:]
			}
			if !p.toldBackstage() || shard.phase != media.Rehearsing {
				t.Errorf("told is %v, and the shard's phase is %v", p.toldBackstage(), shard.phase)
			}
		})
	}
}

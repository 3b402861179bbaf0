package publish

import (
	"cmp"
	"math"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// Pool is the publishers of one shard.
type Pool struct {
	request    func(feed.Request)
	maxSources int
	publishers []*Publisher
	homes      map[incarnationKey]*Publisher
	wakeAt     mono.Time

	arena   media.Arena
	inbound rtp.Packet
	sound   []byte
}

type incarnationKey struct {
	source      media.SourceKey
	incarnation uint32
}

// NewPool takes the shard's way to the cascade, and how many sources a meeting may list before new ones are refused. Zero means any number.
func NewPool(request func(feed.Request), maxSources int) *Pool {
	return &Pool{request: request, maxSources: cmp.Or(maxSources, math.MaxInt), homes: map[incarnationKey]*Publisher{}, wakeAt: mono.Never}
}

// KeyframeWanted passes the event to its source's gate.
func (p *Pool) KeyframeWanted(now mono.Time, event feed.KeyframeWanted) {
	if pub := p.homes[incarnationKey{event.Source, event.Incarnation}]; pub != nil {
		pub.keyframeWanted(now, event)
	}
}

// SenderDoubted has the event answered at the next sign of its sender.
func (p *Pool) SenderDoubted(event feed.SenderDoubted) {
	if pub := p.homes[incarnationKey{event.Source, event.Incarnation}]; pub != nil {
		pub.senderDoubted(event)
	}
}

// Displaced ends the connection of the sender that has lost its id.
func (p *Pool) Displaced(event feed.Displaced) {
	for _, pub := range p.publishers {
		for _, t := range pub.tracks {
			if t.announced && t.key == event.Source && t.source.Sender() == event.Sender {
				pub.Conn.Fail(feed.ErrIDTaken)
			}
		}
	}
}

// Poll sends the feedback that is due, and returns when to call it again.
func (p *Pool) Poll(now mono.Time) mono.Time {
	if now < p.wakeAt {
		return p.wakeAt
	}
	p.wakeAt = mono.Never
	for _, pub := range p.publishers {
		if now >= pub.wakeAt && pub.Conn.Link != nil {
			pub.wakeAt = pub.run(now)
		}
		p.wakeAt = min(p.wakeAt, pub.wakeAt)
	}
	return p.wakeAt
}

// pass gives the cascade a copy of a sender's packet.
func (p *Pool) pass(arrived mono.Time, header media.Header, payload []byte) {
	packet := p.arena.Packet(header, payload)
	packet.Arrived = arrived
	p.request(packet)
}

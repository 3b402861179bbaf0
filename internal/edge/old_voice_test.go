package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// Sound waits for the next flush, by which time a new incarnation's dating may cover every number.
func TestADatingCoversNoSoundOfAnEarlierIncarnation(t *testing.T) {
	p := newParty(t, 2, 3)
	p.shard.SetBusy(true)
	speaker, listener := p.people[0], p.people[1]
	p.talk(time.Second, usual)
	p.homesSilent, p.lagging = true, true
	p.talk(200*time.Millisecond, usual) // the listener's last relay has sent these, and this one gets them late
	speaker.client.Detach(false)
	p.cameras = nil

	listener.client.subscriber.TakeMarks(p.now, nil)
	p.run(100 * time.Millisecond)
	listener.client.SetView(p.now, protocol.View{})
	p.run(time.Millisecond)
	listener.heard = nil
	for _, packet := range p.late {
		if packet.Kind == media.Microphone {
			p.assemble(packet)
		}
	}
	p.change(101, func(e *feed.SourceChanged) { e.Incarnation++ })
	vouched := feed.Vouched{Source: media.KeyOf(room, 101), Asked: p.now}
	vouched.Datings[protocol.Low][1] = feed.Watermark{From: 1, After: p.now}
	p.shard.Handle(p.now, vouched)
	if p.run(200 * time.Millisecond); len(listener.heard) > 0 {
		t.Errorf("it was sent %d packets of sound from before its move", len(listener.heard))
	}
}

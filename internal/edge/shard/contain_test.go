package shard_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestAClientThatPanicsIsLostAndItsShardServesOn(t *testing.T) {
	f := start(t)
	offer, err := rtc.NewOffer(f.identity, rtc.Shape{VideoSlots: 1})
	if err != nil {
		t.Fatal(err)
	}
	peer, _, err := rtc.Answerer{Identity: f.identity, UDP: []netip.AddrPort{f.pool.Addr()}}.Answer(offer.SDP)
	if err != nil {
		t.Fatal(err)
	}
	lost := make(chan string, 1)
	client := f.pool.Attach(shard.Attachment{
		Meeting: room, Peer: peer, Lost: func(_ protocol.Reason, cause error) { lost <- cause.Error() },
		Notify: func(n *edge.Notice) {
			if n.Type == protocol.Status {
				panic("as planned")
			}
		},
	})
	client.SetView(protocol.View{Stage: &protocol.Tile{Source: 2}}) // there is none, as a flush will tell it
	select {
	case detail := <-lost:
		if !strings.Contains(detail, "a fault of its own") {
			t.Errorf("it was lost because %s", detail)
		}
	case <-time.After(patience):
		t.Fatal("it was not lost")
	}
	if !f.watch(f.attach()) {
		t.Error("the next client got no picture")
	}
	client.Detach(false)
}

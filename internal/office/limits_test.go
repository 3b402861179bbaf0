package office

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

type viewKeeper struct {
	signalling.Media
	view protocol.View
}

func (k *viewKeeper) SetView(view protocol.View) { k.view = view }

func TestAStageAtTheBaseLayerReachesTheBox(t *testing.T) {
	p, onBox := newPair(), new(viewKeeper)
	p.box.config.Attach = func(shard.Attachment) signalling.Media { return onBox }
	p.attach(shard.Attachment{Meeting: "town hall", Peer: &rtc.Session{DTLSClient: true}}).
		SetView(protocol.View{Version: 1, Stage: &protocol.Tile{Layer: protocol.Low}})
	if p.run(time.Second); onBox.view.Version != 1 || onBox.view.Stage == nil {
		t.Errorf("the box has the view %+v", onBox.view)
	}
}

// wanted is what the hub last asked the cascade for, of a meeting's only source.
func (p *pair) wanted(meeting string) media.LayerSet {
	for _, request := range slices.Backward(p.requests) {
		if want, ok := request.(feed.Want); ok && want.Meeting == meeting && want.Source == 1 {
			return want.Layers
		}
	}
	return 0
}

func TestWantsOfUnlistedSourcesDisplaceNoListedOne(t *testing.T) {
	const crowd = 4000
	for _, place := range []int{0, crowd / 2, crowd - 1} {
		p := newPair()
		p.attach(shard.Attachment{Meeting: "town hall"})
		p.tap.Request(p.now, feed.Watch{Meeting: "town hall", Clients: 1})
		for i := range crowd {
			p.tap.Request(p.now, feed.Want{Meeting: "town hall", Source: protocol.SourceID(1 + (crowd+i-place)%crowd), Layers: media.AllLayers})
		}
		if p.run(2 * time.Second); p.wanted("town hall") != media.AllLayers {
			t.Errorf("the listed source is not asked for, as want %d of %d", place, crowd)
		}
	}
}

func TestEveryMeetingWithAViewerIsFed(t *testing.T) {
	p := newPair()
	for i := range mostMeetings {
		p.tap.Request(p.now, feed.Watch{Meeting: strconv.Itoa(i), Clients: 1})
	}
	p.run(time.Second)
	p.tap.Request(p.now, feed.Watch{Meeting: "town hall", Clients: 1})
	p.tap.Request(p.now, feed.Want{Meeting: "town hall", Source: 1, Layers: media.AllLayers})
	p.run(time.Second)
	p.attach(shard.Attachment{Meeting: "town hall"}) // its pass comes after the demand
	if p.run(time.Second); p.wanted("town hall") != media.AllLayers {
		t.Error("its source is not asked for")
	}
}

func TestManyLongListsInOneTurnKeepTheLink(t *testing.T) {
	p, told := newPair(), 0
	p.attach(shard.Attachment{Meeting: "town hall", Notify: func(*edge.Notice) { told++ }})
	sources := slices.Repeat([]protocol.Source{{ID: 1, Name: strings.Repeat("n", 128)}}, 1000)
	for range 20 {
		p.box.parent.peer.send(message{Notice: &protocol.Message{Type: protocol.Sources, Full: true, Sources: sources}, Viewers: []uint32{1}})
	}
	if p.run(2 * time.Second); told != 20 {
		t.Errorf("%d lists of 20 have come", told)
	}
}

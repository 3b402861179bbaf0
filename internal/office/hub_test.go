package office

import (
	"bytes"
	"cmp"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var officeAddress = netip.MustParseAddr("192.0.2.9")

// pair is a hub and an office relay with no shards, so a test can have that ask for anything.
type pair struct {
	now      mono.Time
	hub      *Hub
	box      *Relay
	tap      *Tap
	underWay []func()
	media    int            // packets so far
	claims   netip.Addr     // as the source of the office relay's packets
	requests []feed.Request // of the hub's feed
	events   []feed.Event   // of the office relay's tap
}

type wireRoute struct {
	*pair
	up     bool
	forged netip.Addr
}

func (r wireRoute) Remote() netip.Addr { return cmp.Or(r.forged, officeAddress) }
func (wireRoute) Stream() bool         { return false }

func (r wireRoute) Send(packet []byte) {
	if wire.TypeOf(packet) == wire.Media {
		r.media++
	}
	receive, back, packet := r.box.Receive, wireRoute{pair: r.pair, up: !r.up}, bytes.Clone(packet)
	if r.up {
		receive, back.forged = r.hub.Receive, r.claims
	}
	r.underWay = append(r.underWay, func() { receive(r.now, r.now, back, packet) })
}

// newPair has a cascade in which each meeting has seven clients, and a camera that has just sent a keyframe.
func newPair() *pair {
	p, log, keys, listed := &pair{now: mono.Time(time.Hour)}, slog.New(slog.DiscardHandler), []cluster.Key{{1}}, cluster.Office{Name: "branch"}
	p.hub = NewHub(HubConfig{Random: rand.NewChaCha8([32]byte{1}), Count: func(feed.Request) {}, Log: log, Lines: sharedlink.NewTable(sharedlink.Config{}), Feed: func(r feed.Request) {
		p.requests = append(p.requests, r)
		if watch, ok := r.(feed.Watch); ok && watch.Open() {
			p.underWay = append(p.underWay, func() { p.greet(watch.Meeting) })
		}
	}})
	p.hub.Reload(p.now, keys, []cluster.Office{listed})
	p.box = NewRelay(RelayConfig{Random: rand.NewChaCha8([32]byte{2}), Log: log, UDP: func(netip.AddrPort) Route { return wireRoute{pair: p, up: true} }})
	p.box.SetReport(Report{Media: make([]netip.AddrPort, 1)}, false)
	p.box.SetRoster(Roster{Office: listed.Name, Keys: linkKeys(keys, listed), Relays: []Endpoint{{Name: "east-1", Media: make([]netip.AddrPort, 1)}}})
	p.tap = p.box.Tap(func(event feed.Event) { p.events = append(p.events, event) })
	p.run(time.Second)
	return p
}

func (p *pair) greet(meeting string) {
	key := media.KeyOf(meeting, 1)
	packet := &media.Packet{Header: media.Header{Source: key, Seq: media.FirstCycle, First: true, Last: true, Key: true}, Payload: []byte{1}}
	p.hub.HandleFeed(p.now, feed.SourceChanged{Source: feed.Source{Meeting: meeting, ID: 1, Rates: [protocol.LayerCount]units.Rate{units.Kbps}}})
	p.hub.HandleFeed(p.now, &feed.Frames{Source: key, Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: p.now}}})
	p.hub.HandleFeed(p.now, feed.ActiveSpeakerChanged{Meeting: meeting, Source: 1})
	p.hub.HandleFeed(p.now, feed.CountChanged{Meeting: meeting, Count: 7})
}

func (p *pair) run(span time.Duration) {
	for end := p.now.Add(span); p.now < end; p.now = p.now.Add(time.Millisecond) {
		due := p.underWay
		p.underWay = nil
		for _, deliver := range due {
			deliver()
		}
		p.hub.Advance(p.now)
		p.box.Advance(p.now)
	}
}

func (p *pair) attach(a shard.Attachment) signalling.Media {
	return p.hub.Near(officeAddress).Attach(a)
}

// gets asks afresh for all of a meeting, and returns how many of its source, frame, floor and count come.
func (p *pair) gets(meeting string) int {
	p.tap.Request(p.now, feed.Watch{Meeting: meeting})
	p.run(feed.FrameSpan + 2*tick)
	p.events = nil
	p.tap.Request(p.now, feed.Watch{Meeting: meeting, Clients: 1})
	p.tap.Request(p.now, feed.Want{Meeting: meeting, Source: 1, Layers: media.AllLayers})
	p.run(time.Second)
	return len(p.events)
}

func TestABoxGetsOnlyWhatItsViewersMaySee(t *testing.T) {
	const nothing, onlyTheCount, all = 0, 1, 4
	p := newPair()
	expect := func(when, meeting string, want int) {
		t.Helper()
		if got := p.gets(meeting); got != want {
			t.Errorf("%s, the box gets %v of %q", when, p.events, meeting)
		}
	}
	expect("with no viewer", "board", nothing)
	if len(p.requests) > 0 {
		t.Errorf("and the cascade is asked for %v", p.requests)
	}
	viewer := p.attach(shard.Attachment{Meeting: "town hall", Phase: media.Held})
	expect("with a viewer who is held", "town hall", onlyTheCount)
	viewer.SetPhase(media.Live, nil)
	expect("once that is live", "town hall", all)
	expect("then", media.BackstageOf("town hall"), nothing)

	forged := &pass{Meeting: "board", Access: fullAccess, Nonce: p.box.parent.nonce}
	forged.MAC = forged.mac(p.box.roster.Keys[0], cluster.Office{Name: "branch"})
	p.box.parent.peer.send(message{Pass: forged})
	expect("with a pass under the box's own key", "board", nothing)

	kept := &pass{Meeting: "town hall", Access: fullAccess, Nonce: p.box.parent.nonce}
	kept.MAC = kept.mac(p.hub.keys[0], cluster.Office{Name: "branch"})
	viewer.Detach(true)
	p.run(passLife)
	p.events = nil
	p.greet("town hall")
	p.run(time.Second)
	if slices.ContainsFunc(p.events, func(event feed.Event) bool { _, gone := event.(feed.SourceGone); return !gone }) {
		t.Errorf("after its viewer has left, the box still gets %v", p.events)
	}
	p.box.parent.peer.send(message{Pass: kept})
	expect("with an old pass", "town hall", nothing)
}

func TestABoxTellsAViewerOnlyWhatAShardWould(t *testing.T) {
	p, told := newPair(), ""
	p.attach(shard.Attachment{Meeting: "town hall", Notify: func(n *edge.Notice) { told += string(n.JSON) }})
	for _, notice := range []*protocol.Message{{Type: protocol.RelayList}, {Type: protocol.Count, Count: 3, Resume: "its own", Version: 9}} {
		p.box.parent.peer.send(message{Notice: notice, Viewers: []uint32{1, 2}})
	}
	p.run(time.Second)
	if told != `{"type":"count","count":3}` {
		t.Errorf("the viewer is told %s", told)
	}
}

func TestViewersAreMatchedByAProvenAddressOrAListedNetwork(t *testing.T) {
	p := newPair()
	p.box.config.Refresh, p.claims = func(string) {}, netip.MustParseAddr("192.0.2.10")
	p.run(300 * time.Millisecond)
	p.hub.Reload(p.now, p.hub.keys, []cluster.Office{{Name: "branch", Networks: []netip.Prefix{netip.MustParsePrefix("2001:db8::/48")}}})
	for address, want := range map[string]bool{"192.0.2.9": true, "::ffff:192.0.2.9": true, "2001:db8:0:7::1": true, "192.0.2.10": false, "2001:db8:1::1": false} {
		if got := p.hub.Near(netip.MustParseAddr(address)) != nil; got != want {
			t.Errorf("%s is sent to the box: %t", address, got)
		}
	}
}

func TestAViewerWhoFollowsTheLastDrawsNoSecondCopy(t *testing.T) {
	p := newPair()
	p.attach(shard.Attachment{Meeting: "town hall"})
	for range 2 {
		p.events = nil
		p.tap.Request(p.now, feed.Watch{Meeting: "town hall", Clients: 1})
		p.tap.Request(p.now, feed.Want{Meeting: "town hall", Source: 1, Layers: media.AllLayers})
		p.run(300 * time.Millisecond)
		p.tap.Request(p.now, feed.Watch{Meeting: "town hall"})
		p.run(300 * time.Millisecond)
		if !slices.ContainsFunc(p.events, func(event feed.Event) bool { _, is := event.(*feed.Frames); return is }) || p.media != 1 {
			t.Fatalf("the shard gets %v, and %d packets have crossed", p.events, p.media)
		}
	}
}

func TestAnIdleLinkCostsAFewPacketsASecond(t *testing.T) {
	p, packets := newPair(), 0
	p.run(5 * time.Second)
	for range 10_000 {
		p.run(time.Millisecond)
		packets += len(p.underWay)
	}
	if !p.box.Fed() || packets > 150 {
		t.Errorf("%d packets in 10 s, both ways together", packets)
	}
}

// A field that is renamed, in whichever package, would be dropped between two releases.
func TestTheFirstFormatIsReadWhole(t *testing.T) {
	text, err := os.ReadFile("testdata/messages-1.json")
	if err != nil {
		t.Fatal(err)
	}
	var c codec
	for line := range strings.Lines(string(text)) {
		batch, err := c.decode(append([]byte{plainBatch}, line...))
		if err == nil {
			encoded, _ := c.encode(batch)
			batch, err = c.decode(bytes.Clone(encoded))
		}
		c.encode(batch)
		if again := c.plain.String()[1:]; err != nil || again != strings.TrimSpace(line) {
			t.Errorf("%s is read as %s, %v", line, again, err)
		}
	}
}

func FuzzAHubTakesAnyMessage(f *testing.F) {
	text, _ := os.ReadFile("testdata/messages-1.json") // the test above needs it too
	for line := range strings.Lines(string(text)) {
		f.Add(line)
	}
	f.Fuzz(func(_ *testing.T, batch string) {
		p := newPair()
		p.attach(shard.Attachment{Meeting: "m", Notify: func(*edge.Notice) {}})
		p.gets("m")
		p.box.parent.peer.link.SendMessage(append([]byte{plainBatch}, batch...), true)
		p.run(time.Second)
		p.hub.Inspect(p.now)
	})
}

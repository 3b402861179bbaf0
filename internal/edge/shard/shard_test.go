package shard_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	room     = "room"
	patience = 30 * time.Second
)

// camera is a cascade with one source, which answers each request for a keyframe with one.
type camera struct {
	deliver  func([]feed.Event)
	seq      media.Seq
	overhear func(feed.Request)
}

func (c *camera) Send(requests ...feed.Request) {
	for _, request := range requests {
		c.overhear(request)
		switch r := request.(type) {
		case feed.Watch:
			source := feed.Source{Meeting: room, ID: 1, Incarnation: 1}
			source.Rates[protocol.Low] = 100_000
			c.deliver([]feed.Event{feed.SourceChanged{Source: source}})
		case feed.WantKeyframe:
			c.seq++
			header := media.Header{Source: r.Source, Incarnation: 1, Seq: media.FirstCycle + c.seq, First: true, Last: true, Key: true}
			frame := &media.Frame{Packets: []*media.Packet{{Header: header, Payload: []byte("\x10\x00picture")}}, Ready: mono.Now()}
			c.deliver([]feed.Event{&feed.Frames{Source: r.Source, Incarnation: 1, Recent: []*media.Frame{frame}}})
		}
	}
}

type fixture struct {
	*testing.T
	pool     *shard.Pool
	identity *rtc.Identity
	taps     int
}

func start(t *testing.T) *fixture { return startOverhearing(t, func(feed.Request) {}) }

func startOverhearing(t *testing.T, overhear func(feed.Request)) *fixture {
	f := &fixture{T: t}
	var err error
	if f.identity, err = rtc.NewIdentity(); err != nil {
		t.Fatal(err)
	}
	loop, err := schedule.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Stop)
	f.pool, err = shard.Start(shard.Config{
		Loop:   loop,
		Listen: netip.MustParseAddrPort("127.0.0.1:0"), Identity: f.identity, Shards: 2,
		Tap: func(deliver func([]feed.Event)) shard.Tap {
			f.taps++
			return &camera{overhear: overhear, deliver: func(events []feed.Event) {
				deliver(events)
				loop.Wake()
			}}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.pool.Close)
	return f
}

// attach returns the relay's and the client's ends of a new session.
func (f *fixture) attach() (*shard.Client, *rtc.Session) {
	peer, session := f.negotiate(rtc.Shape{VideoSlots: 1})
	return f.pool.Attach(shard.Attachment{Meeting: room, Peer: peer, Notify: func(*edge.Notice) {}}), session
}

func (f *fixture) negotiate(shape rtc.Shape) (relay, client *rtc.Session) {
	offer, err := rtc.NewOffer(f.identity, shape)
	if err != nil {
		f.Fatal(err)
	}
	peer, answer, err := rtc.Answerer{Identity: f.identity, UDP: []netip.AddrPort{f.pool.Addr()}}.Answer(offer.SDP)
	if err != nil {
		f.Fatal(err)
	}
	session, err := offer.Accept(answer)
	if err != nil {
		f.Fatal(err)
	}
	return peer, session
}

// watch connects, and reports whether the picture came.
func (f *fixture) watch(client *shard.Client, session *rtc.Session) bool {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(f.pool.Addr()))
	if err != nil {
		return false
	}
	defer socket.Close()
	_, _ = socket.Write([]byte{0x80, 96, 0, 0}) // from a path that nobody has checked
	conn := rtc.NewConn(session, rtc.Config{
		Identity: f.identity, Wake: func() {}, Send: func(_ udp.Path, packet []byte) { _, _ = socket.Write(packet) },
	})
	defer conn.Close()
	buffer := make([]byte, udp.MaxPacket)
	for end := time.Now().Add(patience); time.Now().Before(end); {
		if conn.Poll(mono.Now()); conn.Ready() { // the one frame is not repeated, so ask only when it can be read
			client.SetView(protocol.View{Stage: &protocol.Tile{Source: 1}})
		}
		_ = socket.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
		n, _ := socket.Read(buffer)
		kind, plain := conn.Receive(mono.Now(), udp.Path{Remote: f.pool.Addr()}, buffer[:n])
		if kind == rtc.RTP && string(plain[len(plain)-len("picture"):]) == "picture" {
			return true
		}
	}
	return false
}

func TestClientsOfEveryShardShareThePort(t *testing.T) {
	f := start(t)
	var watching sync.WaitGroup
	for i := range 400 {
		client, session := f.attach()
		if i == 0 && f.taps != 1 {
			t.Errorf("%d shards run for one client", f.taps)
		}
		if i == 0 || i == 399 {
			watching.Go(func() {
				if !f.watch(client, session) {
					t.Errorf("client %d got no picture", i)
				}
				client.Detach(true)
			})
		}
	}
	watching.Wait()
	if load := f.pool.Load(); f.taps != 2 || load < 0 || load > 1 {
		t.Errorf("%d shards run for many clients, at a load of %v", f.taps, load)
	}
}

func TestAShardServesOnWhileItChangesThreads(t *testing.T) {
	f := start(t)
	for range 300 {
		f.attach()
	}
	for _, limit := range []float64{0.2, 0} {
		if f.pool.Limit(limit); f.taps != 2 || !f.watch(f.attach()) {
			t.Errorf("under a limit of %v a client of shard %d got no picture", limit, f.taps)
		}
	}
	f.pool.Limit(0.2)
}

func TestCallsAfterTheEndAreHarmless(t *testing.T) {
	f := start(t)
	gone, _ := f.attach()
	gone.Detach(false)
	gone.Detach(true)
	gone.SetView(protocol.View{Stage: &protocol.Tile{}})
	gone.Publish(nil)
	gone.TakeFloor(0, 0, 0, 0)
	if !f.watch(f.attach()) {
		t.Error("the next client got no picture")
	}
	f.pool.Close()
	late, _ := f.attach()
	late.Detach(false)
}

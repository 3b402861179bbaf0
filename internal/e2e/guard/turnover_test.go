package guard

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	// At any time there are so many meetings, each of which takes newcomers for meetingLife.
	meetings    = 3
	meetingLife = 10 * time.Second
)

// turnover is people who come and go, in every way that they can.
type turnover struct {
	t        *testing.T
	cluster  *relaytest.Cluster
	identity *rtc.Identity
	began    time.Time
	running  sync.WaitGroup

	mu     sync.Mutex
	counts map[string]int64
}

func startTurnover(ctx context.Context, t *testing.T, c *relaytest.Cluster) *turnover {
	identity, err := rtc.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	o := &turnover{t: t, cluster: c, identity: identity, began: time.Now(), counts: map[string]int64{}}
	for _, kind := range []struct {
		name  string
		seats int
		visit func(context.Context, *rand.Rand) error
	}{{"attendees", 90, o.attend}, {"senders", 9, o.send}, {"abandoned", 40, o.abandon}} {
		for seat := range kind.seats {
			random := rand.New(rand.NewPCG(uint64(kind.seats), uint64(seat)))
			o.running.Go(func() {
				for linger(ctx, random, time.Second); ctx.Err() == nil; {
					if err := kind.visit(ctx, random); err == nil {
						o.count(kind.name, 1)
					} else if ctx.Err() == nil {
						o.count("failed", 1)
						linger(ctx, random, time.Second)
					}
				}
			})
		}
	}
	return o
}

func (o *turnover) count(what string, n int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.counts[what] += n
}

func (o *turnover) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return fmt.Sprint(time.Since(o.began).Round(time.Second), " in: ", maps.Clone(o.counts))
}

// finish waits for everybody to go, and checks that the relays were really used.
func (o *turnover) finish() {
	o.running.Wait()
	o.t.Log(o)
	if c := o.counts; c["senders"] == 0 || c["abandoned"] == 0 || c["frames"] < 10*c["attendees"] || c["failed"] > c["attendees"]/20 {
		o.t.Errorf("the cluster did not serve the turnover: %v", c)
	}
}

func linger(ctx context.Context, random *rand.Rand, most time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(random.Int64N(int64(most)))):
	}
}

// invite picks a relay and one of the present meetings.
func (o *turnover) invite(random *rand.Rand, role token.Role) (relay, signed string) {
	relays := o.cluster.Config.Relays
	meeting := fmt.Sprint("meeting-", int(time.Since(o.began)/meetingLife), "-", random.IntN(meetings))
	return relays[random.IntN(len(relays))].Name, o.cluster.TokenFor(meeting, fmt.Sprint(role, random.Uint32()), role)
}

// depart leaves, or just hangs up, or resumes on another relay and leaves from there.
func (o *turnover) depart(ctx context.Context, random *rand.Rand, c *client.Client, config client.Config) error {
	defer c.Close()
	switch random.IntN(3) {
	case 0:
		return c.Leave(ctx)
	case 1:
		return nil
	}
	relay, _ := o.invite(random, token.Audience)
	config.Relays, config.Resume = []string{o.cluster.HTTP(relay)}, c.ResumeToken()
	moved, err := client.Join(ctx, config)
	if err != nil {
		return err
	}
	o.count("resumes", 1)
	return moved.Leave(ctx)
}

func (o *turnover) attend(ctx context.Context, random *rand.Rand) error {
	relay, signed := o.invite(random, token.Audience)
	config := client.Config{Relays: []string{o.cluster.HTTP(relay)}, Token: signed}
	v, err := relaytest.WatchOrBeRefused(ctx, config)
	if err != nil {
		return err
	}
	for range 1 + random.IntN(6) {
		view := protocol.View{Stage: &protocol.Tile{Layer: protocol.Layer(random.IntN(protocol.LayerCount))}}
		for _, source := range v.Sources() {
			view.Tiles = append(view.Tiles, protocol.Tile{Source: source.ID})
		}
		view.Tiles = append(view.Tiles, protocol.Tile{Source: protocol.SourceID(random.Uint32() | 1)}) // which never was
		if v.SetView(ctx, view) == nil {
			o.count("views", 1)
		}
		linger(ctx, random, 2*time.Second)
	}
	o.count("frames", v.Frames.Load())
	if err := v.Wrong(); err != nil {
		o.t.Error(err)
	}
	return o.depart(ctx, random, v.Client, config)
}

func (o *turnover) send(ctx context.Context, random *rand.Rand) error {
	relay, signed := o.invite(random, token.Speaker)
	config := client.Config{Relays: []string{o.cluster.HTTP(relay)}, Token: signed, Tracks: []client.Track{{}}}
	s, err := relaytest.Speak(ctx, config)
	if err != nil {
		return err
	}
	for range 1 + random.IntN(4) {
		_ = s.TakeFloor(ctx) // its relay may just have crashed
		linger(ctx, random, 4*time.Second)
	}
	return o.depart(ctx, random, s.Client, config)
}

// abandon gives up after the TCP connection, the WebSocket, the join, or the first flight of DTLS.
// One in ten stays until the relay loses patience.
func (o *turnover) abandon(ctx context.Context, random *rand.Rand) error {
	relay, signed := o.invite(random, token.Audience)
	stage, stay := random.IntN(4), time.Second
	if random.IntN(10) == 0 {
		stay = 4 * rtc.ConnectTimeout
	}
	if stage == 0 {
		member, _ := o.cluster.Config.Relay(relay)
		tcp, err := net.Dial("tcp", member.HTTP.Listen.String())
		if err != nil {
			return err
		}
		linger(ctx, random, stay)
		return tcp.Close()
	}
	socket, _, err := websocket.Dial(ctx, o.cluster.URL(relay), nil) //nolint:bodyclose // the library closes it
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	if stage > 1 {
		if err := o.beginJoin(ctx, socket, signed, stage > 2); err != nil {
			return err
		}
	}
	linger(ctx, random, stay)
	return nil
}

func (o *turnover) beginJoin(ctx context.Context, socket *websocket.Conn, signed string, knock bool) error {
	offer, err := rtc.NewOffer(o.identity, rtc.Shape{VideoSlots: 9})
	if err != nil {
		return err
	}
	socket.SetReadLimit(-1)
	view := &protocol.View{Version: 1, Stage: &protocol.Tile{Layer: protocol.High}}
	err = wsjson.Write(ctx, socket, protocol.Message{Type: protocol.Join, ID: 1, Token: signed, Offer: offer.SDP, View: view})
	var answer protocol.Message
	for err == nil && answer.ID == 0 {
		err = wsjson.Read(ctx, socket, &answer)
	}
	if err != nil || !knock {
		return err
	}
	agreed, err := offer.Accept(answer.SDP)
	if err != nil {
		return err
	}
	deaf, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer deaf.Close()
	woken := make(chan struct{}, 1)
	conn := rtc.NewConn(agreed, rtc.Config{
		Identity: o.identity,
		Send:     func(path udp.Path, packet []byte) { _, _ = deaf.WriteToUDPAddrPort(packet, path.Remote) },
		Wake:     func() { wake(woken) },
	})
	defer conn.Close()
	conn.Poll(mono.Now())
	<-woken // by its DTLS hello
	conn.Poll(mono.Now())
	return nil
}

func wake(woken chan struct{}) {
	select {
	case woken <- struct{}{}:
	default:
	}
}

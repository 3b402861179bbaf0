package relay_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// allLoops are four shards and a control loop.
const allLoops = 5

// spareCores is a host that always has a core for another shard.
type spareCores struct{ schedule.Host }

func (spareCores) Cores() int                { return allLoops }
func (spareCores) QueuedTime() time.Duration { return 0 }

// fillShards joins clients that never connect their media, until the relay has started all its loops.
func fillShards(t *testing.T, c *relaytest.Cluster, https *http.Client) {
	identity, err := rtc.NewIdentity()
	ok(t, err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	ok(t, err)
	for i := 0; i < 1000 && c.Relays["east-1"].Loops() < allLoops; i++ {
		socket, _, err := websocket.Dial(t.Context(), c.URL("east-1"), &websocket.DialOptions{HTTPClient: https}) //nolint:bodyclose // the library closes it
		ok(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		ok(t, wsjson.Write(t.Context(), socket, protocol.Message{Type: protocol.Join, ID: 1, Again: true, Offer: offer.SDP, Token: c.Token(fmt.Sprint("filler-", i), token.Audience)}))
		for _, want := range []protocol.Type{protocol.Hello, protocol.Answer} {
			var m protocol.Message
			if err := wsjson.Read(t.Context(), socket, &m); err != nil || m.Type != want {
				t.Fatalf("got %+v for a %s: %v", m, want, err)
			}
		}
	}
}

// talkOnALargeRelay has a shard write notices while the first loop queues replies, under TLS.
func talkOnALargeRelay(t *testing.T) (loops int, losses int) {
	c, dir := relaytest.Describe(t, config.Limits{MaxHandshakes: 2000, MaxJoinsPerSecond: 1000}, relaytest.Region{Name: "east", Relays: 1}), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	c.Amend(func(file *config.File) { file.Regions[0].Relays[0].HTTP.TLS = files })
	https := c.WriteCertificate(files)
	transport := https.Transport.(*http.Transport)
	transport.DialContext, transport.TLSClientConfig.ServerName = relaytest.Dial, "127.0.0.1"
	transport.TLSClientConfig.CurvePreferences = []tls.CurveID{tls.CurveP256} // the default is slow under the race detector
	r, err := relay.StartOn(spareCores{relaytest.Host(t)}, c.Config, "east-1", slog.New(slog.DiscardHandler))
	ok(t, err)
	t.Cleanup(func() { _ = r.Close() })
	c.Relays["east-1"] = r
	relaytest.Await(t, "the relay", r.Ready)
	as := func(name string, role token.Role) client.Config {
		return client.Config{Relays: []string{c.URL("east-1")}, HTTPClient: https, Token: c.Token(name, role)}
	}
	var speakers [2]*relaytest.Speaker
	var viewers [4]*relaytest.Viewer
	var floors [len(viewers)]atomic.Uint32
	for i := range speakers {
		speakers[i], err = relaytest.Speak(t.Context(), as(fmt.Sprint("speaker-", i), token.Speaker))
		ok(t, err)
		t.Cleanup(speakers[i].Close)
	}
	for i := range viewers {
		if i == 1 { // so the speakers and the first viewer are moved with their shard
			fillShards(t, c, https)
		}
		viewer := as(fmt.Sprint("viewer-", i), token.Audience)
		viewer.Slots, viewer.OnNotice = 1, func(m protocol.Message) {
			if m.Type == protocol.Floor {
				floors[i].Store(uint32(m.Source))
			}
		}
		viewers[i], err = relaytest.Watch(t.Context(), viewer)
		ok(t, err)
		t.Cleanup(viewers[i].Close)
	}
	for round := range 4 {
		speaker := speakers[round%2]
		var all sync.WaitGroup
		for _, viewer := range viewers {
			all.Go(func() {
				for layer := range protocol.Layer(protocol.LayerCount) {
					_ = viewer.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: layer}}) // a busy relay may refuse
				}
			})
		}
		relaytest.Await(t, "the floor", func() bool { return speaker.TakeFloor(t.Context()) == nil })
		all.Wait()
		for i, viewer := range viewers {
			relaytest.Await(t, "the notice", func() bool { return floors[i].Load() == uint32(speaker.ID) })
			relaytest.Await(t, "a saved view", func() bool { return viewer.SetView(t.Context(), protocol.View{}) == nil })
			losses += int(viewer.Losses.Load())
		}
	}
	return c.Relays["east-1"].Loops(), losses
}

func TestEachShardServesItsOwnWebSockets(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		if loops, losses := talkOnALargeRelay(t); loops < allLoops || losses > 0 {
			t.Errorf("%d loops, and %d connections lost", loops, losses)
		}
	})
}

// This one is for the race detector, and times nothing.
func TestEachShardServesItsOwnWebSocketsOnRealThreads(t *testing.T) {
	loops, _ := talkOnALargeRelay(t)
	t.Log(loops, "loops")
}

func TestHeartbeatsFillOnlyTheSilencesOfThoseWhoAsk(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.StartAll()
		plain := c.Attend("east-1", protocol.Message{Type: protocol.Join, Token: c.Token("ann", token.Audience)})
		asking := c.Attend("east-1", protocol.Message{Type: protocol.Join, Token: c.Token("bo", token.Audience), Heartbeats: true})
		for range 5 { // by then the head count has settled
			asking.Expect(protocol.Heartbeat)
		}
		time.Sleep(protocol.HeartbeatAfter / 2)
		asking.Must(protocol.Message{Type: protocol.Recall})
		for range 3 {
			began := time.Now()
			asking.Expect(protocol.Heartbeat)
			if late := time.Since(began) - protocol.HeartbeatAfter; late.Abs() > 20*time.Millisecond {
				t.Errorf("a heartbeat is %v late", late)
			}
		}
		ok(t, wsjson.Write(t.Context(), plain.Socket, protocol.Message{Type: protocol.Ping}))
		if m := plain.Next("a pong", func(m protocol.Message) bool { return m.Type == protocol.Pong || m.Type == protocol.Heartbeat }); m.Type != protocol.Pong {
			t.Error("a heartbeat came unasked")
		}
	})
}

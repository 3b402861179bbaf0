package client_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func overHTTPS(c client.Config) client.Config {
	c.HTTPS = true
	return c
}

func TestAViewerOnHTTPSWatchesAndListensThroughAFailover(t *testing.T) {
	for _, fault := range []string{"crash", "drain"} {
		relaytest.Run(t, fault, func(t *testing.T) {
			cluster := twoRegions(t)
			var sounds atomic.Int32
			listening := overHTTPS(follow)
			listening.OnSound = func(client.Sound) { sounds.Add(1) }
			s, v := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "west-1", listening)
			must(t, s.TakeFloor(t.Context()))
			v.Sees(t, s, protocol.High)
			if home := v.Relay().Name; fault == "drain" {
				cluster.Relays[home].Drain()
			} else {
				cluster.Crash(home)
			}
			relaytest.Await(t, "a move", func() bool { return v.Relay().Name != "west-1" })
			v.Sees(t, s, protocol.High)
			newTalker(t, cluster, "east-2", "talker", token.Speaker).talking.Store(true)
			relaytest.Await(t, "sound", func() bool { return sounds.Load() > 50 })
		})
	}
}

func TestAnIdleViewerOnHTTPSKeepsItsRelay(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		v := newViewer(t, oneRelay(t, config.Limits{}), "east-1", overHTTPS(client.Config{}))
		if time.Sleep(time.Minute); v.Losses.Load() > 0 {
			t.Errorf("it lost its relay %d times", v.Losses.Load())
		}
	})
}

// hoarder is a proxy that takes all that a relay sends, and passes it on at a rate. All its connections queue for one line.
type hoarder struct {
	bitsPerSecond, held atomic.Int64
	last                atomic.Pointer[segment]
}

// segment crosses the line after the one ahead of it, if any.
type segment struct {
	data    []byte
	ahead   *segment
	crossed chan struct{}
}

func (h *hoarder) dial(ctx context.Context, kind, address string) (net.Conn, error) {
	far, err := relaytest.Dial(ctx, kind, address)
	if err != nil {
		return nil, err
	}
	near, own := net.Pipe()
	segments := make(chan *segment, 1<<14)
	go func() {
		defer close(segments)
		for {
			data := make([]byte, 1400)
			n, err := far.Read(data)
			if err != nil {
				return
			}
			h.held.Add(int64(n))
			next := &segment{data: data[:n], crossed: make(chan struct{})}
			next.ahead = h.last.Swap(next)
			segments <- next
		}
	}()
	go func() {
		defer own.Close()
		for next := range segments {
			if next.ahead != nil {
				<-next.ahead.crossed
			}
			time.Sleep(time.Duration(8*len(next.data)) * time.Second / time.Duration(h.bitsPerSecond.Load()))
			h.held.Add(-int64(len(next.data)))
			close(next.crossed)
			_, _ = own.Write(next.data)
		}
	}()
	return upstream{near, far}, nil
}

// upstream reads from a proxy, and writes past it.
type upstream struct {
	net.Conn
	far net.Conn
}

func (u upstream) Write(data []byte) (int, error) { return u.far.Write(data) }
func (u upstream) RemoteAddr() net.Addr           { return u.far.RemoteAddr() }

func (u upstream) Close() error {
	_ = u.Conn.Close()
	return u.far.Close()
}

func TestASlowReaderOnHTTPSLosesLayersAndThenFramesAndIsNeverFarBehind(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster, proxy := oneRelay(t, config.Limits{}), new(hoarder)
		var congested atomic.Bool
		behind := overHTTPS(follow)
		behind.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: proxy.dial}}
		behind.OnNotice = func(m protocol.Message) {
			if m.Type == protocol.Status {
				congested.Store(m.Reason == protocol.LastMileCongested)
			}
		}
		proxy.bitsPerSecond.Store(20e6)
		s, v := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "east-1", behind)
		must(t, s.TakeFloor(t.Context()))
		v.Sees(t, s, protocol.High)
		time.Sleep(3 * time.Second)

		// The layers take about 1,600, 400 and 110 kbps.
		for _, step := range []struct {
			rate  int64
			layer protocol.Layer
		}{{800e3, protocol.Medium}, {250e3, protocol.Low}} {
			proxy.bitsPerSecond.Store(step.rate)
			time.Sleep(10 * time.Second)
			if late := min(v.Behind(s, step.layer), v.Behind(s, protocol.Low)); late > 30 || !congested.Load() {
				t.Errorf("at %d bps the layers up to %s are %d frames behind, and it has been told why: %v", step.rate, step.layer, late, congested.Load())
			}
		}
		const trickle = 60e3
		proxy.bitsPerSecond.Store(trickle)
		for range 20 {
			if time.Sleep(time.Second); 8*proxy.held.Load() > 3*trickle {
				t.Fatalf("the proxy holds %d bytes, which is seconds of the line, after %d lost connections", proxy.held.Load(), v.Losses.Load())
			}
		}
		proxy.bitsPerSecond.Store(20e6)
		v.Sees(t, s, protocol.High)
	})
}

func TestBadJoinsForHTTPSAreRefused(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := oneRelay(t, config.Limits{})
		good := &protocol.HTTPS{Slots: 1, Codecs: []string{"AV1", "VP8"}}
		for want, join := range map[string]protocol.Message{
			"slots must be":     {HTTPS: &protocol.HTTPS{Slots: -1}},
			"voices 0 to":       {HTTPS: &protocol.HTTPS{Voices: 1 << 40}},
			"slots need codecs": {HTTPS: &protocol.HTTPS{Slots: 1, Codecs: []string{"AV1"}}},
			"the limit is":      {HTTPS: &protocol.HTTPS{Slots: 128, Voices: 8, Codecs: good.Codecs}},
			"has no offer":      {HTTPS: good, Offer: "v=0"},
			"publishes nothing": {HTTPS: good, Publish: []protocol.Publication{{MID: "0", Kind: protocol.Camera}}},
		} {
			join.Type, join.Token = protocol.Join, cluster.Token("ana", token.Speaker)
			if reply := cluster.Dial("east-1").Ask(join); reply.Reason != protocol.BadRequest || !strings.Contains(reply.Detail, want) {
				t.Errorf("want %q, got %s: %s", want, reply.Reason, reply.Detail)
			}
		}
		for want, message := range map[string][]byte{
			"whole packets":        {0, 9, 1},
			"were not sent":        {0, 7, 3, 0, 9, 0, 0, 0, 0},
			"only checks, reports": {0, 4, 0x80, 96, 0, 0},
			"must be whole":        {},
			"too many packets":     bytes.Repeat([]byte{0, 8, 0x80, 201, 0, 1, 0, 0, 0, 1}, 3000),
		} {
			line := cluster.Dial("east-1")
			line.Must(protocol.Message{Type: protocol.Join, Token: cluster.Token("ana", token.Audience), HTTPS: good})
			must(t, line.Socket.Write(t.Context(), websocket.MessageBinary, message))
			if closed := line.Expect(protocol.Closed); closed.Reason != protocol.BadRequest || !strings.Contains(closed.Detail, want) {
				t.Errorf("want %q, got %s: %s", want, closed.Reason, closed.Detail)
			}
		}
		_, err := client.Join(t.Context(), client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: "any", HTTPS: true, Tracks: []client.Track{{}}})
		if err == nil || !strings.Contains(err.Error(), "only watches") {
			t.Errorf("a sender on HTTPS got %v", err)
		}
	})
}

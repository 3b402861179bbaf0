package event

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is two regions of three relays.
type world struct {
	*relaytest.Cluster
	t *testing.T
}

func describe(t *testing.T) *world {
	return &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3}), t}
}

// startLed also waits out the first election, and until each voter's empty disk has caught up. Before that, a cut can rightly stop all decisions.
func (w *world) startLed() {
	w.StartAll()
	relaytest.Await(w.t, "a leader, and voters that have caught up", func() bool {
		led, awaited := false, len(membership.FirstVoters(w.Config.Declared().Relays()))
		for _, running := range w.Relays {
			status := running.Moderation().Deciding()
			if led = led || status.Decides; status.Votes && !status.Forgot {
				awaited--
			}
		}
		return led && awaited <= 0
	})
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := describe(t)
		w.startLed()
		test(t, w)
	})
}

func (w *world) ok(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// api makes a request such as "PUT /event" about the meeting.
func (w *world) api(relay, what, body string, want int, headers ...string) string {
	w.t.Helper()
	code, reply := w.try(relay, what, body, headers...)
	if code != want {
		w.t.Fatalf("%s at %s: %d, not %d: %s", what, relay, code, want, reply)
	}
	return reply
}

// try is api for any outcome. With no reply, it gives zero and the error.
func (w *world) try(relay, what, body string, headers ...string) (code int, reply string) {
	method, path, _ := strings.Cut(what, " ")
	request := must(http.NewRequestWithContext(w.t.Context(), method, w.HTTP(relay)+admin.Prefix+"/meetings/"+relaytest.Meeting+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+must(token.IssueAdmin(w.Config.Key, token.Admin, time.Now().Add(time.Hour))))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	code, reply, err := relaytest.Call(request)
	if err != nil {
		return 0, err.Error()
	}
	return code, strings.TrimSpace(reply)
}

// cut parts some relays from the others, but not from clients.
func (w *world) cut(relays ...string) {
	var side []netip.AddrPort
	for _, name := range relays {
		side = append(side, must(w.Config.Relay(name)).Link.Listen.AddrPort)
	}
	relaytest.Network(w.t).Cut(side...)
}

// person watches the floor and listens. A speaker also sends, and marks each frame and sound that it makes while it is told that it is backstage.
type person struct {
	*client.Client
	sent                          atomic.Uint32 // the number of the last frame
	deaf                          atomic.Bool   // to requests for keyframes, for now
	frames, sounds, marked, names atomic.Int64
	wantKey                       atomic.Bool
	stalled                       atomic.Bool // by its last status

	mu      sync.Mutex
	firstAt time.Time
}

func (w *world) join(relay, name string, role token.Role) *person {
	w.t.Helper()
	p := new(person)
	got := func(count *atomic.Int64, data []byte) {
		count.Add(1)
		p.marked.Add(int64(data[1]))
	}
	described := client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token(name, role), View: &protocol.View{Stage: &protocol.Tile{}},
		OnFrame: func(f client.Frame) {
			got(&p.frames, f.Data)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.firstAt = cmp.Or(p.firstAt, time.Now())
		},
		OnSound: func(s client.Sound) { got(&p.sounds, s.Data) },
		OnNotice: func(m protocol.Message) {
			if p.names.Add(int64(len(m.Sources))); m.Type == protocol.Status {
				p.stalled.Store(m.Reason == protocol.SourceStalled)
			}
		},
		OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { p.wantKey.Store(true) },
	}
	if role == token.Speaker {
		described.Tracks = []client.Track{{Layers: 1}, {Kind: protocol.Microphone}}
	}
	p.Client = must(relaytest.Join(relaytest.Context(w.t), described))
	w.t.Cleanup(p.Close)
	if role == token.Speaker {
		go p.send()
		w.ok(p.TakeFloor(w.t.Context()))
	}
	return p
}

func (p *person) send() {
	const interval = 40 * time.Millisecond
	for number := uint32(1); p.Err() == nil; number++ {
		data := binary.BigEndian.AppendUint32(make([]byte, 40), number)
		if p.Backstage() {
			data[1] = 1
		}
		p.sent.Store(number)
		if p.deaf.Load() || !p.wantKey.Swap(false) {
			data[0] = 1
		}
		_ = p.WriteFrame(protocol.Camera, protocol.Low, time.Duration(number)*interval, data) // fails between two relays
		_ = p.WriteSound(time.Duration(number)*interval, 25, data)
		time.Sleep(interval)
	}
}

// plays waits for more pictures and sound.
func (w *world) plays(people ...*person) {
	w.t.Helper()
	for _, p := range people {
		frames, sounds := p.frames.Load(), p.sounds.Load()
		relaytest.Await(w.t, "pictures and sound", func() bool { return p.frames.Load() > frames+5 && p.sounds.Load() > sounds+5 })
	}
}

func (p *person) all() int64 { return p.frames.Load() + p.sounds.Load() + p.names.Load() }

func (w *world) gotNothing(people ...*person) {
	w.t.Helper()
	for i, p := range people {
		if p.all() > 0 {
			w.t.Fatalf("viewer %d, on %s, got %d frames, %d sounds and %d names", i, p.Relay().Name, p.frames.Load(), p.sounds.Load(), p.names.Load())
		}
	}
}

func (w *world) gotNoRehearsal(people ...*person) {
	w.t.Helper()
	for i, p := range people {
		if p.marked.Load() > 0 {
			w.t.Fatalf("viewer %d, on %s, got %d frames or sounds that were made backstage", i, p.Relay().Name, p.marked.Load())
		}
	}
}

// play starts a WHEP player, and counts its RTP packets.
func (w *world) play(relay string, role token.Role) *atomic.Int64 {
	return w.playWith(relay, role, rtc.Shape{VideoSlots: 1}, "")
}

func (w *world) playWith(relay string, role token.Role, shape rtc.Shape, query string) *atomic.Int64 {
	identity := must(rtc.NewIdentity())
	offer := must(rtc.NewOffer(identity, shape))
	request := must(http.NewRequestWithContext(w.t.Context(), http.MethodPost, w.HTTP(relay)+"/whep/"+relaytest.Meeting+query, strings.NewReader(offer.SDP)))
	request.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + w.Token("player", role)}}
	_, answer, err := relaytest.Call(request)
	w.ok(err)
	socket, packets := relaytest.ListenUDP(w.t), new(atomic.Int64)
	conn := rtc.NewConn(must(offer.Accept(answer)), rtc.Config{
		Identity: identity, Wake: func() {},
		Send: func(path udp.Path, packet []byte) { _, _ = socket.WriteToUDPAddrPort(packet, path.Remote) },
	})
	go func() {
		defer conn.Close()
		for buffer := make([]byte, 2048); socket.SetReadDeadline(time.Now().Add(50*time.Millisecond)) == nil; conn.Poll(mono.Now()) {
			if n, from, err := socket.ReadFromUDPAddrPort(buffer); err == nil {
				if kind, _ := conn.Receive(mono.Now(), udp.Path{Remote: from}, buffer[:n]); kind == rtc.RTP {
					packets.Add(1)
				}
			} else if conn.Ready() {
				conn.Check(mono.Now())
			}
		}
	}()
	return packets
}

package rtc

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

var (
	toRelay    = udp.Path{Remote: relayAddr}
	firstPath  = udp.Path{Remote: netip.MustParseAddrPort("198.51.100.1:1000")}
	secondPath = udp.Path{Remote: netip.MustParseAddrPort("198.51.100.1:2000")}
)

const step = 10 * time.Millisecond

// wire joins two Conns in a synctest bubble, which also fails a test that leaves a goroutine behind.
// A packet takes one step to cross.
type wire struct {
	client, relay *Conn
	now           mono.Time
	up, down      [][]byte
	from          udp.Path
	sent, lose    int // the packet with this number is lost
	seq           byte
}

func newWire(t *testing.T, client, relay *Session) *wire {
	w := &wire{now: mono.Time(time.Hour), from: firstPath}
	config := func(identity *Identity, queue *[][]byte) Config {
		return Config{Identity: identity, Wake: func() {}, Send: func(_ udp.Path, packet []byte) {
			if w.sent++; w.sent != w.lose {
				*queue = append(*queue, slices.Clone(packet))
			}
		}}
	}
	w.client, w.relay = NewConn(client, config(clientIdentity, &w.up)), NewConn(relay, config(relayIdentity, &w.down))
	t.Cleanup(w.client.Close)
	t.Cleanup(w.relay.Close)
	return w
}

func (w *wire) step() {
	up, down := w.up, w.down
	w.up, w.down = nil, nil
	for _, packet := range up {
		w.relay.Receive(w.now, w.from, packet)
	}
	for _, packet := range down {
		w.client.Receive(w.now, toRelay, packet)
	}
	for range 2 {
		synctest.Wait()
		w.client.Poll(w.now)
		w.relay.Poll(w.now)
	}
	time.Sleep(step)
	w.now = w.now.Add(step)
}

// connect returns how many crossings it took.
func (w *wire) connect() (int, error) {
	for steps := 0; ; steps++ {
		w.step()
		if err := errors.Join(w.relay.Err(), w.client.Err()); err != nil || (w.client.Ready() && w.relay.Ready()) {
			return steps, err
		}
	}
}

func (w *wire) media(from *Conn) []byte {
	w.seq++
	return from.ProtectRTP(nil, []byte{0x80, 96, 0, w.seq, 0, 0, 0, 0, 0, 0, 0, 1}, []byte("payload"))
}

func (w *wire) expect(t *testing.T, to *Conn, path udp.Path, packet []byte, want Kind) {
	t.Helper()
	kind, plain := to.Receive(w.now, path, slices.Clone(packet))
	if kind != want || (kind == RTP && !bytes.HasSuffix(plain, []byte("payload"))) {
		t.Errorf("got kind %d, want %d: %q", kind, want, plain)
	}
}

func TestConnectsInEitherRoleDespiteAnyOneLoss(t *testing.T) {
	for _, setup := range []string{"actpass", "passive"} {
		for lose := range 9 {
			synctest.Test(t, func(t *testing.T) {
				client, relay := negotiate(t, strings.NewReplacer("actpass", setup))
				w := newWire(t, client, relay)
				w.lose = lose
				crossings, err := w.connect()
				if err != nil {
					t.Fatalf("%s, losing packet %d: %v", setup, lose, err)
				}
				if setup == "actpass" && lose == 0 && crossings != 4 {
					t.Errorf("ICE and DTLS took %d crossings, not two round trips", crossings)
				}
				packet := w.media(w.client)
				w.expect(t, w.relay, firstPath, packet, RTP)
				w.expect(t, w.relay, firstPath, packet, Replayed)
				w.expect(t, w.client, toRelay, w.media(w.relay), RTP)
				w.expect(t, w.client, toRelay, w.relay.ProtectRTCP(nil, []byte{0x80, 201, 0, 1, 0, 0, 0, 1}), RTCP)
				w.step()
				if w.relay.handshake != nil || w.client.handshake != nil || len(w.up)+len(w.down) > 0 {
					t.Error("DTLS was kept after media, or did not end silently")
				}
			})
		}
	}
}

func TestAnotherCertificateIsRefused(t *testing.T) {
	for _, atRelay := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			client, relay := negotiate(t, strings.NewReplacer())
			if other := must(NewIdentity()).fingerprint; atRelay {
				relay.Fingerprint = other
			} else {
				client.Fingerprint = other
			}
			w := newWire(t, client, relay)
			if _, err := w.connect(); err == nil || !strings.Contains(err.Error(), "fingerprint") || w.client.Ready() {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnotherPasswordGetsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, relay := negotiate(t, strings.NewReplacer())
		client.Remote.Password = "another"
		w := newWire(t, client, relay)
		if _, err := w.connect(); !errors.Is(err, ErrTimeout) || w.relay.Heard() != 0 || len(w.relay.Paths()) != 0 {
			t.Errorf("got %v", err)
		}
	})
}

func TestRelayFollowsANewAddressOnlyAfterACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, relay := negotiate(t, strings.NewReplacer())
		w := newWire(t, client, relay)
		must(w.connect())
		w.expect(t, w.relay, secondPath, w.media(w.client), Ignored)
		if w.relay.Path() != firstPath {
			t.Error("moved with no check")
		}
		w.from = secondPath
		w.client.Check(w.now)
		if ufrag, _ := Ufrag(w.up[len(w.up)-1]); ufrag != relay.Local.Ufrag {
			t.Errorf("the check names %q", ufrag)
		}
		asked := w.now
		w.step()
		w.step()
		w.expect(t, w.relay, secondPath, w.media(w.client), RTP)
		if w.relay.Path() != secondPath || w.client.Heard() <= asked {
			t.Error("did not move, or did not answer")
		}
	})
}

func FuzzReceive(f *testing.F) {
	offer := must(NewOffer(clientIdentity, Shape{VideoSlots: 1}))
	_, answer, _ := answerTo(offer.SDP)
	client := must(offer.Accept(answer))
	NewConn(client, Config{Send: func(_ udp.Path, packet []byte) { f.Add(slices.Clone(packet)) }}).Check(1)
	relay, _, _ := answerTo(offer.SDP) // has other credentials than the seed
	f.Fuzz(func(t *testing.T, packet []byte) {
		Ufrag(packet)
		for _, session := range []*Session{client, relay} {
			if kind, _ := NewConn(session, Config{}).Receive(1, toRelay, packet); kind != Ignored {
				t.Errorf("took a stranger's packet as kind %d", kind)
			}
		}
	})
}

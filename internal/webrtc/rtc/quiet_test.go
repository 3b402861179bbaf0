package rtc

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnAuthenticCloseEndsAConn(t *testing.T) {
	for _, setup := range []string{"actpass", "passive"} {
		for _, afterMedia := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				client, relay := negotiate(t, strings.NewReplacer("actpass", setup))
				w := newWire(t, client, relay)
				w.relay.config.OnPeerClose = true
				must(w.connect())
				w.expect(t, w.client, toRelay, w.media(w.relay), RTP) // which has the client seal its close_notify
				if afterMedia {
					w.expect(t, w.relay, firstPath, w.media(w.client), RTP)
				}
				w.step()
				forged := slices.Clone(*w.client.farewell.Load())
				forged[len(forged)-1]++
				plain := []byte{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 99, 0, 2, 1, 0}
				w.up = append(w.up, forged, plain)
				for range 2 * alertPatience / step {
					w.step()
				}
				if err := w.relay.Err(); err != nil {
					t.Fatalf("%s: forged alerts gave %v", setup, err)
				}
				w.up = append(w.up, forged)
				w.client.NotifyClose()
				w.step()
				if err := w.relay.Err(); !errors.Is(err, ErrClosedByPeer) || len(w.down) > 0 {
					t.Errorf("%s, after media %v: a close_notify gave %v, and %d packets", setup, afterMedia, err, len(w.down))
				}
				time.Sleep(alertPatience)
			})
		}
	}
}

func TestACloseRightBehindTheLastFlightEndsAConn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, relay := negotiate(t, strings.NewReplacer("actpass", "passive"))
		w := newWire(t, client, relay)
		w.relay.config.OnPeerClose = true
		for !w.client.Ready() {
			w.step()
		}
		for _, packet := range w.up {
			w.relay.Receive(w.now, w.from, packet)
		}
		w.up = nil
		w.client.dropHandshake()
		synctest.Wait() // the relay's handshake has ended, but no Poll has taken its keys
		w.client.NotifyClose()
		w.step()
		if err := w.relay.Err(); !errors.Is(err, ErrClosedByPeer) {
			t.Errorf("a close_notify gave %v", err)
		}
	})
}

// The alert waits as DTLS is restored, so their goroutines race.
func TestACloseIsReadHoweverItsReaderIsScheduled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, relay := negotiate(t, strings.NewReplacer())
		w := newWire(t, client, relay)
		w.relay.config.OnPeerClose = true
		must(w.connect())
		w.step()
		readers := make([]alertReader, 10000)
		for i := range readers {
			readers[i].state, readers[i].wake = w.relay.alerts.state, func() {}
			readers[i].deliver(*w.client.farewell.Load())
		}
		synctest.Wait()
		for i := range readers {
			if !readers[i].closed.Load() {
				t.Fatalf("reader %d missed the close_notify", i)
			}
		}
	})
}

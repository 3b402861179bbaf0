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

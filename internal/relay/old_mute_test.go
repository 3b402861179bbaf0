package relay_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/pack"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// docs/moderation.md: a mute lasts "until the opposite ruling; for new connections, 24 hours".
func TestAMuteDoesNotLapseOnAConnectionThatStays(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		lapses := time.Now().Add(4 * time.Second)
		log, _, err := disklog.Open(filepath.Join(c.Config.Relays[0].DataDir, "moderation", "rulings.log"))
		if err != nil {
			t.Fatal(err)
		}
		mute := pack.Writer{}.Text(relaytest.Meeting).Text("ada").Byte(byte(ledger.MicrophoneMuted)).Bool(true)
		if err := errors.Join(log.Replace(mute.Uint(uint64(lapses.Add(-ledger.StageSpan).UnixMilli()))), log.Close()); err != nil {
			t.Fatal(err)
		}
		c.StartAll()

		s := c.Dial("east-1")
		s.Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Speaker), Offer: offer(t)})
		if len(s.Expect(protocol.Standing).Muted) != 1 {
			t.Fatal("the relay took so long to start that the day was over")
		}
		time.Sleep(time.Until(lapses) + 100*time.Millisecond)
		s.Must(protocol.Message{Type: protocol.Renew, Token: c.Token("ada", token.Host)}) // a new role brings a standing in any case
		if standing := s.Expect(protocol.Standing); len(standing.Muted) != 1 {
			t.Errorf("no host has unmuted it, and after a renewal the connection has %v muted", standing.Muted)
		}
	})
}

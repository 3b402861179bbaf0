package guard

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// The packets are short, and then of the greatest length that one frame can have (RFC 6716: 510 kbps).
func TestOneSpeakersLongOpusPacketsEndNoRelay(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, regions...)
	relays := map[string]*relaytest.Process{east: c.Spawn(east), west: c.Spawn(west)}
	for name, p := range relays {
		relaytest.Await(t, name, func() bool { return p.Holdings().Ready })
	}
	s := &scene{Cluster: c, t: t}
	for name := range relays {
		_, err := s.join(name, c.Token("listener", token.Audience), client.Config{OnSound: func(client.Sound) {}})
		must(t, err)
	}
	speaker := s.connect(east, apply(t, c.Token("speaker", token.Speaker), 0, media.Opus))
	var header rtp.Header
	say := func(length int) {
		header.SequenceNumber++
		header.Timestamp += 960
		speaker.sendRTP(header, make([]byte, length))
	}
	for range 50 { // until both relays carry the voice
		say(80)
		time.Sleep(20 * time.Millisecond)
	}
	for range 10 {
		say(3)
		say(1276)
		time.Sleep(40 * time.Millisecond)
	}
	time.Sleep(time.Second)
	for _, p := range relays {
		p.Kill() // it fails the test if the relay has ended by itself
	}
}

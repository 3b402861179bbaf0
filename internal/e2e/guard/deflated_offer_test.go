//go:build !race

package guard

import (
	"bytes"
	"compress/flate"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

// tediousOffer is under max_message_bytes. It has 16 formats, and reading each walks one long a=fmtp line. It is refused, for want of a=rtcp-mux.
func tediousOffer() string {
	var formats, lines string
	for payloadType := 96; payloadType < 112; payloadType++ {
		formats += fmt.Sprint(" ", payloadType)
		lines += fmt.Sprintf("a=rtpmap:%d VP8/90000\r\n", payloadType)
	}
	return "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\nm=video 9 UDP/TLS/RTP/SAVPF" + formats + "\r\na=mid:0\r\n" + lines +
		"a=rtpmap:120 rtx/90000\r\na=fmtp:120 " + strings.Repeat(";", 250_000) + "\r\n"
}

// docs/limits.md lets a client send 50 messages and 200 KiB a second, and says that those who are in play on.
// This connection stays within both limits, and its offers inflate to 10 MB a second.
func TestDeflatedOffersWithinTheLimitsStopNobodyElse(t *testing.T) {
	const perSecond = 40
	var deflated bytes.Buffer
	w, err := flate.NewWriter(&deflated, flate.BestCompression)
	must(t, err)
	_, err = w.Write([]byte(tediousOffer()))
	must(t, err)
	must(t, w.Close())
	stopsNobodyElse(t, func(t *testing.T, s *scene) {
		join, line := protocol.Message{Type: protocol.Join, Token: s.Token("attendee", token.Audience), Deflated: deflated.Bytes()}, s.Dial(east)
		s.playsThrough(func(elapsed time.Duration) {
			for join.ID < uint64(1+elapsed/time.Second)*perSecond {
				join.ID++
				_ = wsjson.Write(t.Context(), line.Socket, join) // the relay may hang up
			}
		})
	})
}

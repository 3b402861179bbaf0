package signalling

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

func TestARelayWhoseClockIsBehindTakesTokensByTheClustersDate(t *testing.T) {
	w := readyWorld(t)
	w.behind = time.Hour
	for ahead, reason := range map[time.Duration]protocol.Reason{0: "", time.Minute: protocol.BadToken, -20 * time.Minute: protocol.BadToken} {
		issued := w.Date().Add(ahead)
		claims := token.Claims{Meeting: "m", Subject: "ada", Role: token.Audience, Issued: issued, Expires: issued.Add(10 * time.Minute)}
		w.join(must(token.Issue(cluster.Key{}, claims)), "").want(1, reason)
	}
}

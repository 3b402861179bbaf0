package office

import (
	"crypto/hmac"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A parent takes no box's word for who watches. It draws a nonce every nonceEvery, which the office relay shows to the other relays.
// Each signs it for the meetings in which it has viewers in that office, under a key that no box has. Such a pass
// holds until passLife after the draw. So no clocks need agree, and no relay need reach another.
const (
	nonceEvery = time.Second
	passLife   = 5 * time.Second
)

// access is how much of a meeting an office relay may have.
type access uint8

const (
	noAccess access = iota
	// countOnly is for an audience that is held while the meeting is backstage.
	countOnly
	fullAccess
)

type pass struct {
	Meeting    string
	Access     access
	Nonce, MAC []byte
}

func (p *pass) mac(key cluster.Key, office cluster.Office) []byte {
	return sign(key, "pass", office, pack.Writer(nil).Text(p.Meeting).Byte(byte(p.Access)).Bytes(p.Nonce))
}

// warden checks the passes that one box presents.
type warden struct {
	nonces  map[string]mono.Time // until when each holds
	drawnAt mono.Time
	granted map[grant]mono.Time
}

type grant struct {
	meeting string
	access  access
}

// draw returns a new nonce, if one is due.
func (w *warden) draw(now mono.Time, from *port) []byte {
	if now.Sub(w.drawnAt) < nonceEvery {
		return nil
	}
	if w.nonces == nil {
		w.nonces, w.granted = map[string]mono.Time{}, map[grant]mono.Time{}
	}
	maps.DeleteFunc(w.nonces, func(_ string, until mono.Time) bool { return until <= now })
	maps.DeleteFunc(w.granted, func(_ grant, until mono.Time) bool { return until <= now })
	nonce := make([]byte, 16)
	_, _ = from.random.Read(nonce) // it never fails
	w.nonces[string(nonce)], w.drawnAt = now.Add(passLife), now
	return nonce
}

func (w *warden) admit(p *pass, keys []cluster.Key, office cluster.Office) {
	genuine := func(key cluster.Key) bool { return hmac.Equal(p.MAC, p.mac(key, office)) }
	if g, until := (grant{p.Meeting, p.Access}), w.nonces[string(p.Nonce)]; until > w.granted[g] && slices.ContainsFunc(keys, genuine) {
		w.granted[g] = until
	}
}

func (w *warden) access(now mono.Time, meeting string) access {
	level := fullAccess
	for level > noAccess && w.granted[grant{meeting, level}] <= now {
		level--
	}
	return level
}

package cascade

import (
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// unwatchedAfter is longer than the turns of a conversation, since a layer that has paused is slower to start.
const unwatchedAfter = 30 * time.Second

// interestInHigh is what a source's home knows of the use of its high layer.
type interestInHigh struct {
	lastAt    mono.Time
	unwatched bool // as its tap was last told
}

// tellUnwatched tells the tap of a source's sender when that changes. Nobody asks for a layer that is not live, so that proves nothing.
func (fw *forwarder) tellUnwatched(now mono.Time, s *source) {
	if !fw.isHome(s) || s.entry.state != live || s.isMicrophone() {
		s.high = interestInHigh{}
		return
	}
	if s.high.lastAt == 0 || s.isActiveSpeaker() || now < s.expectedUntil || s.entry.Rates[protocol.High] == 0 || s.combined(nil).layers.Has(protocol.High) {
		s.high.lastAt = now
	}
	if unwatched := now.Sub(s.high.lastAt) >= unwatchedAfter; unwatched != s.high.unwatched {
		s.high.unwatched = unwatched
		fw.emit(s.entry.tap, feed.HighWatched{Source: s.key, Incarnation: s.incarnation, Watched: !unwatched})
	}
}

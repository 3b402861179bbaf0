package stream

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/matroska"
)

// The test with real encoders forgives gaps where the log has this warning, so the warning must be true.
func TestPicturesAreLeftOutOnlyWhileTheEncoderIsFarBehind(t *testing.T) {
	for stall, lost := range map[time.Duration]int{0: 0, mostBehind - 100*time.Millisecond: 0, mostBehind + time.Second + 20*time.Millisecond: 24} { // one a second stays
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			s, over := &Streamer{Quality: Quality{Height: 36, FPS: 25}, Log: slog.New(slog.NewTextHandler(&log, nil))}, make(chan struct{})
			from, to := io.Pipe()
			go func() { to.CloseWithError(s.compose(newAir(36, func(*lane) {}), over, to)) }()
			time.AfterFunc(10*time.Second+time.Millisecond, func() { close(over) })
			time.Sleep(stall)
			var pictures, sounds int
			must(t, matroska.Read(from, func(b matroska.Block) {
				if b.Track == pictureTrack {
					pictures++
				} else {
					sounds++
				}
			}))
			if sounds != 250 || pictures != 250-lost || strings.Contains(log.String(), "cannot keep up") != (lost > 0) {
				t.Errorf("a stall of %v leaves %d sounds and %d pictures, and the log %q", stall, sounds, pictures, log.String())
			}
		})
	}
}

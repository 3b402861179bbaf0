package pagetest

import (
	"context"
	"sync/atomic"
	"testing"

	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
)

// whollyCut has lost all of its pieces since it was listed.
type whollyCut struct{ *recordingtest.Show }

func (s whollyCut) Index(context.Context, string, string) (*recording.Index, error) {
	info := s.Whole.Info
	info.Duration, info.CutOut = 0, info.Duration
	return &recording.Index{Info: info}, nil
}

func TestAReplayThatIsWhollyCutSaysSo(t *testing.T) {
	t.Parallel()
	link := serveShow(t, whollyCut{recordingtest.NewShow(t, recordingtest.Span)}, new(atomic.Bool))
	p := startChromium(t).watching(link)
	p.Await("says('nothing to play') && !says('Loading')")
}

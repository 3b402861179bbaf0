package link

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
)

func TestALinkThatCannotCatchUpEnds(t *testing.T) {
	p := newPair(t, netem.Shape{Delay: 50 * time.Millisecond}, 1, true)
	p.run(time.Second)
	for queued := 0; p.a.Alive(p.now); queued += 1000 {
		if queued > mostUnacked {
			t.Fatalf("it holds %d bytes", queued)
		}
		p.a.SendMessage(make([]byte, 1000), Lazy)
	}
}

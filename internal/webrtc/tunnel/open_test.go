package tunnel

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
)

func TestANewTunnelOnAVeryThinLineIsNeverFarBehind(t *testing.T) {
	known.Bug(t, "bug-a-new-tunnel-on-a-very-thin-line", "seconds of the line", func(t *testing.T) {
		p, held := newPipe(&Outbox{Now: mono.Time(time.Hour)}), 0
		for ; !p.Clogged(p.outbox.Now); held += 1000 {
			p.send(96, make([]byte, 1000))
		}
		if held > (60 * units.Kbps).Bytes(3*time.Second) {
			t.Errorf("it sent %d bytes before any report, which is seconds of the line", held)
		}
	})
}

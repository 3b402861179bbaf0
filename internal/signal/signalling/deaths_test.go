package signalling

import (
	"testing"
	"time"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

func (r record) ServedBy(process uint64) (previous uint64) {
	previous, r.world.servedBy = r.world.servedBy, process
	return previous
}

func TestAClientHasHadNothingSinceItsRelaysDeath(t *testing.T) {
	const dead, living = 7, 9
	for name, c := range map[string]struct {
		from       uint64
		after      time.Duration
		says, want uint32
	}{
		"from the dead one":    {dead, 60 * time.Millisecond, 2, 60},
		"quiet for longer":     {dead, 60 * time.Millisecond, 300, 300},
		"from another process": {living, 60 * time.Millisecond, 2, 2},
		"from none":            {0, 60 * time.Millisecond, 0, 0},
		"much later":           {dead, deathSpan, 0, 0},
	} {
		w, _ := resumingWorld(t, session.State{Meeting: "m"})
		w.node.NoteDeath(dead, w.now)
		w.run(c.after)
		w.servedBy = c.from
		if w.joinWith(protocol.Message{Token: w.token("ada"), Resume: "stored", QuietMs: c.says}); w.attachment.QuietMs != c.want {
			t.Errorf("%s: it has been quiet for %d ms, want %d", name, w.attachment.QuietMs, c.want)
		}
	}
}

func TestATokenNamesNoProcessWhileAnotherRelayMayPlayOn(t *testing.T) {
	w := readyWorld(t)
	w.node.config.Process = 5
	if w.joinWith(protocol.Message{Token: w.token("ada")}); w.servedBy != 5 {
		t.Errorf("after a plain join it names %d", w.servedBy)
	}
	if w.joinWith(protocol.Message{Token: w.token("bob"), Overlap: true}); w.servedBy != 0 {
		t.Errorf("during an overlap it names %d", w.servedBy)
	}
}

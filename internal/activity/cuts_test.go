package activity

import (
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAWithheldCaptionIsNoNewsAfterItsAuthorsNext(t *testing.T) {
	w := newWorld(t, 1, 3)
	h, knowsCuts := w.hosts[0], false
	h.node.config.KnowsCuts = func(string) bool { return knowsCuts }
	captioner := w.hosts[1].open("cap", protocol.Captioner)
	captioner.expect("", caption("first"))
	w.run(liveFor + time.Second)
	reader := h.open("ada", protocol.Audience)
	w.run(2 * firstPageWait)
	captioner.expect("", caption("second"))
	if w.run(time.Second); !slices.Equal(reader.order, []string{"second"}) {
		t.Fatalf("a relay that may have missed a cut gives %q", reader.order)
	}
	knowsCuts = true
	if w.run(2 * time.Second); len(reader.items) != 2 || !reader.complete || !slices.Contains(reader.history, "first") {
		t.Errorf("it has %d captions, which came as %q, and %q of them as older ones", len(reader.items), reader.order, reader.history)
	}
}

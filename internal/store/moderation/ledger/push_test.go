package ledger

import (
	"slices"
	"testing"
	"time"
)

// The hosts' list reads Unreached only after Changed.
func TestUnreachedChangesOnlyWithNotice(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w := newWorld(t, 1, 2, 3)
		w.loss = 0
		w.within(time.Second, "the first start", w.allCurrent)
		issuer, far := w.relays[0], w.relays[5]
		far.cut = cut
		if _, err := issuer.node.Write(w.now, Write{Question: removal("ada"), Yes: true}, func([]string, error) {}); err != nil {
			t.Fatal(err)
		}
		var shown []string
		expect := func(want []string) {
			t.Helper()
			w.until(3*time.Second, func() bool {
				if len(issuer.changes) > 0 {
					shown, issuer.changes = issuer.node.Unreached(removal("ada")), nil
				}
				return false
			})
			if !slices.Equal(shown, want) {
				t.Errorf("cut %v: hosts are left with %v as unreached, want %v", far.cut, shown, want)
			}
		}
		if cut {
			expect([]string{far.Name})
			far.cut = false
		}
		expect(nil)
	}
}

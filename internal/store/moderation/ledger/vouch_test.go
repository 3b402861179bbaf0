package ledger

import (
	"testing"
	"time"
)

// Two keepers of five miss a removal. One of them restarts, and catches up from the other, while a third comes back emptied.
func TestAnEmptyDiskIsNotRefilledOnTheWordOfAStaleKeeperThatRestarts(t *testing.T) {
	w, q := newWorld(t, 1, 1, 5), removal("ada")
	w.within(5*time.Second, "the first start", w.allCurrent)
	w.wait(time.Second)
	late, emptied, rest := w.relays[:2], w.relays[2], w.relays[3:]
	setCut(late, true)
	if err := w.rule(rest[0], q, true); err != nil {
		t.Fatal(err)
	}
	setCut(rest, true)
	setCut(late, false)
	emptied.disk = nil
	w.start(emptied)
	w.start(late[0])
	w.after(5*time.Second, func() { setCut(rest, false) })
	watchAdmissions(w, q, []*relay{emptied})
}

package quorum

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A record cannot move while its cell is out of reach, since members beyond a cut still serve it. But its client can give
// it up for a new one, to which no way leads. Until the client says that it has the new key,
// nothing is acknowledged there, and the former record is left as it is. So whichever key the client has finds its last
// acknowledged write. Both have one name, so an end or a later holder of either stops the other, once its bit has come.

// replaceAfter outlasts a restart, and the time that clients get to leave a relay that is cut off.
const replaceAfter = 5 * time.Second

// ShouldReplace reports whether a holder's cell is out of reach, and this relay's Cell could save a replacement.
func (pr *proposer) ShouldReplace(now mono.Time, h *Holder) bool {
	a := pr.acceptor
	if len(pr.roster.absent) == 0 || !a.canSave {
		return false
	}
	if h.former != nil {
		h = h.former
	}
	switch cell := a.Cell(); {
	case h.cell.count(pr.roster.present) == int(h.cell.size) || !pr.roster.mostPresent(&cell):
		return false
	case h.cell.count(pr.roster.present) >= h.cell.majority(): // those may be unable to recover without the rest
		return h.active && now.Sub(max(h.round.waitsSince, h.confirmed)) >= replaceAfter
	default:
		return !cell.standsIn() || now.Sub(a.wholeAt) >= replaceAfter || h.born != 0 && !h.established
	}
}

// Stated is Settled for a record that is to be replaced. The value need only be the holder's own.
func (h *Holder) Stated() (value Value, version uint64, ok bool) {
	own := h.selfSufficient() || h.born != 0 && !h.entry.ended
	return h.entry.value, h.entry.version, own && h.closed == nil && h.replaces == nil
}

// Replace gives up a holder whose latest write its successor has saved. Its operations pass to that, and wait for Take.
func (pr *proposer) Replace(now mono.Time, h, successor *Holder) {
	successor.inUse, successor.operations, h.operations = h.inUse, h.operations, nil
	pr.ask(now, successor)
	for i := range successor.operations {
		op := &successor.operations[i]
		op.since = successor.round.since
		if !op.written {
			op.err = ErrNoQuorum // it reads the former record
		}
	}
	for h != nil {
		former := h.former
		successor.replaces, h.detached = append(successor.replaces, h.key), true
		pr.close(h, ErrNoQuorum)
		h = former
	}
}

// Take says that the client has the key of a replacement. Its earlier tokens are refused wherever that is heard.
func (pr *proposer) Take(now mono.Time, h *Holder) {
	if h.replaces == nil || h.closed != nil {
		return
	}
	for _, key := range h.replaces {
		pr.endings.setBit(givenUpKey(key, h.incarnation))
	}
	pr.supersedeEarlier(h)
	h.replaces = nil
	pr.timer.driveBy(now)
}

// Succeed is for a resume of a replacement that is InUse. Its epoch fences nobody in the former record, and Take may never have come.
func (pr *proposer) Succeed(h *Holder) {
	if h.closed == nil {
		pr.supersedeEarlier(h)
	}
}

// givenUpKey is the one whose ended bit says that an incarnation has replaced a record. A later one may still hold that.
func givenUpKey(key Key, by uint32) Key {
	key[len(key)-1] ^= 4
	return supersededKey(key, by)
}

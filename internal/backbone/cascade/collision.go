package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

// Two senders can draw one id. No relay writes over an entry that it knows to be another's. If it does not know yet,
// the newer entry wins as ever, and the loser's shard is told, so that its sender draws again.

// remains is what is kept of a source that has expired.
type remains struct {
	edition
	sender feed.Sender
}

// isAnothers reports whether an entry that has not ended is known to be of somebody else.
func (e *entry) isAnothers(sender feed.Sender) bool {
	return e.state != ended && e.Sender().IsNot(sender)
}

// giveWay precedes the replacement of an entry, which may be that of a sender here, by a newer one.
func (d *directory) giveWay(e, fresh *entry) {
	if e.source != nil && e.home == d.Mesh.Self() && e.state == live && e.isAnothers(fresh.Sender()) {
		d.displace(e.tap, &e.Source)
	}
}

func (d *directory) displace(tap Tap, loser *feed.Source) {
	d.emit(tap, feed.Displaced{Source: media.KeyOf(loser.Meeting, loser.ID), Sender: loser.Sender()})
}

// lastSender is that of an entry, even one that has expired.
func (m *meeting) lastSender(key entryKey) feed.Sender {
	if e := m.entries.Get(key); e != nil {
		return e.Sender()
	}
	return m.gone[key].sender
}

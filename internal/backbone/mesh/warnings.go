package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

const (
	// warnEvery is rare enough that a flood of stray packets costs nothing.
	warnEvery = 10 * time.Second
	// reloadSpan is how long an operator gets to reload every relay.
	reloadSpan = 3 * time.Second
)

// warnings tells the operator of strangers, and of relays that are set up otherwise.
type warnings struct {
	*view
	router *router

	warned     mono.Time
	strangerAt mono.Time // see warnOfStranger
	foreign    map[cluster.RelayID]foreignHello
	disagreeAt mono.Time // when to say that a neighbour has another file, or zero
}

// warn logs a stray packet. A hello names its sender, though nothing proves that name.
func (w *warnings) warn(now mono.Time, packet []byte, err error) {
	if now.Sub(w.warned) <= warnEvery {
		return
	}
	w.warned = now
	from := "unknown"
	if relay := w.Relay(link.ClaimedSender(packet)); relay != nil {
		from = relay.Name
	}
	w.config.Log.Warn("ignoring a packet on the link port", "from", from, "cause", err)
}

// warnOfStranger waits for a reloadSpan, since a relay that joins may dial before the news of it has come.
func (w *warnings) warnOfStranger(now mono.Time, hello []byte) {
	switch waited := now.Sub(w.strangerAt); {
	case w.strangerAt == 0 || waited > 2*reloadSpan:
		w.strangerAt = now
	case waited >= reloadSpan:
		w.warn(now, hello, errStranger)
	}
}

// compareFiles logs a neighbour whose cluster file has long been another than this relay's.
func (w *warnings) compareFiles(now mono.Time) {
	for _, peer := range w.peers {
		if peer.idTable == nil || peer.idTable.digest == w.digest {
			continue
		}
		if w.disagreeAt == 0 {
			w.disagreeAt = now.Add(reloadSpan)
		} else if now >= w.disagreeAt {
			w.disagreeAt = now.Add(warnEvery)
			w.config.Log.Warn("a neighbour's cluster file has other relays, regions or trunks: give all the same file, and reload",
				"peer", peer.Name, "peer_epoch", peer.idTable.epoch, "epoch", w.config.Layout.Epoch)
		}
		return
	}
	w.disagreeAt = 0
}

// foreignHello is the last hello of another link version that named a relay as its sender.
type foreignHello struct {
	version int
	at      mono.Time
}

func (w *warnings) noteVersion(now mono.Time, packet []byte) {
	if relay := w.Relay(link.ClaimedSender(packet)); relay != nil && wire.VersionOf(packet) != wire.Version {
		w.foreign[relay.ID] = foreignHello{wire.VersionOf(packet), now}
	}
}

// OtherVersion is the link version in which a relay has lately dialled this one in vain, or zero.
func (w *warnings) OtherVersion(now mono.Time, id cluster.RelayID) int {
	if hello := w.foreign[id]; now.Sub(hello.at) < warnEvery && !w.router.Reachable(w.Relay(id)) {
		return hello.version
	}
	return 0
}

package cascade

import (
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A home that has restarted is in reach again, but has none of its clients. So a relay whose way to a home
// has changed asks when it started, and lists its older sources and counts as lost. That passes from relay to
// relay under each entry's old version, so whatever its sender has done since then wins.

// inquiry is that question to one home.
type inquiry struct {
	changed, asked mono.Time
	started        uint64 // the answer: no version that the home has written since is less
}

// suspectOrphan is called whenever routes change.
func (in *inquirer) suspectOrphan(now mono.Time, e *entry) {
	if via := in.Mesh.NextHop(e.home); e.state == live && via != e.via {
		e.via = via
		in.inquiries.Set(e.home, &inquiry{changed: now})
	}
}

func (in *inquirer) tendInquiries(now mono.Time) {
	starts := map[*mesh.Relay]uint64{}
	for home, q := range in.inquiries.All() {
		switch {
		case q.started != 0:
			in.inquiries.Delete(home)
			starts[home] = q.started
		case now.Sub(q.changed) > entryRenewal: // by then each live entry has been renewed
			in.inquiries.Delete(home)
		case q.asked == 0 || now.Sub(q.asked) >= 2*in.Mesh.Delay(home)+questionRetry:
			q.asked = now
			in.post(home, in.letterOfStart(kindQuestion, home, serialOf(q.changed)))
		}
	}
	if len(starts) == 0 {
		return
	}
	for _, m := range in.tended.All() {
		for _, e := range m.entries.All() {
			if e.version < starts[e.home] {
				in.directory.orphan(now, e)
			}
		}
	}
}

func (in *inquirer) letterOfStart(kind byte, to *mesh.Relay, serial uint32) []byte {
	return letterOf(kind, media.SourceKey{}, to, serial).Uint32(letterFrom, uint32(in.Mesh.Self().ID)).Uint(letterStarted, in.directory.started)
}

func (in *inquirer) receiveStart(kind byte, from *mesh.Relay, serial uint32, started uint64) {
	if kind == kindQuestion {
		in.post(from, in.letterOfStart(kindAnswer, from, serial))
	} else if q := in.inquiries.Get(from); q != nil && serialOf(q.changed) == serial {
		q.started = started
	}
}

func (d *directory) orphan(now mono.Time, e *entry) {
	if e.key.kind != listenerEntry && e.state == live && e.home != d.Mesh.Self() {
		e.state, e.told, e.current = lost, peerSet{}, peerSet{}
		d.staleEntries.Set(e, struct{}{})
		d.observer.noteListing(now, e)
	}
}

package cascade

import (
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// reach is whether sources may be live that this relay cannot have heard of.
type reach struct {
	cut   bool
	until mono.Time // when their entries will have come, if the partition has just healed
}

// tendReach tells every tap of a change in that.
func (d *directory) tendReach(now mono.Time) {
	r := &d.reach
	if d.Mesh.MayBePartitioned() {
		r.until = now.Add(newsSpan + d.Mesh.Farthest())
	}
	if cut := now < r.until; cut != r.cut {
		r.cut = cut
		for _, m := range d.meetings.All() {
			d.tell(m, d.farthest(m))
		}
	}
}

func (d *directory) farthest(m *meeting) feed.Farthest {
	return feed.Farthest{Meeting: m.name, RoundTrip: d.Mesh.Farthest(), Cut: d.reach.cut}
}

package backbone

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// countAwayEvery finds a change of paths that leaves the Company as it was.
const countAwayEvery = 100 * time.Millisecond

// absence is a layout, and its members to which there is no path.
type absence struct {
	layout *cluster.Layout
	away   []cluster.RelayID
	barred []cluster.RelayID
	dead   []cluster.RelayID
}

// ReachesOnLoop reports whether a path leads to a relay. Only a task of the backbone's loop may ask.
func (b *Backbone) ReachesOnLoop(id cluster.RelayID) bool { return b.node.Mesh.Reaches(id) }

// Away lists the members to which there was no path at the last turn, with the layout that has them. Change neither.
// It does not block, so the backbone's loop may ask too.
func (b *Backbone) Away() (*cluster.Layout, []cluster.RelayID) {
	last := b.absence.Load()
	return last.layout, last.away
}

// Barred lists those of Away that run beyond a region which refuses transit. It is as Away in all else.
func (b *Backbone) Barred() []cluster.RelayID { return b.absence.Load().barred }

// Dead lists those of Away whose processes have ended. It is as Away in all else.
func (b *Backbone) Dead() []cluster.RelayID { return b.absence.Load().dead }

func (b *Backbone) countAway(now mono.Time) {
	layout, away := b.config.Layout, b.away[:0]
	for _, region := range layout.Regions {
		for _, relay := range region.Relays {
			if relay.ID != b.config.Self && relay.Stage < cluster.Left && !b.node.Mesh.Reaches(relay.ID) {
				away = append(away, relay.ID)
			}
		}
	}
	b.away, b.countAwayAt = away, now.Add(countAwayEvery)
	var barred, dead []cluster.RelayID
	for _, id := range away {
		if b.node.Mesh.Barred(id) {
			barred = append(barred, id)
		} else if b.node.Mesh.Dead(now, id) {
			dead = append(dead, id)
		}
	}
	if last := b.absence.Load(); last == nil || last.layout != layout || !slices.Equal(last.away, away) || !slices.Equal(last.barred, barred) || !slices.Equal(last.dead, dead) {
		b.absence.Store(&absence{layout, slices.Clone(away), barred, dead})
	}
}

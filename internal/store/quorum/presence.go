package quorum

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// roster says which relays are members, and which of them are in reach.
type roster struct {
	config  *Config
	watched *cluster.Layout // the one that absent is of
	absent  map[cluster.RelayID]bool
	cutAt   mono.Time // the start, or when a relay was last absent
}

// watch notes the relays of the file to which no path leads. It reports whether those or the layout have changed.
func (r *roster) watch(now mono.Time) bool {
	absent := map[cluster.RelayID]bool{}
	for _, region := range r.config.Layout.Regions {
		for _, relay := range region.Relays {
			if reaches := r.config.Reaches; relay.ID != r.config.Self && reaches != nil && !reaches(relay.ID) {
				absent[relay.ID], r.cutAt = true, now
			}
		}
	}
	changed := r.watched != r.config.Layout || !maps.Equal(absent, r.absent)
	r.watched, r.absent = r.config.Layout, absent
	return changed
}

func (r *roster) present(relay cluster.RelayID) bool { return !r.absent[relay] }

func (r *roster) presentIn(region cluster.Region) []cluster.Relay {
	return slices.DeleteFunc(slices.Clone(region.Relays), func(relay cluster.Relay) bool { return !r.present(relay.ID) })
}

func (r *roster) stays(relay cluster.RelayID) bool {
	_, found := r.config.Layout.Find(relay)
	return found
}

// depleted reports whether a member has left, or another than this relay is leaving.
func (r *roster) depleted(cell *Cell) bool {
	return slices.ContainsFunc(cell.Members(), func(member cluster.RelayID) bool {
		relay, stays := r.config.Layout.Find(member)
		return !stays || relay.Stage == cluster.Leaving && member != r.config.Self
	})
}

func (r *roster) departed(member cluster.RelayID) bool { return r.config.Layout.Departed[member] != 0 }

func (r *roster) hasLeft(member cluster.RelayID) bool { return r.departed(member) && !r.stays(member) }

func (r *roster) mostPresent(cell *Cell) bool {
	return cell.count(func(member cluster.RelayID) bool { return r.present(member) && r.stays(member) }) >= cell.majority()
}

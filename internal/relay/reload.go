package relay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
)

// Reload takes a changed cluster file while the relay serves on. After an error nothing has changed.
func (r *Relay) Reload(stated *config.Cluster) error {
	defer r.saveKeepDays() // with no lock, since the disk may hang
	r.reloading.Lock()
	defer r.reloading.Unlock()
	old := r.cluster.Load().Listed()
	if err := r.checkReload(stated); err != nil {
		return err
	}
	c, deferred := keepFixed(old, stated, r.name)
	if err := r.apply(c); err != nil {
		return err
	}
	r.issuers.Reload(c.Issuers)
	r.warnOfNames(c)
	r.log.Info("reloaded", "epoch", c.Layout.Epoch, "regions", len(c.Layout.Regions), "relays", len(c.Relays),
		"trunks", len(c.Layout.Trunks), "keys", len(c.Keys()), "keep_days", int(c.KeepRecordings.Hours()/24))
	if len(deferred) > 0 {
		r.log.Warn("some changes take effect only at a restart", "changes", deferred)
	}
	return nil
}

// DataDir is the one that the relay started with.
func (r *Relay) DataDir() string { return r.self.DataDir }

// Unstarted is the error of a relay that has stopped waiting for its disk, or to join.
type Unstarted struct {
	error
	relay *Relay
}

func (r *Relay) giveUp(cause error) error { return Unstarted{errors.Join(cause, r.Close()), r} }

func (u Unstarted) Unwrap() error { return u.error }

// DataDir is empty if the relay has not got so far.
func (u Unstarted) DataDir() string { return u.relay.DataDir() }

// Check refuses a file as Reload would have.
func (u Unstarted) Check(stated *config.Cluster) error { return u.relay.checkReload(stated) }

func (r *Relay) checkReload(stated *config.Cluster) error {
	return cmp.Or(checkPlace(stated, r.member), checkChange(r.cluster.Load().Listed(), stated), r.checkRegions(stated),
		r.checkOldKeepDays(stated, r.cluster.Load().KeepRecordings))
}

func (r *Relay) checkRegions(stated *config.Cluster) error {
	b := r.backbone.Load()
	if b == nil {
		return nil
	}
	for _, m := range r.members.View().Roster.Placeless(stated.Declared()) {
		if slices.ContainsFunc(b.Reachable(), func(relay cluster.Relay) bool { return relay.ID == m.ID() }) {
			return fmt.Errorf("the file lacks the region %s, in which %s runs: have that leave first", m.Region, m.Name)
		}
	}
	return nil
}

func checkPlace(fresh *config.Cluster, self membership.Member) error {
	is, stays := fresh.Layout.Find(self.ID())
	switch name, from := self.Name, self.Region; {
	case !self.Listed:
		return membership.CheckApplicant(fresh.Declared(), self)
	case !stays:
		return fmt.Errorf("the file no longer has this relay, %s: drain it instead", name)
	case fresh.Layout.Regions[is.Region].Name != from:
		return fmt.Errorf("the file moves this relay from %s to %s: restart it instead", from, fresh.Layout.Regions[is.Region].Name)
	}
	return nil
}

func checkChange(old, fresh *config.Cluster) error {
	switch {
	case fresh.Layout.Epoch < old.Layout.Epoch:
		return fmt.Errorf("the file is of epoch %d, and this relay already has %d: to go back, raise the old file's epoch", fresh.Layout.Epoch, old.Layout.Epoch)
	case fresh.Layout.Epoch == old.Layout.Epoch && !fresh.Declared().Covers(old.Declared()):
		return fmt.Errorf("the file lacks a relay or a trunk, and is still of epoch %d: if it is whole, raise its epoch", fresh.Layout.Epoch)
	case fresh.MayCutKeepDays(old.KeepRecordings):
		return errCutKeepDays
	case !slices.Contains(old.Keys(), fresh.Key):
		return errors.New("the first cluster key is new, so other relays may not have it: put it second, and reload every relay first")
	}
	return fresh.Unjoined()
}

// keepFixed returns fresh with the settings that are read only at a start as they were, and names those that differ.
func keepFixed(old, fresh *config.Cluster, name string) (c *config.Cluster, deferred []string) {
	c, deferred = fresh.KeepUntilRestart(old)
	c.Relays = slices.Clone(fresh.Relays)
	self, _ := old.Relay(name) // one that has joined has no entry
	own := new(self)
	if i := slices.IndexFunc(c.Relays, func(relay config.Relay) bool { return relay.Name == self.Name }); i >= 0 {
		own = &c.Relays[i]
	}
	if !own.SameEntry(self) {
		deferred = append(deferred, "this relay's own entry")
	}
	*own = self
	return c, deferred
}

package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/membership"
	members "trunkline/internal/membership/service"
	"trunkline/internal/store/moderation"
)

const (
	// relayoutEvery lets a burst of changes of members cost one reload.
	relayoutEvery = 100 * time.Millisecond
	// A relay that has joined, and misses others, asks one of them every rejoinEvery whether it is still a member.
	rejoinEvery = 2 * time.Second
	// While no relay of the file is in reach, the first tellers of each region try one of them every tellEvery.
	tellers, tellEvery = 2, moderation.FirstStartWait / 5
	// settingsEvery is how often a relay with no file asks for the cluster's settings.
	settingsEvery = 10 * time.Second
)

// openMembers comes first, since the saved roster is part of the layout.
func (r *Relay) openMembers(c *config.Cluster, self config.Relay) (err error) {
	r.self = self
	r.cluster.Store(c.For(self))
	r.members, err = members.Open(membership.Config{
		Self: r.member, Founders: r.founders(), Send: r.sender(memberChannel), Log: r.log,
		File: func() *cluster.Layout { return r.cluster.Load().Declared() },
		Reach: func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay) {
			if b := r.backbone.Load(); b != nil {
				return b.InReach()
			}
			return nil, nil, nil
		},
	}, self.DataDir)
	return err
}

func (r *Relay) startMembers(ctx context.Context) {
	r.chores.Go(func() { r.followMembers(ctx) })
	if r.joiner != nil {
		r.chores.Go(func() { r.stayAMember(ctx) })
		r.chores.Go(func() { r.tellListed(ctx) })
	}
	if r.joiner != nil && r.joiner.File == nil {
		r.chores.Go(func() { r.followSettings(ctx) })
	}
}

func (r *Relay) founders() []string {
	if r.joiner == nil {
		return nil
	}
	return r.joiner.Founders
}

// joinedLate reports whether the cluster ran before this relay was a member.
func (r *Relay) joinedLate() bool {
	m, _ := r.members.View().Roster.Find(r.name)
	return m.Number > membership.FoundersNumber
}

// withMembers is membership.Roster.Over, for a whole cluster file.
func (r *Relay) withMembers(file *config.Cluster) (serving, linked *config.Cluster) {
	roster := r.members.View().Roster
	var joined []config.Relay
	for _, m := range roster.Members {
		entry := config.Relay{Name: m.Name, Zone: m.Zone, HTTP: config.HTTP{URL: m.URL}}
		_ = entry.Link.Advertise.UnmarshalText([]byte(m.Link)) // the file's relays have none
		joined = append(joined, entry)
	}
	joined = append(joined, r.self)
	servingLayout, linkedLayout := roster.Over(file.Declared(), r.member)
	return file.With(servingLayout, joined), file.With(linkedLayout, joined)
}

// apply gives every part a cluster file, with the present members. It needs r.reloading.
func (r *Relay) apply(file *config.Cluster) error {
	c, linked := r.withMembers(file)
	if err := r.relink(c, linked); err != nil {
		return err
	}
	r.sessions.Reload(c.Layout, c.Keys())
	r.moderation.Reload(c.Layout)
	r.signalling.Reload()
	return nil
}

func (r *Relay) followMembers(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.members.Changed():
		case <-again:
		}
		again = nil
		if r.stopping.Load() && r.members.View().Stage >= cluster.Left {
			continue
		}
		r.reloading.Lock()
		err := r.apply(r.cluster.Load().Listed())
		r.reloading.Unlock()
		if err != nil {
			r.log.Error("this relay cannot take the cluster's new members yet", "cause", err)
			again = time.After(rejoinEvery)
		} else if layout := r.cluster.Load().Layout; layout.Roster != 0 {
			r.log.Info("the cluster's members have changed", "relays", len(layout.Relays()), "active", len(cluster.ActiveOf(layout.Relays())))
		}
		wait(ctx, relayoutEvery)
	}
}

// wait reports false if ctx ends first.
func wait(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}

// stayAMember has a relay join again that was taken out while it was down or cut off. No link would tell it so.
// It also reaches a relay of the file whose roster is too old for it to get a link.
func (r *Relay) stayAMember(ctx context.Context) {
	for pause := relayoutEvery; wait(ctx, pause) && !r.stopping.Load(); pause = min(2*pause, rejoinEvery) {
		reachable := r.backbone.Load().Reachable()
		missing := slices.DeleteFunc(slices.Clone(r.cluster.Load().Relays), func(entry config.Relay) bool {
			return slices.ContainsFunc(reachable, func(relay cluster.Relay) bool { return relay.Name == entry.Name })
		})
		if len(missing) == 0 && r.members.View().Admitted {
			continue
		}
		if len(missing) > 0 { // which may be down
			_ = r.members.Apply(ctx, members.Client{Key: r.cluster.Load().Key, URLs: []string{missing[rand.IntN(len(missing))].HTTP.URL}})
		}
		known := r.cluster.Load().URLs()
		if err := r.members.Apply(ctx, r.clusterAt([]string{known[rand.IntN(len(known))]})); !r.members.View().Admitted {
			r.log.Warn("this relay has been taken out of the cluster, and is joining again", "cause", err)
		}
	}
}

// tellListed keeps the file's relays from beginning a cluster of their own, if they all come back with empty disks.
// Nothing in the file leads them to this relay.
func (r *Relay) tellListed(ctx context.Context) {
	for turn := int(rand.Int32()); wait(ctx, tellEvery) && !r.stopping.Load(); turn++ {
		c, b := r.cluster.Load(), r.backbone.Load()
		file := c.Declared()
		listed := func(relay cluster.Relay) bool {
			_, found := file.Find(relay.ID)
			return found
		}
		if len(file.Relays()) == 0 {
			continue
		}
		layout, reachable, _ := b.InReach()
		self, _ := layout.Find(r.member.ID())
		before := slices.DeleteFunc(cluster.ActiveOf(reachable), func(relay cluster.Relay) bool { return relay.Region != self.Region || relay.ID >= self.ID })
		if len(before) < tellers && !slices.ContainsFunc(reachable, listed) {
			urls := c.Listed().URLs()
			to := members.Client{Key: c.Key, URLs: []string{urls[turn%len(urls)]}}
			r.chores.Go(func() { r.members.Tell(ctx, to) })
		}
	}
}

// followSettings is SIGHUP for a relay that has no file.
func (r *Relay) followSettings(ctx context.Context) {
	for wait(ctx, settingsEvery) {
		old := r.cluster.Load()
		source := r.clusterAt(old.Listed().URLs()).ChangedSettings(ctx, old.Source)
		if source == nil {
			continue
		}
		if err := r.reloadSource(source, r.cluster.Load().Keys()); err != nil {
			r.log.Error("the cluster's settings are refused, and the relay runs on as it was", "cause", err)
		}
	}
}

// ReloadKeys is Reload for a relay that has no file.
func (r *Relay) ReloadKeys(keys []cluster.Key) error {
	return r.reloadSource(r.cluster.Load().Source, keys)
}

func (r *Relay) reloadSource(source *config.Source, keys []cluster.Key) error {
	c, err := source.Load(keys)
	if err != nil {
		return fmt.Errorf("the settings that another relay gave: %w", err)
	}
	return r.Reload(c)
}

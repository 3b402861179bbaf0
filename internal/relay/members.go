package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	members "trunkline/internal/membership/service"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

const (
	// relayoutEvery lets a burst of changes of members cost one reload.
	relayoutEvery = 100 * time.Millisecond
	// A relay that has joined, and misses others, tries up to soughtAtOnce of them every rejoinEvery.
	rejoinEvery, soughtAtOnce = 2 * time.Second, 4
	// One that misses none asks every confirmEvery, since the cluster may have gone on without all that it knows.
	confirmEvery = 10 * time.Second
	// While relays that could found a cluster are out of reach, the first tellers of each region try them in turn,
	// tellsPerWait times in the time that those wait.
	tellers, tellsPerWait = 2, 5
	// settingsEvery is how often a relay with no file asks for the cluster's settings.
	settingsEvery = 10 * time.Second
)

// openDisk opens the log of members, since the saved roster is part of the layout, and sees to it that the others can be opened.
func (r *Relay) openDisk(ctx context.Context, host schedule.Host, c *config.Cluster, self config.Relay) error {
	r.self = self
	r.cluster.Store(c.For(self))
	r.placeSpare(c.SpareDir())
	err := r.openMembers()
	if errors.Is(err, disklog.ErrUnreadable) {
		known, _ := r.withRoster(c, members.RosterIn(r.readSpare()))
		err = r.mendLogs(ctx, host, known)
		if err == nil {
			err = r.openMembers()
		}
	}
	if err != nil {
		return err
	}
	known, _ := r.withMembers(c)
	if err := r.mendLogs(ctx, host, known); err != nil {
		return err
	}
	return r.noteDamage(len(known.Relays) == 1 && r.members.View().IsMember)
}

func (r *Relay) openMembers() (err error) {
	r.members, err = members.Open(membership.Config{
		Self: r.member, Founders: r.founders(), Send: r.sender(memberChannel), Log: r.log, Refilling: r.refilling, Barred: r.barred, Dead: r.dead,
		File: func() *cluster.Layout { return r.cluster.Load().Declared() },
		ListedAt: func(link string) (name string) {
			for _, listed := range r.cluster.Load().Listed().Relays {
				if listed.Link.Advertise.String() == link {
					return listed.Name
				}
			}
			return ""
		},
		Reach: func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay) {
			if b := r.backbone.Load(); b != nil {
				return b.InReach()
			}
			return nil, nil, nil
		},
	}, r.self.DataDir, r.readSpare())
	return err
}

func (r *Relay) startMembers(ctx context.Context) {
	r.chores.Go(func() { r.followMembers(ctx) })
	r.chores.Go(func() { r.keepSpare(ctx) })
	r.chores.Go(func() { r.watchAside(ctx) })
	if r.joiner != nil {
		r.chores.Go(func() { r.stayAMember(ctx) })
		r.chores.Go(func() { r.tellFounders(ctx) })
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
	return r.withRoster(file, r.members.View().Roster)
}

func (r *Relay) withRoster(file *config.Cluster, roster *membership.Roster) (serving, linked *config.Cluster) {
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
	r.spare.renew()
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
		mono.Sleep(ctx, relayoutEvery)
	}
}

// stayAMember has a relay join again that was taken out while it was down or cut off. No link would tell it so.
// It also reaches the relays with which it can get no link, since one of the two has moved or has too old a roster.
func (r *Relay) stayAMember(ctx context.Context) {
	askedAt := time.Now()
	for pause := relayoutEvery; mono.Sleep(ctx, pause) && !r.stopping.Load(); pause = min(2*pause, rejoinEvery) {
		c := r.cluster.Load()
		missing := r.urlsOutOfReach(c, func(a, b cluster.Relay) bool { return a.ID == b.ID })
		if len(missing) == 0 && r.members.View().Admitted && time.Since(askedAt) < confirmEvery {
			continue
		}
		askedAt = time.Now()
		var seeking sync.WaitGroup
		for _, i := range rand.Perm(len(missing))[:min(len(missing), soughtAtOnce)] {
			seeking.Go(func() { _ = r.members.Apply(ctx, members.Client{Key: c.Key, URLs: missing[i : i+1]}) }) // it may be down
		}
		seeking.Wait()
		known := c.URLs()
		if err := r.members.Apply(ctx, r.clusterAt([]string{known[rand.IntN(len(known))]})); !r.members.View().IsMember {
			r.log.Warn("this relay has been taken out of the cluster, and is joining again", "cause", err)
		} else if !r.members.View().Admitted && errors.Is(err, members.ErrRefused) {
			r.log.Warn("the cluster does not take this relay's new addresses", "cause", err)
		}
	}
}

// urlsOutOfReach are those of the relays that are like none in reach.
func (r *Relay) urlsOutOfReach(c *config.Cluster, alike func(a, b cluster.Relay) bool) (urls []string) {
	reachable := r.backbone.Load().Reachable()
	reached := slices.DeleteFunc(c.Layout.Relays(), func(a cluster.Relay) bool {
		return !slices.ContainsFunc(reachable, func(b cluster.Relay) bool { return a.ID == b.ID })
	})
	for i, relay := range c.Layout.Relays() {
		if !slices.ContainsFunc(reached, func(other cluster.Relay) bool { return alike(relay, other) }) {
			urls = append(urls, c.Relays[i].HTTP.URL)
		}
	}
	return urls
}

// tellFounders keeps the file's relays, or the founders, from beginning a cluster of their own if they all come back
// with empty disks. Nothing leads them to this relay.
func (r *Relay) tellFounders(ctx context.Context) {
	for turn := int(rand.Int32()); ; turn++ {
		c := r.cluster.Load()
		lists, theyWait := r.whereFoundersMayBe(c)
		layout, reachable, _ := r.backbone.Load().InReach()
		self, _ := layout.Find(r.member.ID())
		before := slices.DeleteFunc(cluster.ActiveOf(reachable), func(relay cluster.Relay) bool { return relay.Region != self.Region || relay.ID >= self.ID })
		for _, urls := range lists {
			if len(before) < tellers && len(urls) > 0 {
				to := members.Client{Key: c.Key, URLs: []string{urls[turn%len(urls)]}}
				r.chores.Go(func() { r.members.Tell(ctx, to) })
			}
		}
		if !mono.Sleep(ctx, theyWait/tellsPerWait) || r.stopping.Load() {
			return
		}
	}
}

// whereFoundersMayBe returns lists of URLs, of each of which one is to be told at a time. Founders are in a region
// of which no relay is in reach: at their last addresses, or at those at which this relay has joined.
func (r *Relay) whereFoundersMayBe(c *config.Cluster) (lists [][]string, theyWait time.Duration) {
	file, regions, reachesListed := c.Declared(), map[int]bool{}, false
	for _, relay := range r.backbone.Load().Reachable() {
		_, listed := file.Find(relay.ID)
		regions[relay.Region], reachesListed = true, reachesListed || listed
	}
	if len(file.Relays()) > 0 {
		if !reachesListed {
			lists = append(lists, c.Listed().URLs())
		}
		return lists, moderation.FirstStartWait
	}
	if len(regions) < len(file.Regions) {
		lists = append(slices.Collect(slices.Chunk(r.joiner.URLs, 1)), r.urlsOutOfReach(c, func(a, b cluster.Relay) bool { return a.Region == b.Region }))
	}
	return lists, members.FoundAfter
}

// followSettings is SIGHUP for a relay that has no file.
func (r *Relay) followSettings(ctx context.Context) {
	r.joiner.keepSponsors(r.cluster.Load().URLs())
	for mono.Sleep(ctx, settingsEvery) {
		old := r.cluster.Load()
		r.joiner.keepSponsors(old.URLs())
		source := r.clusterAt(old.URLs()).ChangedSettings(ctx, old.Source)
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

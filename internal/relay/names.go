package relay

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/sys/udp"
)

// lookUpEvery is how often other relays' host names are looked up again.
const lookUpEvery = 10 * time.Second

// peers is where other relays' links are. A name that cannot be looked up keeps the address that it had.
type peers struct {
	listen netip.Addr // of this relay's link

	mu        sync.Mutex
	addresses map[cluster.RelayID]netip.AddrPort // replaced, never changed
}

// of returns the addresses for a cluster file.
func (p *peers) of(c *config.Cluster) map[cluster.RelayID]netip.AddrPort {
	fresh := map[cluster.RelayID]netip.AddrPort{}
	for _, peer := range c.Relays {
		id := cluster.IDOf(peer.Name)
		fresh[id] = p.addresses[id]
		if peer.Unresolved == nil {
			fresh[id] = p.choose(peer.LinkChoices())
		}
	}
	return fresh
}

// choose takes the first of a name's addresses that this relay can send to, as its host may have only one family.
func (p *peers) choose(found []config.Address) netip.AddrPort {
	for _, address := range found {
		if len(found) > 1 && udp.Serves(p.listen, address.Addr()) && udp.Routed(address.AddrPort) {
			return address.AddrPort
		}
	}
	return found[0].AddrPort
}

// relink gives the backbone the relays to link to. Unless it refuses them, c becomes the relay's cluster.
func (r *Relay) relink(c, linked *config.Cluster) error {
	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	addresses := r.peers.of(linked)
	if err := r.backbone.Load().Reload(linked.Layout, c.Keys(), addresses); err != nil {
		return err
	}
	r.peers.addresses = addresses
	r.cluster.Store(c)
	return nil
}

// followNames finds a relay that has come back under its name at another address.
func (r *Relay) followNames(ctx context.Context) {
	for ticks := time.Tick(lookUpEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		c := r.cluster.Load()
		self, _ := c.Layout.Find(cluster.IDOf(r.name))
		var looking sync.WaitGroup
		for i, member := range c.Layout.Relays() {
			if peer := c.Relays[i]; peer.Link.Advertise.Host != "" && member != self && c.Layout.Adjacent(self.Region, member.Region) {
				looking.Go(func() { r.lookUp(ctx, c, peer) })
			}
		}
		looking.Wait()
	}
}

func (r *Relay) lookUp(ctx context.Context, c *config.Cluster, peer config.Relay) {
	found, err := peer.Link.Advertise.LookUp(ctx)
	if err != nil {
		return
	}
	id, address := cluster.IDOf(peer.Name), r.peers.choose(found)
	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	if r.cluster.Load() != c || r.peers.addresses[id] == address {
		return
	}
	r.peers.addresses = maps.Clone(r.peers.addresses)
	r.peers.addresses[id] = address
	r.backbone.Load().Readdress(r.peers.addresses)
	r.log.Info("a relay's name has a new address", "peer", peer.Name, "address", address)
}

func (r *Relay) warnOfNames(c *config.Cluster) {
	for _, peer := range c.Relays {
		if peer.Unresolved != nil {
			r.log.Warn("a relay's name cannot be looked up, and will be tried again", "peer", peer.Name, "cause", peer.Unresolved)
		}
	}
}

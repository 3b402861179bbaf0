package clientcore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
	"unique"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// relayList is where a client may go, best first. Its entries are interned, since thousands of
// clients in one process learn the same ones.
type relayList struct {
	order   []unique.Handle[protocol.Relay]
	seeds   []protocol.Relay
	region  string // the client's own: that of the first seed, once a Hello has named it
	learned bool
	// fallback is where to go first when the home fails, if it has said. It is of another region if this one has no room.
	fallback protocol.Relay
	lot      int // is drawn once for each home, so that new shares move few fallbacks
	// more is the last Hello's further relays. A round that follows one with no answer ends with a few of them, its extras.
	more   []unique.Handle[string]
	extras []protocol.Relay
	// shunned are the relays whose media has not got through, the latest last. Their Hellos do not tell of that.
	shunned []shunning
}

// shunFor is how long such a relay is taken only after a round of all others has failed.
const shunFor = time.Minute

type shunning struct {
	protocol.Relay
	until mono.Time
}

func (l *relayList) shun(relay protocol.Relay, now mono.Time) {
	l.shunned = slices.DeleteFunc(l.shunned, func(s shunning) bool { return s.URL == relay.URL || now >= s.until })
	l.shunned = append(l.shunned, shunning{relay, now.Add(shunFor)})
}

func (l *relayList) shuns(relay protocol.Relay, now mono.Time) bool {
	return slices.ContainsFunc(l.shunned, func(s shunning) bool { return s.URL == relay.URL && now < s.until })
}

// suspects reports whether another relay of the same region is shunned.
func (l *relayList) suspects(relay protocol.Relay, now mono.Time) bool {
	return slices.ContainsFunc(l.shunned, func(s shunning) bool { return s.URL != relay.URL && s.Region == relay.Region && now < s.until })
}

func (l *relayList) lastShunnedURL() string {
	if len(l.shunned) == 0 {
		return ""
	}
	return l.shunned[len(l.shunned)-1].URL
}

// demote puts a relay behind its neighbours.
func (l *relayList) demote(url string) {
	first := slices.IndexFunc(l.order, func(h unique.Handle[protocol.Relay]) bool { return h.Value().URL == url })
	for i := first; i >= 0 && i+1 < len(l.order) && l.order[i+1].Value().Region == l.order[i].Value().Region; i++ {
		l.order[i], l.order[i+1] = l.order[i+1], l.order[i]
	}
}

func newRelayList(seeds []protocol.Relay) relayList {
	l := relayList{seeds: seeds}
	l.add(seeds)
	return l
}

// learn takes a Hello's relays. They are nearest first as seen from its region, so only those from
// the client's own region replace the order. Each region is shuffled, to spread a dead relay's clients.
func (l *relayList) learn(hello *protocol.Message, dialled string, random *rand.Rand) {
	if hello.Relay == nil {
		return
	}
	relays := append([]protocol.Relay{*hello.Relay}, hello.Relays...)
	for i, relay := range relays {
		if first := l.seeds[0].URL; !l.learned && (relay.URL == first || i == 0 && dialled == first) {
			l.learned, l.region = true, relay.Region
		}
	}
	if slices.ContainsFunc(hello.Relays, func(r protocol.Relay) bool { return r.URL == hello.Relay.URL }) {
		relays = relays[1:]
	}
	random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	rank := map[string]int{l.region: 0}
	for _, relay := range hello.Relays {
		if _, ranked := rank[relay.Region]; !ranked {
			rank[relay.Region] = len(rank)
		}
	}
	slices.SortStableFunc(relays, func(a, b protocol.Relay) int { return rank[a.Region] - rank[b.Region] })
	if l.learned && hello.Relay.Region == l.region {
		l.order = l.order[:0]
	}
	l.add(relays)
	l.add(l.seeds)
	l.more, l.extras = l.more[:0], nil
	for _, url := range hello.More {
		l.more = append(l.more, unique.Make(url))
	}
}

// drawExtras takes the next few of the further relays, in turn.
func (l *relayList) drawExtras() {
	drawn := l.more[:min(len(l.more), freeRivals)]
	l.extras, l.more = nil, slices.Concat(l.more[len(drawn):], drawn)
	for _, url := range drawn {
		l.extras = append(l.extras, protocol.Relay{URL: url.Value()})
	}
}

func (l *relayList) add(relays []protocol.Relay) {
	for _, relay := range relays {
		known := slices.ContainsFunc(l.order, func(h unique.Handle[protocol.Relay]) bool { return h.Value().URL == relay.URL })
		if !known && relay.URL != "" {
			l.order = append(l.order, unique.Make(relay))
		}
	}
}

// preferred finds the relay that another has named. It must be of the same region.
func (l *relayList) preferred(name string, by *protocol.Relay) (protocol.Relay, bool) {
	for _, handle := range l.order {
		if relay := handle.Value(); name != "" && by != nil && relay.Name == name && relay.Region == by.Region {
			return relay, true
		}
	}
	return protocol.Relay{}, false
}

// oneOfEach picks a relay from each other region that a Hello names.
func oneOfEach(hello *protocol.Message, random *rand.Rand) (picks []protocol.Relay) {
	for _, i := range random.Perm(len(hello.Relays)) {
		relay := hello.Relays[i]
		if relay.Region != hello.Relay.Region && !slices.ContainsFunc(picks, func(pick protocol.Relay) bool { return pick.Region == relay.Region }) {
			picks = append(picks, relay)
		}
	}
	return picks
}

// drawFallback draws lots by a home's shares. Those of another region than the client's own do not count, since it would rather go back.
func (l *relayList) drawFallback(shares protocol.Shares, home protocol.Relay) {
	l.fallback = protocol.Relay{}
	if len(shares) == 0 || home.Region != l.region {
		return
	}
	lot := l.lot
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		lot -= shares[name]
		if lot < 0 {
			l.fallback, _ = l.preferred(name, &home)
			return
		}
	}
	l.fallback, _ = l.bestOf(outside(l.near()), nil)
}

func (l *relayList) index(relay protocol.Relay) int { return slices.Index(l.order, unique.Make(relay)) }

func (l *relayList) hasNeighbour(of protocol.Relay) bool {
	_, found := l.bestOf(inside(of.Region), []string{of.URL})
	return found
}

func (l *relayList) urlsIn(region string) (urls []string) {
	for _, handle := range l.order {
		if relay := handle.Value(); relay.Region == region {
			urls = append(urls, relay.URL)
		}
	}
	return urls
}

// near is the region of the best relay.
func (l *relayList) near() string { return l.order[0].Value().Region }

func (l *relayList) isNear(relay protocol.Relay) bool { return relay.Region == l.near() }

// anyIn draws one relay of a region. The first seed may be the only one of the client's own, and is listed with no region.
func (l *relayList) anyIn(region string, random *rand.Rand) protocol.Relay {
	members := slices.DeleteFunc(slices.Clone(l.order), func(h unique.Handle[protocol.Relay]) bool { return h.Value().Region != region })
	if len(members) == 0 {
		return l.seeds[0]
	}
	return members[random.IntN(len(members))].Value()
}

package clientcore

import (
	"slices"

	"trunkline/protocol"
)

// Relays are dialled by rank, lowest first, and within a rank in the order of the list.
const (
	rankFavoured = iota // the search keeps to a region, or away from one
	rankFallback
	rankListed
	rankFailed // the relay that the client has left
	unranked
)

// favour picks the relays that come first. It may be nil.
type favour func(protocol.Relay) bool

func inside(region string) favour  { return func(r protocol.Relay) bool { return r.Region == region } }
func outside(region string) favour { return func(r protocol.Relay) bool { return r.Region != region } }

func (l *relayList) rank(relay protocol.Relay, failedURL string, favours favour) int {
	switch {
	case relay.URL == failedURL:
		return rankFailed
	case favours != nil && favours(relay):
		return rankFavoured
	case relay == l.fallback:
		return rankFallback
	default:
		return rankListed
	}
}

// best returns the first relay by rank whose URL is not in tried. The extras come after all of the list.
func (l *relayList) best(tried []string, failedURL string, favours favour) (best protocol.Relay, found bool) {
	least := unranked
	weigh := func(relay protocol.Relay, rank int) {
		if rank < least && relay.URL != "" && !slices.Contains(tried, relay.URL) {
			best, least = relay, rank
		}
	}
	for _, handle := range l.order {
		weigh(handle.Value(), l.rank(handle.Value(), failedURL, favours))
	}
	weigh(l.fallback, l.rank(l.fallback, failedURL, nil)) // which a later list may lack
	for _, extra := range l.extras {
		weigh(extra, rankFailed)
	}
	return best, least != unranked
}

// bestOf is best for a client that will take only a favoured relay of the list.
func (l *relayList) bestOf(favours favour, tried []string) (protocol.Relay, bool) {
	if relay, found := l.best(tried, "", favours); found && favours(relay) && l.index(relay) >= 0 {
		return relay, true
	}
	return protocol.Relay{}, false
}

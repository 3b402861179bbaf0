package main

import (
	"slices"
	"sort"
)

func (o Offer) layer() uint8 { return max(uint8(o.Origin>>30), voice*bit(o.Voice, 0)) }

func offersIn(k *Conn, from, to T) []Offer {
	find := func(at T) int { return sort.Search(len(k.Offers), func(i int) bool { return k.Offers[i].At >= at }) }
	return k.Offers[find(from):find(to)]
}

// checkOffers judges what a relay sent on one connection, even if the last mile then dropped it.
// First transmissions are in order, and each resend uses up a report of its own. Sound is never resent.
func (c *checker) checkOffers(p *Person, k *Conn) {
	last := map[[2]uint32]uint32{}
	for _, o := range k.Offers {
		promise, key := map[bool]string{false: "ordered_once", true: "sound_once"}[o.Voice], [2]uint32{o.Source, o.Origin >> 30}
		if o.layer()%voice > 0 {
			c.higher[k.Relay][o.At/(100*ms)] = true
		}
		before, had := last[key]
		switch {
		case o.Again && (!o.Asked || o.Voice):
			c.violate(promise, o.At, "%s on %s was sent %s %s, origin %#x, again with no report of its own", p, relayName(k.Relay), c.People[c.senderOf[o.Source]], layerNames[o.layer()], o.Origin)
		case o.Again:
		case had && int32(o.Origin<<2-before<<2) <= 0:
			c.wrong(promise, o.At, "%s on %s was sent %s %s, origin %#x, as new after %#x", p, relayName(k.Relay), c.People[c.senderOf[o.Source]], layerNames[o.layer()], o.Origin, before)
		default:
			last[key] = o.Origin
		}
	}
}

// checkLastMile judges each second of a connection, in steps of 200 ms, from 1 s after its media came up or a bulk flow began.
// A base layer is withheld if it has been wanted for 1.5 s, another client of the relay played it all through that second,
// and nothing of its source was offered here, while a higher layer was offered in the middle of the second.
func (c *checker) checkLastMile(p *Person, k *Conn) {
	if p.Sender || p.Guest || k.MediaUp == 0 {
		return
	}
	wanted := slices.DeleteFunc(slices.Clone(c.subscriptions), func(s subscription) bool { return s.person != p })
	told := map[int]T{}
	for from := k.MediaUp + second; from+second <= min(k.To, c.End); from += 200 * ms {
		var base, dropped, higher, higherMid int
		var offered [256]bool
		for _, o := range offersIn(k, from, from+second) {
			if !o.Voice {
				offered[c.senderOf[o.Source]] = true
			}
			if o.layer()%voice == 0 {
				base, dropped = base+1, dropped+int(bit(o.Outcome == overflowed, 0))
			} else {
				higher, higherMid = higher+1, higherMid+int(bit(o.At > from+400*ms && o.At < from+600*ms, 0))
			}
		}
		if higher == 0 || (Span{p.Line.BulkFrom, p.Line.BulkFrom + second}).overlaps(from, from+second) {
			continue
		}
		c.Checked["base_last"] += int(bit((from-k.MediaUp)%second == 0, 0))
		if dropped > 3 && 50*dropped > base && told[-1] <= from {
			told[-1] = from + second
			c.violate("base_last", from, "%s, %v into its connection: %d higher packets while %d of %d base packets overflowed", p, from-k.MediaUp, higher, dropped, base)
		}
		for _, s := range wanted {
			if higherMid == 0 || offered[s.sender] || s.From > from-1500*ms || s.To < from+second || told[s.sender] > from {
				continue
			}
			had := func(at T) bool { return c.played[playKey{k.Relay, s.sender, at / (200 * ms)}] }
			if had(from-200*ms) && had(from+200*ms) && had(from+500*ms) && had(from+800*ms) {
				told[s.sender] = from + second
				c.violate("base_last", from, "%s on %s, %v into its connection: %d higher packets and nothing of sender-%d, which others there played; notices %v",
					p, relayName(k.Relay), from-k.MediaUp, higher, s.sender, c.noticesOf(p, s.sender, from, from+second))
			}
		}
	}
}

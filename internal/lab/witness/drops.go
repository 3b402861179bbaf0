package witness

import (
	"math"
	"slices"

	"trunkline/internal/sys/mono"
)

// moment orders a connection's packets as they were sent: by the kernel's date, and then as they came.
// It is zero before the first.
type moment struct {
	at    mono.Time
	index int
}

var never = moment{at: math.MaxInt64}

func (a moment) after(b moment) bool { return a.at > b.at || a.at == b.at && a.index > b.index }

// span is the time between two packets.
type span struct{ from, to moment }

func (g *gap) span() span { return span{g.before.sent, g.after.sent} }

func (s span) within(other span) span {
	if other.from.after(s.from) {
		s.from = other.from
	}
	if s.to.after(other.to) {
		s.to = other.to
	}
	return s
}

func (s span) empty() bool { return !s.to.after(s.from) }

// drops says when the packets that never reached the lab were sent, where transport-wide numbers show it.
type drops struct {
	missing    gaps
	highest    gapEnd
	unnumbered moment // the latest packet of video with no number
}

func (d *drops) see(offer *Offer, now moment) {
	switch {
	case !offer.Numbered && offer.Sound:
	case !offer.Numbered:
		if now.after(d.unnumbered) {
			d.unnumbered = now
		}
		if len(d.missing) > 0 {
			d.missing = slices.DeleteFunc(d.missing, func(g gap) bool { return g.before.sent.at < now.at && now.at < g.at })
		}
	case int16(offer.Number-d.highest.number) > 0:
		if offer.Number != d.highest.number+1 && !d.unnumbered.after(d.highest.sent) {
			d.missing.add(gap{transportWide, d.highest, gapEnd{number: offer.Number, sent: now}, now.at})
		}
		d.highest.number, d.highest.sent = offer.Number, now
	default:
		if i := d.missing.find(transportWide, offer.Number); i >= 0 {
			d.missing.split(i, gapEnd{number: offer.Number, sent: now})
		}
	}
}

func (d *drops) during(s span) bool {
	return slices.ContainsFunc(d.missing, func(g gap) bool { return !g.span().within(s).empty() })
}

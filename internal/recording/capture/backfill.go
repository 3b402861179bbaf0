package capture

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/recording/backfill"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// mostRanges is more than a voice can have in backfill.Keep, short of losing most of its packets.
	mostRanges = 1024
	// usualSound is as long as a packet of an encoder's lasts.
	usualSound = 60 * time.Millisecond
)

// intake is what a Capture has had of a voice while that was listed.
type intake struct {
	// Sound from outside since and until is refused, whatever its home says: that may have been late to hear of a mute or a scene.
	since, until   mono.Time
	taken, refused recording.Windows // sets of Seq
	// In milliseconds: when a programme was not standing by, and what followed a ruling against the voice.
	played, forbidden recording.Windows
}

// Dated is a sample whose At is not set, and its date.
type Dated struct {
	Date mono.Time
	recording.Sample
}

// extend adds a range to a set that nothing else refers to.
func extend(set *recording.Windows, from, to int) {
	if last := len(*set) - 1; last >= 0 && (*set)[last][0] <= from && from <= (*set)[last][1] {
		(*set)[last][1] = max((*set)[last][1], to)
	} else {
		*set = set.With(recording.Windows{{from, to}})
		*set = (*set)[max(0, len(*set)-mostRanges):]
	}
}

func (src *source) voice() backfill.Voice {
	return backfill.Voice{Source: src.ID, Incarnation: src.Incarnation}
}

func (in *intake) take(seq media.Seq) { extend(&in.taken, int(seq), int(seq)+1) }

func (src *source) play(at mono.Time) {
	if src.Voice.Programme {
		extend(&src.played, millisOf(at), millisOf(at.Add(usualSound)))
	}
}

func (c *Capture) beginIntake(src *source) {
	c.voices = slices.DeleteFunc(c.voices, func(old *source) bool { return old.until < c.calledAt.Add(-backfill.Keep) })
	src.since, src.until = max(c.began, src.airedAt), mono.Never
	if c.listingsOf(src.voice()) != nil { // it has been stopped
		src.since = c.calledAt
	}
	c.voices = append(c.voices, src)
}

// endIntake refuses what could not have come live by a time.
func (src *source) endIntake(by mono.Time) { src.until = by.Add(-src.delay) }

// forbid lasts only a while, since the ruling may be lifted before the home hears of it. From then on recording.Mutes leaves the voice out.
func (src *source) forbid(at mono.Time) {
	src.forbidden = src.forbidden.With(span(at.Add(-src.delay), at.Add(backfill.Keep)))
}

// listingsOf has a source for each time that a voice has been listed.
func (c *Capture) listingsOf(voice backfill.Voice) (sources []*source) {
	for _, src := range c.voices {
		if src.voice() == voice {
			sources = append(sources, src)
		}
	}
	return sources
}

// untaken gives the packets of a run that it has not taken, and those of them that it may yet.
func (c *Capture) untaken(run backfill.Run) (all, wanted recording.Windows) {
	all = recording.Windows{{int(run.First), int(run.Last) + 1}}
	for i, src := range c.listingsOf(run.Voice) {
		all = all.Without(src.taken)
		if i == 0 {
			wanted = all
		}
		wanted = wanted.Within(all).Without(src.refused)
	}
	return all, wanted
}

// Lacks gives what is to be fetched of a home's listing. It wants nothing of a voice that it has not been told of.
func (c *Capture) Lacks(listing backfill.Listing) (spans []backfill.Span) {
	for _, run := range listing.Runs {
		_, wanted := c.untaken(run)
		for _, seqs := range wanted {
			spans = append(spans, backfill.Span{Voice: run.Voice, First: media.Seq(seqs[0]), Last: media.Seq(seqs[1] - 1)})
		}
	}
	return spans
}

// Whole gives the milliseconds after an origin of which it has taken all that a home lists.
func (c *Capture) Whole(listing backfill.Listing, origin mono.Time) recording.Windows {
	whole := recording.Millis(max(0, listing.From.Sub(origin)), listing.To.Sub(origin))
	for _, run := range listing.Runs {
		lacking, _ := c.untaken(run)
		for _, seqs := range lacking {
			whole = whole.Without(recording.Millis(run.TimeOf(media.Seq(seqs[0])).Sub(origin), run.TimeOf(media.Seq(seqs[1])).Sub(origin)+time.Millisecond))
		}
	}
	return whole
}

// Backfill takes fetched packets, in their home's order. It dates each by its voice's clock, unless that has leapt since. It works after Close too.
func (c *Capture) Backfill(packets []backfill.Packet) (samples []Dated) {
	streams := map[backfill.Voice]*stream{}
	for _, p := range packets {
		listed := c.listingsOf(p.Voice)
		if _, ok := media.ParseSound(p.Payload); !ok || listed == nil {
			continue
		}
		src := listed[0]
		for _, later := range listed {
			if later.since <= p.At {
				src = later
			}
		}
		st := cmp.Or(streams[p.Voice], &stream{clock: src.layers[protocol.Low].clock})
		streams[p.Voice] = st
		if st.clock.at == 0 || st.clock.dateOf(p.Timestamp).Sub(p.At).Abs() > stall {
			st.clock.set(p.Timestamp, p.At)
		}
		st.lastAt = max(st.lastAt, st.clock.dateOf(p.Timestamp))
		if !src.admits(p.At) || !src.admits(st.lastAt) || c.standsBy(c.calledAt, src) || c.stoodIn(src, st.lastAt) {
			extend(&src.refused, int(p.Seq), int(p.Seq)+1)
			continue
		}
		src.take(p.Seq)
		src.play(st.lastAt)
		packet := &media.Packet{Header: media.Header{Seq: p.Seq}, Payload: p.Payload}
		samples = append(samples, Dated{st.lastAt, soundOf(src, packet)})
	}
	return samples
}

func (in *intake) admits(at mono.Time) bool {
	return in.since <= at && at < in.until && !in.forbidden.Has(millisOf(at))
}

func millisOf(at mono.Time) int { return int(at.Sub(0).Milliseconds()) }

// stoodIn reports whether it has a voice's programme at some time from another encoder.
func (c *Capture) stoodIn(src *source, at mono.Time) bool {
	return src.Voice.Programme && slices.ContainsFunc(c.voices, func(other *source) bool {
		return other.ID != src.ID && other.Participant == src.Participant && other.played.Has(millisOf(at))
	})
}

// Homes gives the other relays that have a listed voice.
func (f *Follower) Homes(yield func(cluster.RelayID) bool) {
	hasVoice := map[*home]bool{}
	for _, v := range f.voices.All() {
		hasVoice[v.home] = true
	}
	for id, h := range f.homes.All() {
		if id != f.mesh.Self && hasVoice[h] && !yield(id) {
			return
		}
	}
}

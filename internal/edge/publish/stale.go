package publish

import (
	"slices"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A resting screen is still only if its last picture has come. A layer that surely lacks it is stale, and its viewers are told so.

// verdictCost limits how often a layer is judged. That reads all that is kept, and a new verdict goes to every relay.
const verdictCost = feed.RestsAfter / 4

// tally compares the counts in an uplink's reports with its numbers.
type tally struct {
	offset uint32 // of the count from the highest number, when all has come
	known  bool
	short  bool // the last report counted more
}

// noteOrder takes any packet. One of video that is not the newest may be a resend.
func (pub *Publisher) noteOrder(t *track, newest bool) {
	pub.repeats = pub.repeats || !newest && t.microphone == nil
}

// noteTally takes the highest packet so far.
func (pub *Publisher) noteTally(u *uplink, packet *rtp.Packet, key bool) {
	u.octets.note(packet, u.losses.highest, key)
	if u.losses.highest == u.losses.first && key && u.reported == 0 && !u.past.any && !pub.strayed { // its sender's first
		u.tally = tally{offset: 1 - uint32(u.losses.first), known: true}
	} else if u.tally.short { // the offset may have been wrong
		u.tally = tally{}
	}
}

// judgeRest takes a report that comes at rest. Its packets prove nothing of a sender that pads or repeats, nor its octets of one that may repeat.
func (u *uplink) judgeRest(now mono.Time, reported counts) {
	offset := reported.packets - uint32(u.losses.highest)
	if !u.tally.known || int32(offset-u.tally.offset) < 0 {
		u.tally = tally{offset: offset, known: true}
	}
	u.tally.short = offset != u.tally.offset
	pub, lacksMedia := u.track.pub, u.octets.lacksMedia(reported, u.losses.highest)
	lost := u.tally.short && !pub.pads && !pub.repeats || lacksMedia && !pub.mayRepeatMedia()
	if u.verdicts.Take(now, verdictCost, feed.RestsAfter) {
		// What is missing may be a probe. That is believed only of a sender that has been seen to repeat a packet.
		u.setVerdict(lost || len(u.held) > 0 || u.keptBroken(), lacksMedia && !pub.repeats && u.dismissed)
	}
}

// keptBroken reports whether the newest kept media ends no frame, or follows a gap.
func (s *still) keptBroken() bool {
	s.sortKept()
	for i, p := range slices.Backward(s.kept) {
		if len(p.Payload) > 0 {
			return !p.Last || p.Seq-s.kept[0].Seq != media.Seq(i)
		}
	}
	return false
}

func (u *uplink) setVerdict(stale, unconfirmed bool) {
	u.mark(&u.track.source.Stale, stale)
	u.mark(&u.track.source.Unconfirmed, unconfirmed)
}

// mark puts the layer into one of its source's sets, or takes it out.
func (u *uplink) mark(set *media.LayerSet, in bool) {
	if set.Has(u.layer) != in {
		*set ^= media.Only(u.layer)
		u.track.pub.pool.request(feed.Publish{Source: u.track.source})
	}
}

package publish

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// Of one participant's studio feeds, the first that works is on air: the earliest, and a backup last. Each of the others
// stands by at its own home, which passes none of its sound and none of its claims to the floor. No level of sound counts,
// since none tells a programme from a dead input.

const (
	// A feed has stalled after stallsAfter with nothing new. One that is out of reach or has gone is waited for as long, which covers most failovers.
	stallsAfter = 1500 * time.Millisecond
	reviewEvery = 100 * time.Millisecond
	// A claim for a feed is dated claimLag back, so that a person's wins which is on its way here.
	claimLag = 700 * time.Millisecond

	// A rank is a date and 16 bits of a source's id, below these.
	undatedRank = 1 << 62
	backupRank  = 1 << 63
)

// standby is that part of a publisher.
type standby struct {
	feed.Studio
	outranked bool
	freshAt   mono.Time // when it last sent anything new
	leadAt    mono.Time // when a feed that comes before it was last known to work
	claimedAt mono.Time
}

// noteFresh takes any packet. A feed that has nothing new repeats its last picture under about the same timestamp.
func (u *uplink) noteFresh(now mono.Time, packet *rtp.Packet, resent bool) {
	const millisecond = rewrite.VideoClockRate / 1000
	if resent || len(packet.Payload) == 0 {
		return
	}
	if rewrite.Distance(packet.Timestamp, u.lastTimestamp) >= millisecond {
		u.track.pub.standby.freshAt = now
	}
	u.lastTimestamp = packet.Timestamp
}

// reviewStandby says whether a studio's feed is on air, and returns when to ask again.
func (pub *Publisher) reviewStandby(now mono.Time) mono.Time {
	if !pub.Studio {
		return mono.Never
	}
	s := &pub.standby
	s.Rank = pub.rank()
	if !slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.announced }) && s.outranked { // the others may be as absent
		s.leadAt = now
	}
	var works, stalled bool
	for _, e := range pub.Meeting.Listed {
		if pub.isSibling(e) && e.Studio.Rank < s.Rank && !e.Unreachable {
			works, stalled = works || !e.Studio.Yields, stalled || e.Studio.Yields
		}
	}
	if works {
		s.leadAt = now
	} else if stalled {
		s.leadAt = 0
	}
	s.outranked = s.leadAt != 0 && now.Sub(s.leadAt) < stallsAfter
	s.Yields = s.outranked || now.Sub(s.freshAt) >= stallsAfter
	for _, t := range pub.tracks {
		changed := t.source.Studio != s.Studio
		t.source.Studio = s.Studio
		if changed && t.announced {
			pub.pool.request(feed.Publish{Source: t.source})
		}
	}
	if holder := pub.Meeting.Find(pub.Meeting.ActiveSpeaker); !s.Yields && holder != nil && pub.isSibling(holder) && now.Sub(s.claimedAt) >= reviewEvery {
		s.claimedAt = now
		pub.TakeFloor(0, 0, claimLag, 0)
	}
	return now.Add(reviewEvery)
}

// rank goes by the first of its sources ever to be listed, so it outlasts mutes, and moves to other rooms and relays.
func (pub *Publisher) rank() uint64 {
	var class uint64
	if pub.Backup {
		class = backupRank
	}
	rank := cmp.Or(pub.standby.Rank, class|undatedRank)
	for _, t := range pub.tracks {
		since := t.source.Since
		if e := pub.Meeting.Find(t.source.ID); e != nil && e.Listed && e.Participant == pub.Participant {
			since, rank = cmp.Or(since, e.Since), min(rank, cmp.Or(e.Studio.Rank, rank))
		}
		if since != 0 && rank == class|undatedRank {
			rank = class | min(since<<16|uint64(t.source.ID)&math.MaxUint16, undatedRank)
		}
	}
	return rank
}

// isSibling reports whether a source is of another feed of the same participant.
func (pub *Publisher) isSibling(e *directory.Entry) bool {
	return e.Listed && e.Studio.Rank != 0 && e.Participant == pub.Participant && e.FullName == pub.FullName &&
		!slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.source.ID == e.ID })
}

package edge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// talker is somebody who begins to speak after a silence.
type talker struct {
	region uint8
	after  time.Duration
	level  media.Level
}

// claimsOf runs each talker on a relay of their own, and returns who claims the floor, and when the first does.
// The second region's clock is ahead by skew.
func claimsOf(t *testing.T, roundTrip, skew time.Duration, talkers ...talker) (claims []protocol.SourceID, took time.Duration) {
	relays := make([]*party, len(talkers))
	news := map[mono.Time][]func(){}
	for i := range relays {
		relays[i] = newParty(t, len(talkers), 0)
	}
	start := relays[0].now
	for i, p := range relays {
		var began uint64
		p.cameras = nil
		p.shard.Handle(p.now, feed.Farthest{Meeting: room, RoundTrip: roundTrip})
		p.request = func(request feed.Request) {
			switch r := request.(type) {
			case feed.Publish:
				if r.Voice.Loudness != 0 {
					began = cmp.Or(began, uint64((time.Duration(p.now) + time.Duration(talkers[i].region)*skew).Milliseconds()))
					r.Voice.Began, r.Voice.Region = began, talkers[i].region
				}
				request = r
			case feed.TakeFloor:
				claims, took = append(claims, r.Source.ID), cmp.Or(took, p.now.Sub(start)-talkers[i].after)
			default:
				return
			}
			for j, to := range relays {
				at := p.now.Add(ms)
				if talkers[j].region != talkers[i].region {
					at = p.now.Add(roundTrip / 2)
				}
				news[at] = append(news[at], func() { to.handle(request) })
			}
		}
	}
	for since := time.Duration(0); since < time.Second; since += ms {
		for _, deliver := range news[start.Add(since)] {
			deliver()
		}
		for i, p := range relays {
			who := p.people[i]
			if since >= talkers[i].after {
				who.level = talkers[i].level
			}
			if (since-talkers[i].after)%packetTime == 0 {
				who.speak()
			}
			p.run(ms)
		}
	}
	return claims, took
}

func oneClaimsInTime(t *testing.T, roundTrip, skew time.Duration, talkers ...talker) {
	t.Helper()
	if claims, took := claimsOf(t, roundTrip, skew, talkers...); len(claims) != 1 || took > 420*ms {
		t.Fatalf("round trip %v, skew %v, %v: %d have claimed the floor, the first after %v", roundTrip, skew, talkers, len(claims), took)
	}
}

func TestOfTwoWhoBeginTogetherFarApartOneClaimsTheFloor(t *testing.T) {
	for _, roundTrip := range []time.Duration{180 * ms, 220 * ms, 300 * ms} {
		for after := time.Duration(0); after <= 450*ms; after += 45 * ms {
			for _, level := range []media.Level{usual - 3, usual + 3} {
				oneClaimsInTime(t, roundTrip, 5*ms, talker{0, 0, usual}, talker{1, after, level})
			}
		}
	}
}

func TestOfTwoWhoBeginTogetherNearbyOneClaimsWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{-5 * time.Second, -200 * ms, 200 * ms} {
		for after := time.Duration(0); after <= 180*ms; after += 45 * ms {
			for _, level := range []media.Level{usual - 3, usual + 3} {
				oneClaimsInTime(t, 120*ms, skew, talker{0, 0, usual}, talker{1, after, level})
			}
		}
	}
}

// Compared in pairs, each of them would leave it to another.
func TestOfThreeWhoBeginTogetherTheLoudestBesideTheFirstClaims(t *testing.T) {
	claims, _ := claimsOf(t, 100*ms, 0, talker{0, 0, usual}, talker{1, 10 * ms, usual - 6}, talker{0, 40 * ms, usual - 3})
	if !slices.Equal(claims, []protocol.SourceID{3}) {
		t.Errorf("the floor was claimed by %v", claims)
	}
}

func TestOfTwoWhoBeginAtOneInstantHalfAWorldApartOneClaimsTheFloor(t *testing.T) {
	known.Bug(t, "bug-two-far-voices-both-get-the-floor", "2 have claimed", func(t *testing.T) {
		oneClaimsInTime(t, 400*ms, 0, talker{0, 0, usual}, talker{1, 20 * ms, usual})
	})
}

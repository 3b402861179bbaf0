package crowd

import (
	"testing"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

func TestOnlyARealNetworkCanHaveLostAPacketThatTheLabNeverSaw(t *testing.T) {
	for isReal, want := range map[bool]int{false: 2, true: 1} { // one report never allows two repairs
		if got := repairUnseen(Config{RealNetwork: isReal}, 2).Violations; int(got) != want {
			t.Errorf("real network %t: %d repairs count as unasked, not %d", isReal, got, want)
		}
	}
}

// No proxy runs beside a relay that is outside the lab.
func TestAnOutsideRelaysRepairOfALossIsNotBlamed(t *testing.T) {
	known.Bug(t, "bug-false-alarms-of-order-on-many-hosts", "without having asked", func(t *testing.T) {
		if got := repairUnseen(Config{Placement: hosts.Placement{Homes: []int{1}}}, 1); got.Violations != 0 {
			t.Error(got.Examples)
		}
	})
}

// repairUnseen audits the repairs of a packet that never reached the lab, and that feedback has named once.
func repairUnseen(config Config, repairs int) *audit.Tally {
	config.Scenario, config.URLs = smallMeeting(1), []string{"ws://relay"}
	l := NewVirtual(config, nil).loop
	c, attendee := &call{id: 1}, l.members[len(l.members)-1].role
	attendee.enter(new(clientcore.Config))
	attendee.joining(c)
	for _, seq := range []uint16{1, 3} {
		c.witness.Offered(&witness.Offer{At: 1, RTP: true, SSRC: 7, Seq: seq, Source: 1, Origin: protocol.Origin(seq), Numbered: true, Number: 500 + seq})
	}
	c.witness.Missed(1, 502)
	for range repairs {
		c.witness.Offered(&witness.Offer{At: 1, RTP: true, SSRC: 8, Source: 1, Origin: 2, Repair: true})
	}
	return l.collector.Close().Promises[audit.OrderedOnce]
}

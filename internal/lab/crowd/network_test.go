package crowd

import (
	"net/netip"
	"testing"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

func TestOnlyARealNetworkCanHaveLostAPacketThatTheLabNeverSaw(t *testing.T) {
	for isReal, want := range map[bool]int{false: 2, true: 1} { // one report never allows two repairs
		if got, _ := repairUnseen(Config{RealNetwork: isReal}, netip.AddrPort{}, 2); int(got.Violations) != want {
			t.Errorf("real network %t: %d repairs count as unasked, not %d", isReal, got.Violations, want)
		}
	}
}

// No proxy runs beside a relay that is outside the lab.
func TestAnOutsideRelaysRepairOfALossVoidsTheRun(t *testing.T) {
	config := Config{Hosts: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}}
	for _, c := range []struct {
		relay           string
		repairs, blamed int
		void            bool
	}{{"192.0.2.7:2", 0, 0, false}, {"192.0.2.7:2", 1, 0, true}, {"192.0.2.7:2", 2, 1, true}, {"192.0.2.1:2", 1, 1, false}, {"127.0.0.1:2", 1, 1, false}} {
		if got, void := repairUnseen(config, netip.MustParseAddrPort(c.relay), c.repairs); int(got.Violations) != c.blamed || void != c.void {
			t.Errorf("%+v: void is %t, and %v", c, void, got.Examples)
		}
	}
}

// repairUnseen audits the repairs of a packet that never reached the lab, and that feedback has named once.
func repairUnseen(config Config, relay netip.AddrPort, repairs int) (order *audit.Tally, void bool) {
	config.Scenario, config.URLs = smallMeeting(1), []string{"ws://relay"}
	l := NewVirtual(config, nil).loop
	c, attendee := &call{id: 1, unnumbered: l.isOutside(relay)}, l.members[len(l.members)-1].role
	attendee.enter(new(clientcore.Config))
	attendee.joining(c)
	for _, seq := range []uint16{1, 3} {
		c.witness.Offered(&witness.Offer{At: 1, RTP: true, SSRC: 7, Seq: seq, Source: 1, Origin: protocol.Origin(seq), Numbered: true, Number: 500 + seq})
	}
	c.witness.Missed(1, 502)
	for range repairs {
		c.witness.Offered(&witness.Offer{At: 1, RTP: true, SSRC: 8, Source: 1, Origin: 2, Repair: true})
	}
	return l.collector.Close().Promises[audit.OrderedOnce], l.strain.Drops > 0
}

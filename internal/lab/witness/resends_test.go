package witness

import "testing"

func TestARepairOfUnknownPlaceDoesNotUseUpAnothersReport(t *testing.T) {
	for range 50 { // which report it takes is left to a map's order
		var m LastMile
		m.NACKed(1, 7, 100)
		m.NACKed(1, 7, 101)
		repair, again := &Offer{Source: 1, SSRC: 8, Repair: true}, &Offer{Source: 1, SSRC: 7, Seq: 101}
		if m.resends.spend(&Offer{Source: 1, SSRC: 7, Seq: 102}) || !m.resends.spend(repair) || !m.resends.spend(again) {
			t.Fatal("two reports do not allow exactly their own two resends")
		}
		if m.resends.spend(repair) || m.resends.spend(again) || m.resends.spend(&Offer{Source: 1, SSRC: 7, Seq: 100}) {
			t.Fatal("two reports allow a third resend")
		}
	}
}

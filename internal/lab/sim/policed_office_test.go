package sim_test

import (
	"fmt"
	"testing"
)

// Seven viewers ask for twice the line. Each one's start-up probe would empty the policer, and drop the others' base packets.
func TestASmallOfficeFillsItsPolicerWithNoBasePacketLost(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			clients := holdOffice(t, seed, "line: {capacity: 10Mbps, delay: 12ms, policer: 80kB}", "attendees: {branch: 7}, join_over: 12s", "duration: 12s").Clients
			if served, carried := *clients.BaseServedFittingShare, clients.Offices[0].CarriedMbps; served < 0.98 || carried < 8 {
				t.Errorf("base layers played for %.3f of the time, and the line carried %.1f Mbps", served, carried)
			}
		})
	}
}

// A policer shows no wider line by pairs of packets, so only a probe brings the tiles back within 3 s.
func TestTilesReturnWhenAnOfficesPolicerWidens(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 2; seed++ {
		holdOffice(t, seed, "line: {capacity: 20Mbps, delay: 18ms, policer: 150kB}", "attendees: {branch: 12}, join_over: 12s",
			"duration: 13s\nevents: [{at: 2s, line: branch, set: {capacity: 10Mbps}, for: 6s}]")
	}
}

// Behind a VPN the first viewer's policer is its own, and the others may have just the same.
func TestSeparatePolicersAtOneAddressLowerNobodyForLong(t *testing.T) {
	t.Parallel()
	const policed = "{capacity: 6Mbps, delay: 20ms, policer: 100kB}"
	for name, others := range map[string]string{"alike": policed, "wide": "{delay: 5ms}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clients := runLines(t, `meetings: [{name: m, attendees: {east: 10}, senders: {east: 5}, join_over: 8s,
  views: [{share: 70%%, mode: follow, tiles: 3, access: %s}, {share: 30%%, mode: follow, tiles: 3, access: %s}]}]`, policed, others).Clients
			if share := *clients.AskedLayerShare; share < 0.98 {
				t.Errorf("the layers asked for played for %.3f of the time", share)
			}
		})
	}
}

// Jitter spaces pairs of packets as a slow line would, and such a line cuts a burst short only beside a download.
func TestAStartUpProbeThatIsCutOffPassesForNoDownload(t *testing.T) {
	t.Parallel()
	clients := runLines(t, `meetings: [{name: m, attendees: {east: 1}, senders: {east: 5}, join_over: 100ms,
  views: [{share: 100%%, mode: follow, tiles: 3, access: {capacity: 20Mbps, delay: 18ms, jitter: 2ms, policer: 150kB}}]}]`).Clients
	if share := *clients.AskedLayerShare; share < 0.99 {
		t.Errorf("the layers asked for played for %.3f of the time", share)
	}
}

// Their trains spoil each other unless the first padding gives the rate. That failed a quarter to a third of these seeds.
func TestNewcomersWhoProbeOnePolicerTogetherSeldomLoseBasePackets(t *testing.T) {
	t.Parallel()
	if failed := failures(t, "policed-offices-fill-up", 32); failed > 2 {
		t.Errorf("%d of 32 seeds break a promise", failed)
	}
}

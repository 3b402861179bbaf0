package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/sim"
)

// TestSeedsThatOnceFailed holds each seed to the promise that it broke.
func TestSeedsThatOnceFailed(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		seeds   []uint64
	}{
		"a cut-off relay lists an ended source":                   {audit.AcksSurvive, []uint64{6557, 7421, 12260}},
		"an old entry outruns the news of its end":                {audit.AcksSurvive, []uint64{4724, 118240, 214681}},
		"a client moves to a relay that missed an end":            {audit.AcksSurvive, []uint64{106220, 220356}},
		"a first join starts afresh after it has had media":       {audit.OrderedOnce, []uint64{208820}},
		"a relay restarts within the second":                      {audit.KeyframeRate, []uint64{2939, 16915}},
		"only a region's lesser part reaches a trunk":             {audit.Resume3s, []uint64{928, 3678, 7383, 12346}},
		"the regions at both ends of a trunk split":               {audit.Resume3s, []uint64{235, 7222, 8378}},
		"no side of a partition has a majority":                   {audit.Resume3s, []uint64{589, 14012}},
		"a region's only relay sends its clients away":            {audit.Resume3s, []uint64{18568}},
		"a client stays on its last resort":                       {audit.Resume3s, []uint64{6734}},
		"no copy of a session is in reach":                        {audit.Resume3s, []uint64{7956, 18743}},
		"an unsaved view waits for the join's reply":              {audit.Resume3s, []uint64{18035}},
		"a far relay answers before a near one is back":           {audit.Resume3s, []uint64{12265}},
		"a first join in a far region":                            {audit.Resume3s, []uint64{6130}},
		"clients move to a relay that is starting":                {audit.Resume3s, []uint64{8572, 10270}},
		"a refused sender stays listed":                           {audit.Resume3s, []uint64{12791, 16725}},
		"a cut-off relay gives an ended source the floor":         {audit.Resume3s, []uint64{6557}},
		"a relay is paused while it owes an answer":               {audit.ExplicitRefusal, []uint64{8625}},
		"a tree moves onto a trunk that cannot replay":            {audit.Resume3s, []uint64{16595, 19077}},
		"clients move to a region that is cut off too":            {audit.Resume3s, []uint64{8967, 11491}},
		"a relay keeps a claim to the floor that it has dropped":  {audit.Resume3s, []uint64{14341}},
		"a spurned part hears so only at its next handshake":      {sim.OneLink, []uint64{19429}},
		"both parts of a split region take the other for greater": {audit.Resume3s, []uint64{15382, 24199}},
		"every other region is cut off too":                       {audit.Resume3s, []uint64{55, 20493}},
		"a dead parent's shedding outlives it":                    {audit.Resume3s, []uint64{21457}},
		"clients move between equal sides":                        {audit.Resume3s, []uint64{20229, 25679}},
		"a flooded entry outlives its flood":                      {audit.AcksSurvive, []uint64{39238}},
		"a follower's last speaker stays in its slot":             {audit.ExplicitRefusal, []uint64{104484, 119620}},
		"clients leave a relay that has recovered":                {audit.Resume3s, []uint64{1998, 2615, 3213}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range c.seeds {
				result := run(invented(t, seed, invent.Size{}))
				if tally := result.Promises[c.promise]; tally.Violations > 0 || tally.Checked == 0 {
					t.Errorf("seed %d: %s was checked %d times\n%s", seed, c.promise, tally.Checked, result.Failure())
				}
			}
		})
	}
}

// TestSeedsThatOnceMadeCopies has regions that split and heal, where a link replayed what another part's had carried.
func TestSeedsThatOnceMadeCopies(t *testing.T) {
	for name, seed := range map[string]uint64{
		"the last gateway is alive": 8216, "both gateways are cut off": 14554, "and the next is quick": 22181, "two links meet": 15499, "one of two closes unseen": 6816,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if copies := run(invented(t, seed, invent.Size{})).Links.CopiesInFaults; copies > 0 {
				t.Errorf("seed %d: %d copies", seed, copies)
			}
		})
	}
}

// TestTreesMoveWithNoSecondArrival has seeds in which an old and a new trunk once brought the same packets.
func TestTreesMoveWithNoSecondArrival(t *testing.T) {
	for _, seed := range []uint64{16, 93, 113, 20688} {
		if again := run(invented(t, seed, invent.Size{})).Links.SecondArrivals; again > 0 {
			t.Errorf("seed %d: %d packets reached a relay that had sent them on", seed, again)
		}
	}
}

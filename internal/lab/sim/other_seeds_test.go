package sim_test

import (
	"fmt"
	"path"
	"testing"

	"trunkline/internal/lab/scenario"
)

// A scenario that passes only on its own seed shows no fix. Each of these failed on some of the seeds that it is run with.
func TestRegressionsHoldOnOtherSeeds(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string]uint64{
		"base_last/an-office-relay-dies-as-its-viewers-join":                12,
		"base_last/a-trunk-returns-far-from-its-senders-602341":             40,
		"base_last/jittery-policer":                                         40,
		"base_last/sources-that-have-left-hold-a-trunks-room-2002830":       8,
		"explicit_refusal/join-unanswered-under-a-quota-7102588":            12,
		"one_link/a-gateway-is-cut-from-its-heir-for-a-moment":              12,
		"one_link/a-gateway-is-cut-off-for-a-moment":                        12,
		"one_link/both-of-two-regions-split":                                12,
		"one_link/a-spurned-part-hears-so-only-at-its-next-handshake-19429": 27,
		"one_link/two-links-after-a-short-partition-7501532":                27,
		"resume_3s/a-tree-moves-onto-a-trunk-that-cannot-replay-16595":      14,
		"resume_3s/trees-stay-on-a-lagging-trunk":                           6,
		"resume_3s/a-silent-region-fills-the-next":                          4,
		"resume_3s/download-on-a-trunk":                                     8,
		"resume_3s/two-equal-sides":                                         12,
		"resume_3s/a-hub-and-a-refuge-crash-601374":                         6,
		"resume_3s/a-pause-beside-a-split-602082":                           12,
		"resume_3s/a-region-restarts-602805":                                6,
		"resume_3s/a-part-hopes-for-a-far-side-that-has-given-way":          12,
		"resume_3s/a-part-wins-by-regions-that-it-cannot-reach":             4,
	} {
		if !*wide { // so that the package has room within go test's ten minutes on two cores
			seeds /= 4
		}
		for seed := uint64(1); seed <= seeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s, err := scenario.Load("testdata/regressions/" + name + ".yaml")
				if err != nil {
					t.Fatal(err)
				}
				s.Seed = seed
				result := run(s)
				if checked, violations := tallyOf(result, path.Dir(name)); checked == 0 || violations > 0 {
					t.Errorf("%d in %d checks\n%s", violations, checked, result.Failure())
				}
			})
		}
	}
}

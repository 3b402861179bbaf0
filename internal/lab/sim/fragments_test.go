package sim_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// fragments is a partition of a small cluster that has a sender and an attendee for each relay.
type fragments struct {
	regions string // as in a scenario
	trunks  string // a-b:20 joins a and b, with 20 ms each way
	sides   string // parted by |, or by > for one way
}

func (f fragments) scenario(t *testing.T, seed int, length string) *scenario.Scenario {
	t.Helper()
	var trunks []string
	for trunk := range strings.FieldsSeq(f.trunks) {
		trunks = append(trunks, "{between: ["+strings.NewReplacer("-", ", ", ":", "], delay: ").Replace(trunk)+"ms}")
	}
	sides := strings.NewReplacer(" | ", "], [", " > ", "], [", " ", ", ").Replace(f.sides)
	s, err := scenario.Parse("fragments", fmt.Appendf(nil, `
seed: %d
duration: 5s
regions: {%[2]s}
trunks: [%s]
meetings:
  - {name: main, senders: {%[2]s}, attendees: {%[2]s}, join_over: 500ms, media: {layers: [150kbps], fps: [15]},
     views: [{share: 100%%, stage: none, tiles: 4}]}
events:
  - {at: 1300ms, within: 100ms, partition: [[%[4]s]], one_way: %t, for: %s}
`, seed, f.regions, strings.Join(trunks, ", "), sides, strings.Contains(f.sides, ">"), length))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// fragmentSeeds is how many seeds each partition is run with.
const fragmentSeeds = 3

func TestPartitionsThroughSeveralRegions(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]fragments{
		"the far part has given way, and its old advert stands": {"a: 3, b: 2, c: 2", "a-b:75 b-c:75", "b-2 c-2 > a-2 b-1 c-1"},
		"no far side has links with both parts":                 {"a: 3, b: 1, c: 2, d: 2", "a-b:10 b-c:40 c-d:40 a-d:10", "a-3 b-1 c-2 d-1 | a-1 c-1 d-2"},
		"a part is about to get a trunk":                        {"a: 2, b: 4, c: 2", "a-b:75 b-c:40", "a-1 b-3 b-4 c-2 | a-2 b-1 b-2 c-1"},
		"a part's only far side has given way":                  {"a: 2, b: 1, c: 1, d: 4, e: 2, f: 5", "a-b:66 b-c:22 c-d:62 d-e:32 e-f:17 a-f:32", "a-1 a-2 c-1 f-1 | b-1 d-1 d-2 d-4 f-2 f-3 f-4 f-5"},
		"equal sides both span regions":                         {"a: 4, b: 2", "a-b:75", "a-2 a-3 b-2 > a-1 a-4 b-1"},
		"a pair starts while the other two parts carry on":      {"a: 3, b: 3, c: 1", "a-b:10 b-c:40", "a-2 a-3 b-2 | a-1 b-1 b-3"},
		"only a distant relay joins two pairs on one trunk":     {"a: 1, b: 3, c: 3, d: 1, e: 1", "a-b:40 b-c:20 c-d:40 d-e:40 a-e:40", "a-1 b-2 c-2 c-3 | b-1 b-3 c-1 d-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= fragmentSeeds; seed++ {
				if failure := run(f.scenario(t, seed, "4s")).Failure(); failure != "" {
					t.Errorf("seed %d: %s", seed, failure)
				}
			}
		})
	}
}

// afterHealing returns, for each seed, what the relays log from the partition's end on.
func (f fragments) afterHealing(t *testing.T) (logs []string) {
	for seed := 1; seed <= fragmentSeeds; seed++ {
		var log strings.Builder
		sim.Run(f.scenario(t, seed, "2s"), sim.Options{Log: &log})
		_, after, healed := strings.Cut(log.String(), " end of ")
		if !healed {
			t.Fatal("the partition did not end")
		}
		logs = append(logs, after)
	}
	return logs
}

func TestHealingMakesNoNewLinkWhereOneCarries(t *testing.T) {
	t.Parallel()
	for _, log := range (fragments{"a: 1, b: 3, c: 2", "a-b:75 b-c:75", "a-1 b-1 c-1 | b-2 b-3 c-2"}).afterHealing(t) {
		if taken := strings.Count(log, "trunk taken"); taken > 0 {
			t.Errorf("%d ends of trunks were taken", taken)
		}
	}
}

func TestHealingKeepsTheLinkOfTheGreaterSide(t *testing.T) {
	t.Parallel()
	for lesser, greater := range map[string]string{"a-1 b-1": "a-2 a-3 b-2 b-3", "a-2 b-2": "a-1 a-3 b-1 b-3", "a-3 b-3": "a-1 a-2 b-1 b-2"} {
		for _, log := range (fragments{"a: 3, b: 3", "a-b:40", lesser + " | " + greater}).afterHealing(t) {
			losers := regexp.MustCompile(`(\S+) msg="link lost"`).FindAllStringSubmatch(log, -1)
			if len(losers) != 2 || !strings.Contains(lesser, losers[0][1]) || !strings.Contains(lesser, losers[1][1]) {
				t.Errorf("only %s should lose a link: %q", lesser, losers)
			}
		}
	}
}

func TestATrunkThatComesBackIsTakenOnce(t *testing.T) {
	t.Parallel()
	for _, trunk := range []string{"a-b:25", "a-b:60", "a-b:75"} {
		for _, log := range (fragments{"a: 5, b: 2", trunk, "a | b"}).afterHealing(t) {
			if taken := strings.Count(log, "trunk taken"); taken != 2 {
				t.Errorf("%s: %d ends of it were taken", trunk, taken)
			}
		}
	}
}

// The far gateway dies or falls silent, and the near one before it has told its region so. That is no partition to wait out.
func TestFaultsAtBothEndsInTurnHoldNoLinkBack(t *testing.T) {
	t.Parallel()
	for events, when := range map[string]string{
		"{at: 1s, crash: b-1}, {at: 1400ms, crash: a-1}":                           `1\.[4-9]|2\.[012]`,
		"{at: 1s, pause: b-1, for: 2500ms}, {at: 1400ms, pause: a-1, for: 2500ms}": `1\.9|2\.[012]`,
	} {
		s, err := scenario.Parse("faults", []byte(`
duration: 4s
regions: {a: 3, b: 3, c: 1}
trunks: [{between: [a, b], delay: 75ms}, {between: [a, c], delay: 75ms}, {between: [b, c], delay: 75ms}]
meetings: [{name: main, senders: {a: 3}, attendees: {b: 3}, join_over: 500ms, media: {layers: [150kbps], fps: [15]}}]
events: [`+events+`]`))
		if err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		sim.Run(s, sim.Options{Log: &log})
		if !regexp.MustCompile(`(?m)^(` + when + `)\d*s b-\d msg="trunk taken" peer=a-[23]`).MatchString(log.String()) {
			t.Errorf("%s: no link by 2.3 s: %q", events, regexp.MustCompile(`.*trunk taken.*`).FindAllString(log.String(), -1))
		}
	}
}

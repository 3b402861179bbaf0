package relay_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// The file is cut short, as by a copy that has not finished.
func TestAReloadRefusesAFileThatLacksItsTrunks(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{},
			relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1}, relaytest.Region{Name: "south", Relays: 1})
		refuses := func(cutAt func(string) int, cause string) {
			t.Helper()
			whole, err := os.ReadFile(c.File())
			if err != nil {
				t.Fatal(err)
			}
			cut := c.File() + ".cut"
			if err := os.WriteFile(cut, whole[:cutAt(string(whole))], 0o600); err != nil {
				t.Fatal(err)
			}
			stated, err := config.Load(cut)
			if err == nil {
				err = c.Relays["west-1"].Reload(stated)
			}
			if err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("the reload gives %v, want %q", err, cause)
			}
		}
		everyTrunk := func(text string) int { return strings.Index(text, "trunks:") }
		refuses(everyTrunk, "lacks a relay or a trunk")
		refuses(func(text string) int { return strings.LastIndex(text, "- between") }, "lacks a relay or a trunk")
		c.Amend(func(f *config.File) { f.Epoch = 9 })
		refuses(everyTrunk, "no trunk leads to the region east")
	})
}

func TestAReloadRefusesAFileThatIsCutWithinKeepDays(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		start, err := os.ReadFile(c.File())
		ok(t, err)
		for _, step := range []struct {
			days  string
			taken bool
		}{{"36", false}, {"365\n", true}, {"3", false}, {"&k 3", false}, {"# a year\n    3", false}, {"365", true}, {"400", true}, {"30 # a month", true}, {"3\r\n", true}} {
			ok(t, os.WriteFile(c.File(), []byte(string(start)+"recordings:\n  keep_days: "+step.days), 0o600))
			stated, err := config.Load(c.File())
			ok(t, err)
			if err := c.Relays["east-1"].Reload(stated); (err == nil) != step.taken {
				t.Errorf("a file that ends with %q gives %v", step.days, err)
			}
		}
	})
}

func TestAStartTakesNoKeepDaysThatMayBeCut(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		start, err := os.ReadFile(c.File())
		ok(t, err)
		for _, step := range []struct {
			days string
			want time.Duration
		}{{"365", 365}, {"3", 365}, {"36", 365}, {"30\n", 30}, {"30", 30}} {
			ok(t, os.WriteFile(c.File(), []byte(string(start)+"recordings:\n  keep_days: "+step.days), 0o600))
			c.Config, err = config.Load(c.File())
			ok(t, err)
			c.Restart("east-1")
			if got := c.Relays["east-1"].KeepsRecordings() / (24 * time.Hour); got != step.want {
				t.Errorf("a file that ends with %q keeps recordings for %d days", step.days, got)
			}
		}
	})
}

func TestAStartTakesNoLowerKeepDaysFromAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		for _, step := range []struct {
			epoch      uint32
			days, want int
		}{{1, 1, 1}, {3, 365, 365}, {1, 1, 365}, {2, 1, 365}, {1, 400, 400}, {3, 30, 30}} {
			c.Amend(func(f *config.File) { f.Epoch, f.Recordings.KeepDays = step.epoch, &step.days })
			c.Restart("east-1")
			if refusal := c.Relays["east-1"].Reload(c.Config); (refusal == nil) != (step.days == step.want) {
				t.Errorf("a reload of %+v gives %v", step, refusal)
			}
			if got := c.Relays["east-1"].KeepsRecordings() / (24 * time.Hour); int(got) != step.want {
				t.Errorf("after %+v it keeps recordings for %d days", step, got)
			}
		}
	})
}

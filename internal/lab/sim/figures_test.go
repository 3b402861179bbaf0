package sim_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"trunkline/internal/lab/scenario"
)

var (
	audience = flag.Float64("audience", 1, "the share of the attendees that TestFigures runs")
	reports  = flag.String("reports", "", "a directory for the figures of TestFigures, as SEED.json")
)

// TestFigures runs a scenario file once for each seed, and writes the fields of a lab report that
// come from clients and links.
func TestFigures(t *testing.T) {
	t.Parallel()
	if *file == "" || *seeds == "" || *reports == "" {
		t.Skip("it needs -scenario, -seeds and -reports")
	}
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(*file)
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			s.ScaleAudience(*audience)
			result := run(s)
			if failure := result.Failure(); failure != "" {
				t.Error(failure)
			}
			text, err := json.Marshal(map[string]any{"clients": result.Clients, "links": result.Links})
			if err == nil {
				err = os.WriteFile(filepath.Join(*reports, fmt.Sprintf("%d.json", seed)), text, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

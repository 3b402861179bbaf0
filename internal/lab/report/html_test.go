package report

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/witness"
)

func pageOf(t *testing.T, r *Report) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.html")
	if err := r.WriteHTML(path); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(path)
	if outside := regexp.MustCompile(`<script|<link|src=|href=|url\(|NaN|Inf\b|ZgotmplZ`).Find(page); outside != nil {
		t.Errorf("the page has %s", outside)
	}
	return string(page)
}

func TestThePagePlotsTheRunAndKeepsTextAsText(t *testing.T) {
	r := &Report{
		Scenario: "<script>", Seconds: 10, Valid: true, Promises: audit.NewPromises(), Timeline: []Event{{5, "crash <script>"}},
		TrunkLoad: []Load{{0, []float64{0}}, {10, []float64{40}}},
	}
	r.Ways, r.FrozenStreams = []linkaudit.WayFigures{{From: "east", To: "west"}}, witness.BySecond{0, 2}
	r.Clients.Switches = []witness.SwitchDetail{{At: 2, Regions: []witness.RegionDetail{
		{Region: "west", Misses: 3, Excess: witness.Spread{P50: new(100.0), Max: new(400.0)}},
	}}}
	r.Promises[audit.PromiseNames[0]].Violations = 1
	page := pageOf(t, r)
	for what, want := range map[string]string{
		"the verdict": "BROKEN: not every", "the fault's mark": `x1="450"`, "the trunk": `d="M0 180L900 0"`, "the median": `d="M180 135h0"`,
		"the slowest": `d="M180 0h0"`, "the misses": "3 samples never", "the freeze": "L90 180L90 0L180 0L180 180",
	} {
		if !strings.Contains(page, want) {
			t.Errorf("%s is missing: %s", what, want)
		}
	}
}

func TestARunThatNeverStartedHasAPage(t *testing.T) {
	r := &Report{Promises: audit.NewPromises()}
	if r.Void("no relay came up"); !strings.Contains(pageOf(t, r), "VOID: no relay came up") {
		t.Error("it does not say why")
	}
}

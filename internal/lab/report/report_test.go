package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
)

// fixedNames are the fields that other tools may rely on.
const fixedNames = `valid invalid_reason relays attendees senders promises
	switch_excess_ms switch_wait_ms switch_floor_ms switch_other_wait_ms switch_misses frozen_share frozen_other_share
	stage_delay_excess_ms tile_delay_excess_ms squeeze_recover_ms join_ms join_excess_ms ack_ms ack_excess_ms
	resume_surviving_ms resume_displaced_ms resume_stage_ms asked_layer_share delivered_packets delivered_gbps refused client_overhead
	keyframe_min_gap_ms keyframes_per_s_max sender_nacks_per_s_max
	trunk_overhead trunk_unneeded_share trunk_peak_mbps trunk_copies_in_faults trunk_control_kbps_max
	relay_cpu_cores relay_rss_mb_max attendees_per_core lab_cpu_cores`

func TestJSONHasEveryFixedName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := (&Report{Promises: audit.NewPromises()}).WriteJSON(path); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(fixedNames) {
		if fields[name] == nil {
			t.Errorf("there is no %s", name)
		}
	}
}

func TestVerdicts(t *testing.T) {
	r := &Report{Valid: true, Promises: audit.NewPromises()}
	expect := func(code int, pattern string) {
		t.Helper()
		if table := r.Table(); r.ExitCode() != code || !regexp.MustCompile(pattern).MatchString(table) {
			t.Errorf("exit code %d, want %d and %q in\n%s", r.ExitCode(), code, pattern, table)
		}
	}
	r.Void("")
	expect(0, `(?s)no_loops +0 +0 +not exercised.*PASSED`)
	r.Overhead, r.SwitchExcess = new(1.3), audit.Summary{P50: new(12.0), Count: 2}
	expect(0, `(?s)excess, ms +12.0 +miss.*do not count: trunk overhead`)
	r.Promises[audit.NoLoops].Violate("it came back")
	expect(ExitBroken, `(?s)no_loops +0 +1 +BROKEN.*it came back`)
	r.Void("it lagged")
	expect(ExitVoid, `VOID: it lagged`)
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/hosts/hoststest"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

// On four hosts, the first audits, the next two have two relays of east each, and the last has west.
const sharedScenario = `
duration: 6s
regions: {east: 4, west: 1}
trunks: [{between: [east, west], delay: 20ms}]
meetings:
  - {name: m, attendees: {east: 24, west: 2}, join_over: 300ms, senders: {east: 1}, media: {layers: [100kbps], fps: [15]}, views: [{share: 100%, mode: follow}]}
events: [{at: 2s, crash: speaker-home}]
`

// runHosts runs a scenario on four hosts, whose clocks are hours apart where the system can do that.
func runHosts(t *testing.T, text string) (records []string) {
	t.Helper()
	dir := t.TempDir()
	file := filepath.Join(dir, "shared.yaml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var names []string
	for host, address := range hoststest.Addresses(t, 4) {
		names, records = append(names, address.String()), append(records, filepath.Join(dir, strconv.Itoa(host)))
	}
	hoststest.Each(t, len(names), func(host int) error {
		line := []string{os.Args[0], "lab", "run", file, "--hosts", strings.Join(names, ","), "--index", strconv.Itoa(host), "--record", records[host]}
		if skew := []string{"--map-root-user", "--time", "--monotonic", strconv.Itoa(host * 7200), "--fork", "--kill-child"}; exec.Command("unshare", append(skew, "true")...).Run() == nil {
			line = slices.Concat([]string{"unshare"}, skew, line)
		}
		lab := exec.CommandContext(t.Context(), line[0], line[1:]...)
		lab.Env = append(os.Environ(), mainVariable+"=1")
		if output, err := lab.CombinedOutput(); err != nil {
			return fmt.Errorf("host %d: %w\n%s", host, err, output)
		}
		return nil
	})
	return records
}

func mergeFiles(t *testing.T, records []string) (result report.Report) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "report.json")
	_, out, errs := runLine(t, "lab merge --report "+file+" "+strings.Join(records, " "))
	text, err := os.ReadFile(file)
	if err != nil || json.Unmarshal(text, &result) != nil || !strings.Contains(out, "with clocks within") {
		t.Fatalf("%v\n%s%s", err, out, errs)
	}
	return result
}

func editRecord(t *testing.T, path string, edit func(*runner.Record)) {
	t.Helper()
	record, err := runner.ReadRecord(path)
	if err == nil {
		edit(record)
		err = record.Write(path)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// hasEverybody counts those whom a relay refused for want of CPU, if the machine was so busy that the run is void.
func hasEverybody(result *report.Report, attendees int64) bool {
	return result.Attendees == attendees || !result.Valid && result.Attendees+result.Refused == attendees
}

func TestLabAcrossHosts(t *testing.T) {
	records := runHosts(t, sharedScenario)
	result := mergeFiles(t, records)
	if !hasEverybody(&result, 26) || result.Senders != 1 || len(result.Hosts) != 4 || result.ClockError <= 0 || result.UnmatchedPackets > 0 {
		t.Fatalf("%d packets matched no frame:\n%s", result.UnmatchedPackets, result.Table())
	}
	for _, name := range []string{audit.OneCopy, audit.NoLoops, audit.OrderedOnce, audit.AcksSurvive, audit.Resume3s} {
		if tally := result.Promises[name]; tally.Checked == 0 || result.Valid && tally.Violations > 0 {
			t.Errorf("%s: %+v", name, tally)
		}
	}
	down := slices.DeleteFunc(slices.Clone(result.RelayDetail), func(r report.Relay) bool { return r.State != "down" })
	if len(down) != 1 || down[0].Region != "east" || result.Events[0].What != "crash "+down[0].Name+" (speaker-home)" {
		t.Errorf("after %v, these are down: %v", result.Events, down)
	}

	if east := result.RelayDetail; result.Valid && (east[0].Attendees+east[1].Attendees != 12 || east[2].Attendees+east[3].Attendees != 12) {
		t.Errorf("displaced clients left their host: %v", east)
	}

	// The crash left one of east's three other relays with twelve of its attendees.
	if result.Valid && (*result.LoadSpreadEnd != 1.5 || *result.Events[0].StageAllShare == 0 || *result.StageAllShare == 0) {
		t.Errorf("the figures of the whole run are wrong:\n%s", result.Table())
	}

	t.Run("a fault that no record shows alone", func(t *testing.T) {
		// One host saw an attendee starve on west-1. Only another knows that west-1 had the source.
		starved := witness.Starved{Relay: 4, Asked: protocol.Low}
		editRecord(t, records[3], func(r *runner.Record) {
			starved.From = r.Timeline.Start
			r.Clients.Records.Track(4, 0).Played[protocol.Low] = audit.Spans{{From: starved.From, To: r.Clients.End}}
		})
		editRecord(t, records[0], func(r *runner.Record) { r.Clients.Records.Starved = []witness.Starved{starved} })
		before := result.Promises[audit.BaseLast].Violations
		if got := mergeFiles(t, records).Promises[audit.BaseLast]; got.Violations <= before {
			t.Errorf("with both: %+v", got)
		}
		editRecord(t, records[3], func(r *runner.Record) { r.Clients.Records.Tracks = nil })
		if got := mergeFiles(t, records).Promises[audit.BaseLast]; got.Violations > before {
			t.Errorf("with the suspicion alone: %+v", got)
		}
	})
	t.Run("any host can void the run", func(t *testing.T) {
		editRecord(t, records[2], func(r *runner.Record) {
			r.ClockError, r.Shaper.Dropped, r.Clients.Strain.Drops, r.Void = 6, 7, 8, "no power"
		})
		reason := mergeFiles(t, records).InvalidReason
		for _, want := range []string{"clocks were known only to", "dropped 7 packets", "dropped 8 packets", "on host 2: no power"} {
			if !strings.Contains(reason, want) {
				t.Errorf("%q lacks %q", reason, want)
			}
		}
	})
	t.Run("records that are no run", func(t *testing.T) {
		command(t, append([]string{"lab", "merge"}, records[:3]...), report.ExitVoid, "host 3", "is missing")
		command(t, append([]string{"lab", "merge", records[1]}, records...), report.ExitVoid, "twice")
		editRecord(t, records[1], func(r *runner.Record) { r.Timeline.Launch++ })
		command(t, append([]string{"lab", "merge"}, records...), report.ExitVoid, "different runs")
		if err := os.Truncate(records[1], 100); err != nil {
			t.Fatal(err)
		}
		command(t, append([]string{"lab", "merge"}, records...), report.ExitVoid, "no whole record")
	})
}

// The shops run on the hosts of east-1 to east-3, and the last one's is not the first to have a relay.
func TestOfficeRelaysRunOnTheirOfficesHosts(t *testing.T) {
	result := mergeFiles(t, runHosts(t, `
duration: 3s
regions: {east: 4, west: 1}
trunks: [{between: [east, west], delay: 20ms}]
offices: [{name: shop, copies: 3, region: east, relays: 1}]
meetings:
  - {name: m, attendees: {shop: 1}, join_over: 300ms, senders: {west: 1}, media: {layers: [100kbps], fps: [15]}, views: [{share: 100%, mode: follow}]}
events: [{at: 0s, crash: shop-3-box-1, restart_after: 100ms}]
`))
	if len(result.Offices) != 3 || result.Promises[audit.KeepsRunning].Violations > 0 || result.Valid && len(result.Timeline) != 2 {
		t.Errorf("after %v:\n%s", result.Timeline, result.Table())
	}
}

func TestARelayThatEndsUnaskedBreaksAPromise(t *testing.T) {
	dir := t.TempDir()
	file, binary := filepath.Join(dir, "short.yaml"), filepath.Join(dir, "relay")
	// The second life of a relay fails at once.
	script := fmt.Sprintf("#!/bin/sh\nmkdir \"$0.$5\" 2>/dev/null || { echo 'panic: planted'; exit 2; }\nexec %q \"$@\"\n", os.Args[0])
	const short = `{duration: 2s, regions: {east: 3}, events: [{at: 100ms, crash: east-1, restart_after: 100ms}],
  meetings: [{name: m, attendees: {east: 2}, senders: {east: 1}, join_over: 100ms, media: {layers: [100kbps], fps: [15]}}]}`
	if err := errors.Join(os.WriteFile(file, []byte(short), 0o600), os.WriteFile(binary, []byte(script), 0o700)); err != nil {
		t.Fatal(err)
	}
	lab := exec.CommandContext(t.Context(), os.Args[0], "lab", "run", file, "--relay-binary", binary)
	lab.Env = append(os.Environ(), mainVariable+"=1")
	output, _ := lab.CombinedOutput() // the exit code tells
	if lab.ProcessState.ExitCode() != report.ExitBroken || !strings.Contains(string(output), "keeps_running:\n  relay east-1 failed (exit status 2): panic: planted") {
		t.Errorf("%v:\n%s", lab.ProcessState, output)
	}
}

package runner

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/lab/witness"
)

// recordFormat rises when a record's meaning changes.
const recordFormat = 2

// Record is what one host saw of a run. Nothing in it is a verdict on the whole: see Merge.
type Record struct {
	Format   int
	Scenario *scenario.Scenario
	Hosts    hosts.Members
	Timeline audit.Timeline
	Events   []report.Event
	Seconds  float64
	Void     string       // why this host's part was cut short
	Failures []string     // of its relays that ended unasked
	Stops    []audit.Stop // of its relays

	Cores                       int
	ClockError                  float64 // in ms
	LabCPUCores, ShaperCPUCores float64
	Relays                      []report.Relay // its own; their attendees are in AttendeesAt
	AttendeesAt                 []int64        // its own, by relay
	Withheld                    report.Withheld
	Shaper                      *shaper.Health
	Clients                     *crowd.Outcome

	// The first host has audited the links of all.
	Links        *linkaudit.Figures
	LinkPromises audit.Promises
	TrunkLoad    []report.Load
	Browsers     *browser.Figures
	Tapes        []*witness.Tape
}

// record gathers what this host saw between two samples.
func (r *run) record(ctx context.Context, first, last *sample, health *shaper.Health, clients *crowd.Outcome, void string) (_ *Record, err error) {
	record := &Record{
		Format: recordFormat, Scenario: r.scenario, Hosts: r.Hosts, Timeline: r.currentTimeline(), Events: r.events,
		Seconds: secondsBetween(first.at, last.at), Void: void, Clients: clients, Tapes: r.tapes,
		Cores: runtime.NumCPU(), ClockError: audit.Millis(r.group.ClockError()), AttendeesAt: r.latestCrowd().AttendeesAt, Shaper: health,
		ShaperCPUCores: last.cores(first, last.ownCPU-first.ownCPU),
		LabCPUCores:    last.cores(first, last.ownCPU+last.crowdCPU-first.ownCPU-first.crowdCPU),
	}
	record.Failures = r.fleet.Failures()
	for number, relay := range r.fleet.Relays {
		for _, stop := range relay.Stops() {
			record.Stops = append(record.Stops, audit.Stop{Relay: number, Span: stop})
		}
	}
	record.Relays, _ = r.describeRelays(first, last, crowd.Status{})
	r.explain(record)
	record.Links, err = r.links.finish(last.at)
	if err != nil {
		return nil, err
	}
	if record.Links != nil {
		record.LinkPromises, record.TrunkLoad = r.links.auditor.Promises(), r.trunkSeries(record.Timeline.Start)
		clients.Records.Learn(r.links.auditor.Evidence())
	}
	if r.browsers != nil && record.Timeline.Start != 0 {
		record.Browsers = r.browsers.Finish(record.Timeline, last.at)
	}
	// No host may take its relays away while another's clients still play.
	if err := r.group.Leave(ctx); err != nil && void == "" {
		record.Void = err.Error()
	}
	return record, nil
}

// Write saves a record, as compressed JSON.
func (r *Record) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packer := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packer).Encode(r), packer.Close(), file.Close())
}

// ReadRecord loads what Write saved.
func ReadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var record Record
	unpacker, err := gzip.NewReader(bufio.NewReader(file))
	if err == nil {
		var text []byte
		text, err = io.ReadAll(unpacker)
		if err == nil { // to its end, where the checksum is
			err = json.Unmarshal(text, &record)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no whole record of a run: %w", path, err)
	}
	if record.Format != recordFormat || record.Scenario == nil || record.Clients == nil || record.Shaper == nil {
		return nil, fmt.Errorf("%s is no record that this build can read", path)
	}
	return &record, nil
}

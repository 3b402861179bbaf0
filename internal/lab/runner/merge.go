package runner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/lab/witness"
)

// maxClockError is what the shaper may be late by, since each blurs the same delays.
const maxClockError = 5 * time.Millisecond

// Merge judges a run by the records of all its hosts, given in any order.
func Merge(records []*Record) (*report.Report, error) {
	records, err := inOrder(records)
	if err != nil {
		return nil, err
	}
	first := records[hosts.First]
	result := &report.Report{
		Scenario: first.Scenario.Name, Seed: first.Scenario.Seed, Seconds: first.Seconds, Valid: true, Relays: len(first.Scenario.Relays()),
		Promises: audit.NewPromises(), Timeline: first.Events, Links: *first.Links, TrunkLoad: first.TrunkLoad, Browsers: first.Browsers,
	}
	var outcomes []*crowd.Outcome
	var seen []*witness.Records
	var health shaper.Health
	timeline := first.Timeline
	for _, record := range records {
		timeline.Stops = append(timeline.Stops, record.Stops...)
		addFailures(result.Promises, len(record.Relays), record.Failures)
		outcomes, seen = append(outcomes, record.Clients), append(seen, record.Clients.Records)
		health.Merge(record.Shaper)
		addHost(result, record)
	}
	addRelays(result, records)
	people := cast.New(first.Scenario)
	result.Recording = witness.JudgeTapes(people, timeline, first.Tapes, result.Promises[audit.RecordingWhole], seen...)
	result.Clients = *crowd.Judge(people, timeline, outcomes...)
	result.Promises.Merge(first.LinkPromises)
	result.Promises.Merge(result.Clients.Promises)
	result.ShaperLag, result.NoTrunkPackets = health.Lag.Summary(), health.NoTrunk
	result.LANDelay = health.LANDelay.Summary()
	if result.RelayCPUCores > 0 {
		result.AttendeesPerCore = float64(result.Attendees) / result.RelayCPUCores
	}
	result.Void(health.Void())
	result.Void(result.Lab.Void)
	if result.ClockError > audit.Millis(maxClockError) {
		result.Void(fmt.Sprintf("the hosts' clocks were known only to %.1f ms, and the limit is %v", result.ClockError, maxClockError))
	}
	voidIfCutShort(result, records)
	return result, nil
}

// inOrder sorts records by host, if they are those of one run and none is missing.
func inOrder(records []*Record) ([]*Record, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record")
	}
	members := records[0].Hosts
	sorted := make([]*Record, members.Count())
	for _, record := range records {
		switch self := record.Hosts.Self; {
		case record.Timeline.Launch != records[0].Timeline.Launch || !slices.Equal(record.Hosts.Addresses, members.Addresses):
			return nil, errors.New("the records are of different runs")
		case self < 0 || self >= len(sorted) || self == hosts.First && record.Links == nil:
			return nil, fmt.Errorf("the record of host %d is damaged", self)
		case sorted[self] != nil:
			return nil, fmt.Errorf("the record of %s is there twice", members.Name(self))
		}
		sorted[record.Hosts.Self] = record
	}
	if missing := slices.Index(sorted, nil); missing >= 0 {
		return nil, fmt.Errorf("the record of %s is missing", members.Name(missing))
	}
	return sorted, nil
}

// addFailures judges whether some relays kept running.
func addFailures(promises audit.Promises, relays int, failures []string) {
	tally := promises[audit.KeepsRunning]
	tally.Checked += int64(relays)
	for _, failure := range failures {
		tally.Violate("%s", failure)
	}
}

func addHost(result *report.Report, record *Record) {
	host := report.Host{
		Name: record.Hosts.Name(record.Hosts.Self), Cores: record.Cores, Relays: len(record.Relays), Attendees: record.Clients.Records.Counts.Attendees,
		LabCPUCores: record.LabCPUCores, ClockError: record.ClockError, ShaperLag: record.Shaper.Lag.Summary(), Crowd: record.Clients.Strain.Health(),
		Withheld: record.Withheld,
	}
	if record.Shaper.WorstAt != 0 {
		host.ShaperWorstAt = record.Timeline.Stamp(record.Shaper.WorstAt)
	}
	for _, relay := range record.Relays {
		host.RelayCPUCores += relay.CPUCores
	}
	for _, other := range result.Hosts { // two hosts may err in opposite ways
		result.ClockError = max(result.ClockError, host.ClockError+other.ClockError)
	}
	result.Hosts = append(result.Hosts, host)
	result.RelayCPUCores += host.RelayCPUCores
	result.LabCPUCores += record.LabCPUCores
	result.ShaperCPUCores += record.ShaperCPUCores
}

// addRelays lists them in the scenario's order, each with the attendees that it has from any host.
func addRelays(result *report.Report, records []*Record) {
	for index, named := range records[hosts.First].Scenario.Relays() {
		var relay report.Relay
		var attendees int64
		for _, record := range records {
			if own := slices.IndexFunc(record.Relays, func(r report.Relay) bool { return r.Name == named.Name }); own >= 0 {
				relay = record.Relays[own]
			}
			if index < len(record.AttendeesAt) {
				attendees += record.AttendeesAt[index]
			}
		}
		relay.Attendees = attendees
		result.RelayDetail, result.RelayRSSMBMax = append(result.RelayDetail, relay), max(result.RelayRSSMBMax, relay.RSSMBMax)
	}
}

// voidIfCutShort gives each reason once, the earliest first: one host's end ends the others.
func voidIfCutShort(result *report.Report, records []*Record) {
	var given []string
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.Clients.End, b.Clients.End) }) {
		if record.Void == "" || slices.Contains(given, record.Void) {
			continue
		}
		given = append(given, record.Void)
		if len(records) == 1 {
			result.Void(record.Void)
		} else {
			result.Void(fmt.Sprintf("on host %d: %s", record.Hosts.Self, record.Void))
		}
	}
}

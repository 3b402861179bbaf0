package report

import (
	"encoding/json"
	"fmt"
	"os"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/witness"
)

// The figures of both halves of the audit, named so that a Report can embed them.
type (
	// Clients are the figures seen by attendees and senders.
	Clients = crowd.Result
	// Links are the figures seen between relays.
	Links = linkaudit.Figures
)

// Report is the outcome of a run. Times are in milliseconds, and shares from 0 to 1.
type Report struct {
	Scenario      string  `json:"scenario"`
	Seed          uint64  `json:"seed"`
	Seconds       float64 `json:"duration_s"`
	Valid         bool    `json:"valid"`
	InvalidReason string  `json:"invalid_reason"`
	Relays        int     `json:"relays"`

	Promises audit.Promises `json:"promises"`
	Timeline []Event        `json:"timeline"`

	RelayCPUCores    float64       `json:"relay_cpu_cores"`
	RelayRSSMBMax    float64       `json:"relay_rss_mb_max"`
	AttendeesPerCore float64       `json:"attendees_per_core"`
	LabCPUCores      float64       `json:"lab_cpu_cores"`
	ShaperCPUCores   float64       `json:"shaper_cpu_cores"` // with the audit of links; part of the lab's
	ShaperLag        audit.Summary `json:"shaper_lag_ms"`
	LANDelay         audit.Summary `json:"lan_delay_ms"`     // what a real LAN added between hosts
	NoTrunkPackets   int64         `json:"no_trunk_packets"` // sent between regions that no trunk joins
	RelayDetail      []Relay       `json:"relay_detail"`
	Hosts            []Host        `json:"hosts,omitempty"`
	// ClockError bounds how far apart the clocks of any two hosts were.
	ClockError float64 `json:"clock_error_ms"`
	// TrunkLoad is for plots, and lists the ways in the order of Ways.
	TrunkLoad []Load `json:"-"`
	// ClientsOnly says that the cluster was not the lab's own, so its links and processes were not watched.
	ClientsOnly bool `json:"clients_only,omitempty"`

	Browsers *browser.Figures `json:"browsers,omitempty"`
	// Recording is nil unless a meeting was recorded.
	Recording *witness.RecordingFigures `json:"recording,omitempty"`

	Clients
	Links
}

// Event is a start or an end of a fault, as it happened.
type Event struct {
	Seconds float64 `json:"at_s"`
	What    string  `json:"what"`
}

// Load is what each way of each trunk was offered in the second up to an instant.
type Load struct {
	Seconds float64
	Mbps    []float64
}

// Relay is one relay over all of its lives.
type Relay struct {
	Name      string  `json:"name"`
	Region    string  `json:"region"`
	State     string  `json:"state"`
	Attendees int64   `json:"attendees"`
	CPUCores  float64 `json:"cpu_cores"`
	RSSMBMax  float64 `json:"rss_mb_max"`
	// Warnings are its first since the first join.
	Warnings []Warning `json:"warnings,omitempty"`
}

// Host is one machine's part in a run.
type Host struct {
	Name          string        `json:"name"`
	Cores         int           `json:"cores"`
	Relays        int           `json:"relays"`
	Attendees     int64         `json:"attendees"`
	RelayCPUCores float64       `json:"relay_cpu_cores"`
	LabCPUCores   float64       `json:"lab_cpu_cores"`
	ClockError    float64       `json:"clock_error_ms"` // against the first host's
	ShaperLag     audit.Summary `json:"shaper_lag_ms"`
	ShaperWorstAt string        `json:"shaper_worst_at,omitempty"` // when its worst lag ended
	Crowd         crowd.Health  `json:"crowd"`
	Withheld      Withheld      `json:"withheld"`
}

// Void marks the run as one that cannot be trusted. An empty reason changes nothing.
func (r *Report) Void(reason string) {
	if reason == "" {
		return
	}
	if r.InvalidReason != "" {
		r.InvalidReason += "; "
	}
	r.Valid, r.InvalidReason = false, r.InvalidReason+reason
}

// The exit codes of a run, besides zero.
const (
	ExitBroken = 1 // a promise broke
	ExitVoid   = 2 // the scenario is bad, or the run is void
)

// ExitCode is zero when the run is valid and no promise broke. No fault of the lab excuses a relay that ended unasked.
func (r *Report) ExitCode() int {
	switch {
	case !r.Valid && r.Promises[audit.KeepsRunning].Violations == 0:
		return ExitVoid
	case r.Promises.Violations() > 0:
		return ExitBroken
	}
	return 0
}

// The bounds within which a run's speed and cost figures count.
const (
	maxOverhead   = 1.25
	maxUnneeded   = 0.10
	minAskedLayer = 0.99
)

// Objections lists why the run's speed and cost figures do not count, if they do not.
func (r *Report) Objections() []string {
	objections := []string{}
	object := func(when bool, format string, args ...any) {
		if when {
			objections = append(objections, fmt.Sprintf(format, args...))
		}
	}
	object(!r.Valid, "the run is void")
	object(r.Promises.Violations() > 0, "a promise broke")
	object(r.Refused > 0, "joins were refused")
	object(r.Overhead != nil && *r.Overhead > maxOverhead, "trunk overhead is above %v", maxOverhead)
	object(r.UnneededShare != nil && *r.UnneededShare > maxUnneeded, "the unneeded share is above %v", maxUnneeded)
	object(r.AskedLayerShare != nil && *r.AskedLayerShare < minAskedLayer, "the asked-layer share is below %v", minAskedLayer)
	object(r.BaseServedFittingShare != nil && *r.BaseServedFittingShare < minAskedLayer, "thin last miles lacked base layers that fit")
	return objections
}

// WriteJSON saves the report.
func (r *Report) WriteJSON(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", " ")
	encoder.SetEscapeHTML(false)
	err = encoder.Encode(struct {
		*Report
		Objections []string `json:"figures_do_not_count"`
	}{r, r.Objections()})
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	return err
}

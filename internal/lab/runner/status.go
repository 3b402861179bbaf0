package runner

import (
	"fmt"
	"os"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/coreticks"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/report"
	"trunkline/internal/sys/mono"
)

const (
	statusEvery = 500 * time.Millisecond
	// recentSamples span the 2 s over which rates are taken, and busiest-transit is chosen.
	recentSamples = 5
)

// Phase is how far a run has come.
type Phase string

// The phases.
const (
	Starting Phase = "starting"
	Joining  Phase = "joining"
	Running  Phase = "running"
)

// Status is a run at one moment. Rates are of the last few seconds.
type Status struct {
	Phase         Phase                  `json:"phase"`
	Seconds       float64                `json:"seconds"` // into the phase
	Attendees     int                    `json:"attendees"`
	DeliveredMbps float64                `json:"delivered_mbps"`
	RelayCPUCores float64                `json:"relay_cpu_cores"`
	LabCPUCores   float64                `json:"lab_cpu_cores"`
	SpeakerHome   string                 `json:"speaker_home"`
	Relays        []report.Relay         `json:"relays"`
	Trunks        []linkaudit.WayFigures `json:"trunks"`
	Events        []report.Event         `json:"events"`
	// Promises hold what is certain so far. Some suspicions are decided only at the end.
	Promises audit.Promises `json:"promises"`
}

// String is one line of progress.
func (s *Status) String() string {
	var trunkMbps float64
	for _, way := range s.Trunks {
		trunkMbps += way.Mbps
	}
	return fmt.Sprintf("%s %5.1fs  %d attendees, %.0f Mbps delivered, %.1f Mbps on trunks, relays %.1f cores, lab %.1f cores, %d violations",
		s.Phase, s.Seconds, s.Attendees, s.DeliveredMbps, trunkMbps, s.RelayCPUCores, s.LabCPUCores, s.Promises.Violations())
}

// sample holds running totals at one instant.
type sample struct {
	at               mono.Time
	relays           []fleet.Usage
	trunkBytes       []int64
	ownCPU, crowdCPU time.Duration
	stolen           time.Duration
	crowd            crowd.Status // only in those that takeSample makes
}

// cores is the share of the time since an earlier sample that so much CPU time is.
func (s *sample) cores(earlier *sample, cpu time.Duration) float64 {
	return max(0, cpu.Seconds()) / max(s.at.Sub(earlier.at), time.Millisecond).Seconds()
}

func (r *run) measure() *sample {
	_, stolen := coreticks.Read()
	s := &sample{at: audit.Now(), ownCPU: cpuOf(os.Getpid()), stolen: time.Duration(stolen) * coreticks.Tick}
	for i, relay := range r.fleet.Relays {
		s.relays, s.trunkBytes = append(s.relays, relay.Usage()), append(s.trunkBytes, r.shaper.TrunkBytes(i))
	}
	for _, pid := range r.crowd.PIDs() {
		s.crowdCPU += cpuOf(pid)
	}
	return s
}

func cpuOf(pid int) time.Duration {
	usage, _ := fleet.UsageOf(pid) // fails only for a worker that has died, which ends the run
	return usage.CPU
}

// takeSample fails when a worker has died or a host has gone: the run is no longer the scenario's.
func (r *run) takeSample() error {
	if err := r.group.Err(); err != nil {
		return err
	}
	status, err := r.crowd.Status()
	if err != nil {
		return err
	}
	now := r.measure()
	now.crowd = status
	r.mutex.Lock()
	if len(r.samples) > 0 {
		r.withheld.add(r.samples[len(r.samples)-1], now)
	}
	r.samples = append(r.samples[max(0, len(r.samples)+1-recentSamples):], now)
	r.loads = append(r.loads, r.links.load())
	earlier, timeline, events := r.samples[0], r.timeline, slices.Clone(r.events)
	r.mutex.Unlock()
	if r.OnStatus != nil {
		r.OnStatus(r.status(earlier, now, timeline, events))
	}
	return nil
}

func (r *run) status(earlier, now *sample, timeline audit.Timeline, events []report.Event) *Status {
	links := r.links.progress.Load()
	status := &Status{
		Phase: Running, Seconds: secondsBetween(timeline.Start, now.at), Attendees: now.crowd.Attendees,
		DeliveredMbps: float64(now.crowd.Bytes-earlier.crowd.Bytes) * 8 / 1e6 / max(now.at.Sub(earlier.at), statusEvery).Seconds(),
		LabCPUCores:   now.cores(earlier, now.ownCPU+now.crowdCPU-earlier.ownCPU-earlier.crowdCPU),
		Trunks:        links.ways, Events: events, Promises: audit.NewPromises(),
	}
	if timeline.Start == 0 {
		status.Phase, status.Seconds = Joining, secondsBetween(timeline.Launch, now.at)
	}
	status.Relays, status.RelayCPUCores = r.describeRelays(earlier, now, now.crowd)
	if most := slices.Max(now.crowd.Audience); most > 0 {
		status.SpeakerHome = r.fleet.Relays[slices.Index(now.crowd.Audience, most)].Name
	}
	status.Promises.Merge(links.promises)
	addFailures(status.Promises, len(status.Relays), r.fleet.Failures())
	status.Promises.Merge(now.crowd.Promises)
	return status
}

// describeRelays covers this host's. It also returns the cores that they used together between two samples.
func (r *run) describeRelays(first, last *sample, clients crowd.Status) (relays []report.Relay, cores float64) {
	for i, relay := range r.scenario.Relays() {
		if !r.placement.Here(i) {
			continue
		}
		described := report.Relay{
			Name: relay.Name, Region: r.scenario.Regions[relay.Region].Name, State: string(r.fleet.Relays[i].State()),
			CPUCores: last.cores(first, last.relays[i].CPU-first.relays[i].CPU), RSSMBMax: float64(last.relays[i].PeakRSS) / 1e6,
		}
		if i < len(clients.AttendeesAt) {
			described.Attendees = clients.AttendeesAt[i]
		}
		relays, cores = append(relays, described), cores+described.CPUCores
	}
	return relays, cores
}

func (r *run) latestCrowd() crowd.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.samples) == 0 {
		return crowd.Status{}
	}
	return r.samples[len(r.samples)-1].crowd
}

package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"trunkline/internal/lab/audit"
)

// examplesShown is how many examples of a broken promise the table prints. The JSON has more.
const examplesShown = 4

// table collects lines, and aligns the tab-separated cells of neighbouring ones.
type table struct{ *tabwriter.Writer }

func (t table) line(format string, args ...any) { _, _ = fmt.Fprintf(t, format+"\n", args...) }

// Table returns the report for a person to read.
func (r *Report) Table() string { return r.Figures() + r.Verdict() + "\n" }

// Figures is the Table without its verdict.
func (r *Report) Figures() string {
	var text strings.Builder
	t := table{tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)}
	t.line("%s, seed %d: %d relays, %d attendees, %d senders, %.0f s", r.Scenario, r.Seed, r.Relays, r.Attendees, r.Senders, r.Seconds)
	r.writePromises(t)
	r.writeDistributions(t)
	r.writeFigures(t)
	t.line("")
	if objections := r.Objections(); len(objections) > 0 {
		t.line("The speed and cost figures do not count: %s.", strings.Join(objections, "; "))
	}
	_ = t.Flush() // a strings.Builder never fails
	return text.String()
}

// Verdict is the outcome in one line.
func (r *Report) Verdict() string {
	switch r.ExitCode() {
	case ExitVoid:
		return "VOID: " + r.InvalidReason
	case ExitBroken:
		return "BROKEN: not every promise held."
	default:
		return "PASSED: no promise broke."
	}
}

func verdictOn(tally *audit.Tally) string {
	switch {
	case tally.Violations > 0:
		return "BROKEN"
	case tally.Checked == 0:
		return "not exercised"
	default:
		return "held"
	}
}

func (r *Report) writePromises(t table) {
	t.line("\nPromise\tChecked\tViolations\tVerdict")
	for _, name := range audit.PromiseNames {
		tally := r.Promises[name]
		t.line("%s\t%d\t%d\t%s", name, tally.Checked, tally.Violations, verdictOn(tally))
	}
	for _, name := range audit.PromiseNames {
		examples := r.Promises[name].Examples
		for i, example := range examples[:min(len(examples), examplesShown)] {
			if i == 0 {
				t.line("\n%s:", name)
			}
			t.line("  %s", example)
		}
	}
}

// distribution is one row of the table.
type distribution struct {
	name string
	audit.Summary
	digits int
}

func (r *Report) browserRows() []distribution {
	if r.Browsers == nil {
		return nil
	}
	arrived, shown := &r.Browsers.Arrived, &r.Browsers.Shown
	return []distribution{
		{"Browsers: switch excess, ms", arrived.SwitchExcess, 1},
		{"    until shown", shown.SwitchExcess, 1},
		{"  wait", arrived.SwitchWait, 1},
		{"    until shown", shown.SwitchWait, 1},
		{"  frozen share", arrived.FrozenShare, 4},
		{"    as shown", shown.FrozenShare, 4},
		{"  resume on surviving relays, ms", arrived.ResumeSurviving, 1},
		{"    until shown", shown.ResumeSurviving, 1},
		{"  resume when displaced, ms", arrived.ResumeDisplaced, 1},
		{"    until shown", shown.ResumeDisplaced, 1},
		{"  jitter buffer and decoding, ms", r.Browsers.Playout, 1},
	}
}

func (r *Report) writeDistributions(t table) {
	t.line("\nDistribution\tp50\tp99\tp99.9\tMax\tSamples")
	for _, row := range append([]distribution{
		{"Switch excess, ms", r.SwitchExcess, 1},
		{"  wait", r.SwitchWait, 1},
		{"  floor", r.SwitchFloor, 1},
		{"  wait, other samples", r.SwitchOtherWait, 1},
		{"Switch excess in the whole run, ms", r.SwitchAllExcess, 1},
		{"Stage delay excess, ms", r.StageDelay, 1},
		{"Tile delay excess, ms", r.TileDelay, 1},
		{"Frozen share", r.FrozenShare, 4},
		{"  thin last miles", r.FrozenOtherShare, 4},
		{"Join, ms", r.Join, 1},
		{"  excess", r.JoinExcess, 1},
		{"Acknowledgement, ms", r.Ack, 1},
		{"  excess", r.AckExcess, 1},
		{"  of a raised hand", r.HandAck, 1},
		{"  of a post or a vote", r.MessageAck, 1},
		{"Chat and caption excess, ms", r.MessageExcess, 1},
		{"  calm", r.MessageCalmExcess, 1},
		{"Resume on surviving relays, ms", r.ResumeSurviving, 1},
		{"Resume when displaced, ms", r.ResumeDisplaced, 1},
		{"Resume of stages and sound, ms", r.ResumeStage, 1},
		{"Gap at a drain on surviving relays, ms", r.DrainGapSurviving, 1},
		{"Gap at a drain when displaced, ms", r.DrainGapDisplaced, 1},
		{"Squeeze recovery, ms", r.SqueezeRecover, 1},
		{"Delay of the real LAN, ms", r.LANDelay, 2},
		{"The shaper's own lag, ms", r.ShaperLag, 2},
		{"The senders' own lag, ms", r.Lab.SenderLag, 2},
		{"The attendees' own lag, ms", r.Lab.Lag, 2},
		{"  their requests", r.Lab.RequestLag, 2},
		{"  their routine feedback", r.Lab.FeedbackLag, 2},
		{"  their NACKs", r.Lab.NACKLag, 2},
	}, r.browserRows()...) {
		absent := "miss"
		if row.Count == 0 {
			absent = "-"
		}
		cell := func(value *float64) string { return number(value, row.digits, absent) }
		t.line("%s\t%s\t%s\t%s\t%s\t%d", row.name, cell(row.P50), cell(row.P99), cell(row.P999), cell(row.Max), row.Count)
	}
}

func (r *Report) writeFigures(t table) {
	t.line("\nAttendees\t%.2f Gbps delivered, overhead %.3f, asked-layer share %s, %d switches missed, %d joins refused",
		r.DeliveredGbps, r.ClientOverhead, number(r.AskedLayerShare, 4, "-"), r.SwitchMisses, r.Refused)
	t.line("Whole run\t%.2f s frozen, stage share %s, asked-layer share %s, load spread %s and then %s", r.FrozenSeconds,
		number(r.StageAllShare, 4, "-"), number(r.AskedLayerAllShare, 4, "-"), number(r.LoadSpreadStart, 2, "-"), number(r.LoadSpreadEnd, 2, "-"))
	for _, event := range r.Events {
		t.line("  at %.1f s\t%.2f s frozen, stage share %s: %s", event.At, event.FrozenSeconds, number(event.StageAllShare, 4, "-"), event.What)
	}
	t.line("Sessions\t%d ended, %d changes refused, %.1f dials an attendee in 10 s, %.0f Mbps abroad, and a share of %s there at the end",
		r.SessionsEnded, r.ChangesRefused, r.DialsPerAttendee, r.AbroadMbps, number(r.AbroadEndShare, 3, "-"))
	if len(r.Offices) > 0 {
		t.line("Offices\t%d; at worst a stage share of %s, and %s of sound lost", len(r.Offices), number(r.OfficeStageShareMin, 4, "-"), number(r.OfficeSoundLostMax, 4, "-"))
	}
	if r.OfficeOverheadMax != nil {
		t.line("Office relays\tat worst %s times one copy on the line", number(r.OfficeOverheadMax, 3, "-"))
	}
	t.line("Senders\tkeyframe requests at least %s ms apart, at most %d NACKs a second", number(r.KeyframeMinGap, 0, "-"), r.NACKsPerSecond)
	if made := r.Recording; made != nil {
		t.line("Recording\tready in %.0f ms, lacking at most %.0f ms, sound and picture %s ms apart at p99", made.Ready, made.Lacking, number(made.Skew.P99, 0, "-"))
		if panels := made.Panels; panels.Count > 0 {
			t.line("Panels\ton an attendee's screen in p50 %s, p99 %s and at most %s ms", number(panels.P50, 0, "-"), number(panels.P99, 0, "-"), number(panels.Max, 0, "-"))
			for _, change := range made.Changes {
				t.line("  at %v s\tp50 %s, p99 %s and at most %s ms; %d of %d missed it", change.At,
					number(change.Reach.P50, 0, "-"), number(change.Reach.P99, 0, "-"), number(change.Reach.Max, 0, "-"), change.Misses, change.Reach.Count)
			}
		}
	}
	if sound := r.Sound; sound != nil {
		t.line("Sound\tdelay excess p50 %s and p99 %s ms, lost share %s, %d of %d turns clipped, back in at most %s ms, %d silent packets on trunks",
			number(sound.DelayExcess.P50, 1, "-"), number(sound.DelayExcess.P99, 1, "-"), number(sound.LostShare, 4, "-"),
			sound.TurnsClipped, sound.Turns, number(sound.Resume.Max, 0, "-"), r.SilentPackets)
	}
	if len(r.Ways) > 0 {
		t.line("Trunks\toverhead %s, unneeded share %s, peak %.1f Mbps, control up to %.0f kbps, %d copies in faults",
			number(r.Overhead, 3, "-"), number(r.UnneededShare, 3, "-"), r.PeakMbps, r.ControlKbpsMax, r.CopiesInFaults)
	}
	if r.ClientsOnly {
		return
	}
	t.line("Relays\t%.2f cores, %.0f attendees a core, at most %.0f MB each", r.RelayCPUCores, r.AttendeesPerCore, r.RelayRSSMBMax)
	t.line("Lab\t%.2f cores, of which %.2f for links", r.LabCPUCores, r.ShaperCPUCores)
	if len(r.Hosts) > 1 {
		busiest := slices.MaxFunc(r.Hosts, func(a, b Host) int { return cmp.Compare(a.load(), b.load()) })
		t.line("Hosts\t%d, with clocks within %.2f ms; the busiest, %s, used %.0f%% of its cores", len(r.Hosts), r.ClockError, busiest.Name, 100*busiest.load())
	}
	t.explain(r)
}

func (h Host) load() float64 { return (h.RelayCPUCores + h.LabCPUCores) / float64(h.Cores) }

func number(value *float64, digits int, absent string) string {
	if value == nil {
		return absent
	}
	return strconv.FormatFloat(*value, 'f', digits, 64)
}

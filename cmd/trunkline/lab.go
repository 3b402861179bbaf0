package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

const (
	// progressEvery is how often a run prints a line.
	progressEvery = 5 * time.Second
	// maxAudience catches a percentage given as a share.
	maxAudience = 10
)

type labCommand struct {
	Run    labRunCommand    `cmd:"" help:"Run a scenario on real relay processes, and audit it. Exits 1 if a promise broke, and 2 if the run is void."`
	Merge  labMergeCommand  `cmd:"" help:"Join the records of a run on several hosts into its report. Exits as run does."`
	Check  labCheckCommand  `cmd:"" help:"Check a scenario file."`
	Matrix labMatrixCommand `cmd:"" help:"Run scenarios one after another, and print a line for each. Exits 1 if a promise broke, or else 2 if a run is void."`
	Invent labInventCommand `cmd:"" help:"Print a random scenario with faults."`
}

type scenarioFlags struct {
	Scenario string  `arg:"" help:"The scenario file."`
	Seed     *uint64 `placeholder:"N" help:"Use this seed instead of the scenario's."`
	Audience float64 `default:"1" placeholder:"SHARE" help:"Run this share of the attendees, such as 0.1."`
	Relays   float64 `default:"1" placeholder:"SHARE" help:"Run this share of each region's relays, and as many in each zone."`
}

func (f *scenarioFlags) load() (*scenario.Scenario, error) {
	if ok := f.Audience > 0 && f.Audience <= maxAudience; !ok {
		return nil, fmt.Errorf("--audience is a share above 0 and at most %d: a tenth is 0.1", maxAudience)
	}
	if ok := f.Relays > 0 && f.Relays <= 1; !ok {
		return nil, errors.New("--relays is a share above 0 and at most 1: a quarter is 0.25")
	}
	s, err := scenario.LoadShare(f.Scenario, f.Relays)
	if err != nil {
		return nil, err
	}
	if f.Seed != nil {
		s.Seed = *f.Seed
	}
	s.ScaleAudience(f.Audience)
	return s, nil
}

func describeScenario(s *scenario.Scenario) string {
	attendees, senders := s.Headcount()
	return fmt.Sprintf("%s: regions %d, relays %d, trunks %d, meetings %d, attendees %d, senders %d, events %d, duration %v",
		s.Name, len(s.Regions), len(s.Relays()), len(s.Trunks), len(s.Meetings), attendees, senders, len(s.Events), s.Duration)
}

type labCheckCommand struct{ scenarioFlags }

func (c *labCheckCommand) Run(stdout io.Writer) error {
	s, err := c.load()
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	text := describeScenario(s)
	if err := s.Runnable(); err != nil {
		text += "\n" + err.Error()
	}
	_, err = fmt.Fprintln(stdout, text)
	return err
}

type labRunCommand struct {
	scenarioFlags
	reportFlags
	hostFlags
	Keep         string `placeholder:"DIR" help:"Keep the cluster file and the relays' logs and data in this new or empty directory."`
	RelayBinary  string `placeholder:"FILE" help:"Run the relays from another build of trunkline."`
	RelayThreads uint8  `placeholder:"N" help:"Each relay's GOMAXPROCS. The default follows from its share of the crowd."`
	Browsers     uint8  `placeholder:"N" help:"Have this many headless Chromiums watch the first meeting too, and report their figures."`
	// NoGRO shows a relay's cost with browsers: 626 attendees a core, against 830. It is off because it makes a run dearer.
	// Turn it on to size a relay. See journal/earlier-measurements.md.
	NoGRO bool `name:"no-gro" help:"Have clients receive each packet by itself, which costs the relays more."`
}

func (c *labRunCommand) Run(ctx context.Context, stdout io.Writer) error {
	s, err := c.load()
	if err == nil {
		err = c.check(c.reportFlags)
	}
	if err == nil {
		err = c.truncate()
	}
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	options := runner.Options{Fleet: fleet.Options{Binary: c.RelayBinary, Keep: c.Keep, Threads: int(c.RelayThreads)}, NoGRO: c.NoGRO, Browsers: int(c.Browsers)}
	if len(c.Hosts) > 0 {
		return c.runShare(ctx, s, options, stdout)
	}
	return runScenario(ctx, s, options, c.reportFlags, stdout)
}

// runScenario shows progress on standard error, and ends with the table and the run's exit code.
func runScenario(ctx context.Context, s *scenario.Scenario, options runner.Options, files reportFlags, stdout io.Writer) error {
	result, err := runner.Run(ctx, s, showProgress(s, options))
	return files.conclude(result, err, stdout)
}

func showProgress(s *scenario.Scenario, options runner.Options) runner.Options {
	fmt.Fprintln(os.Stderr, describeScenario(s))
	options.OnEvent = func(event report.Event) { fmt.Fprintf(os.Stderr, "event   %5.1fs  %s\n", event.Seconds, event.What) }
	if options.OnStatus == nil {
		var printed time.Time
		options.OnStatus = func(status *runner.Status) {
			if time.Since(printed).Round(time.Second) >= progressEvery {
				printed = time.Now()
				fmt.Fprintln(os.Stderr, status)
			}
		}
	}
	return options
}

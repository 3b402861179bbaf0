package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

type labInventCommand struct {
	Seed   uint64 `required:"" placeholder:"N" help:"Which scenario to draw."`
	Relays uint8  `placeholder:"N" help:"How many relays it has. The default draws up to about twenty."`
	Crowd  uint8  `default:"1" placeholder:"N" help:"Multiply the attendees, of whom there are a few in each region."`
	// Thin and Harsh draw faults that plain scenarios lack. They are off because they change what a seed draws. Turn Thin on after
	// a change to congestion control: 27 of its first 3,000 seeds failed (journal/thin-links.md). Turn Harsh on after
	// one to scheduling or shedding: 95 of 2,000 failed (journal/shedding-for-cpu.md).
	Thin  bool `help:"Draw a small scenario about congestion alone."`
	Harsh bool `help:"Add relays that stutter or are throttled, and policers."`
}

func (c *labInventCommand) Run(stdout io.Writer) error {
	_, err := io.WriteString(stdout, invent.Scenario(c.Seed, invent.Size{Relays: int(c.Relays), Crowd: int(c.Crowd), Thin: c.Thin, Harsh: c.Harsh}))
	return err
}

type labMatrixCommand struct {
	Paths   []string `arg:"" name:"path" help:"Scenario files, or folders of them."`
	Seed    *uint64  `placeholder:"N" help:"Use this seed instead of each scenario's."`
	Reports string   `placeholder:"DIR" help:"Also write each report here, as JSON named after its file."`
}

func (c *labMatrixCommand) Run(ctx context.Context, stdout io.Writer) error {
	files, scenarios, err := c.load()
	if err == nil && c.Reports != "" {
		err = os.MkdirAll(c.Reports, 0o750)
	}
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	byCode := map[int]int{}
	for i, s := range scenarios {
		result, err := runner.Run(ctx, s, runner.Options{})
		if err == nil && c.Reports != "" {
			err = result.WriteJSON(filepath.Join(c.Reports, stem(files[i])+".json"))
		}
		err = errors.Join(err, ctx.Err())
		if err != nil {
			return exitError{report.ExitVoid, fmt.Errorf("%s: %w", files[i], err)}
		}
		byCode[result.ExitCode()]++
		if _, err := fmt.Fprintln(stdout, result.Line()); err != nil {
			return err
		}
	}
	broken, void := byCode[report.ExitBroken], byCode[report.ExitVoid]
	_, err = fmt.Fprintf(stdout, "%d run: %d held, %d broken, %d void\n", len(scenarios), byCode[0], broken, void)
	switch {
	case broken > 0:
		return exitError{report.ExitBroken, err}
	case void > 0:
		return exitError{report.ExitVoid, err}
	}
	return err
}

// load reads every scenario, so that a bad one is found before the first run.
func (c *labMatrixCommand) load() (files []string, scenarios []*scenario.Scenario, err error) {
	for _, path := range c.Paths {
		found, err := scenarioFiles(path)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, found...)
	}
	named := map[string]string{}
	for _, file := range files {
		if other, taken := named[stem(file)]; taken && c.Reports != "" {
			return nil, nil, fmt.Errorf("the reports of %s and %s would have the same name", other, file)
		}
		named[stem(file)] = file
		s, err := (&scenarioFlags{Scenario: file, Seed: c.Seed, Audience: 1, Relays: 1}).load()
		if err != nil {
			return nil, nil, err
		}
		scenarios = append(scenarios, s)
	}
	return files, scenarios, nil
}

// scenarioFiles lists a folder's scenarios by name. Any other path stands for itself.
func scenarioFiles(path string) (files []string, err error) {
	if info, statErr := os.Stat(path); statErr != nil || !info.IsDir() {
		return []string{path}, statErr
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".yaml" {
			files = append(files, filepath.Join(path, entry.Name()))
		}
	}
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s holds no .yaml file", path)
	}
	return files, err
}

func stem(file string) string { return strings.TrimSuffix(filepath.Base(file), filepath.Ext(file)) }

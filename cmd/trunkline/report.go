package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"trunkline/internal/lab/report"
)

type reportFlags struct {
	Report string `placeholder:"FILE" help:"Also write the report here, as JSON."`
	HTML   string `placeholder:"FILE" help:"Also write the report here, as one page with plots."`
}

// truncate finds a bad path before the run, and leaves no older report to be taken for this one.
func (f reportFlags) truncate() error {
	if f.HTML != "" && f.HTML == f.Report {
		return errors.New("--report and --html name the same file")
	}
	for _, path := range []string{f.Report, f.HTML} {
		if path == "" {
			continue
		}
		if err := os.WriteFile(path, nil, 0o666); err != nil {
			return err
		}
	}
	return nil
}

// conclude prints and saves a run's report, if it has one, and returns its exit code.
func (f reportFlags) conclude(result *report.Report, err error, stdout io.Writer) error {
	if result != nil {
		err = errors.Join(err, f.publish(result, result.Table(), stdout))
	}
	switch {
	case err != nil:
		return exitError{report.ExitVoid, err}
	case result.ExitCode() != 0:
		return exitError{code: result.ExitCode()}
	}
	return nil
}

// publish prints a text, and saves the report.
func (f reportFlags) publish(result *report.Report, text string, stdout io.Writer) error {
	_, err := fmt.Fprint(stdout, "\n", text)
	if f.Report != "" {
		err = errors.Join(err, result.WriteJSON(f.Report))
	}
	if f.HTML != "" {
		err = errors.Join(err, result.WriteHTML(f.HTML))
	}
	return err
}

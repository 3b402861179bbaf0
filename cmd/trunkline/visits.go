package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"trunkline/internal/visits/visitreport"
)

// reportPatience allows for a relay that must first fetch the records.
const reportPatience = time.Minute

// reportParts has the API's path for each kind of file.
var reportParts = map[string]string{".html": "report.html", ".csv": "report.csv", ".json": "report"}

type reportCommand struct {
	meetingFlags
	At     string   `placeholder:"TIME" help:"For a meeting that recurs, the occurrence nearest to a time such as '2027-02-01 16:00'. The default is the latest."`
	Force  bool     `help:"Replace files that exist."`
	Delete bool     `help:"Delete the records of all the meeting's visits from every relay, and write no report."`
	Files  []string `arg:"" optional:"" name:"file" help:"NAME.html for a page with plots, NAME.csv for a row a person, or NAME.json."`
}

func reportPart(file string) string { return reportParts[strings.ToLower(filepath.Ext(file))] }

func (c *reportCommand) Validate() error {
	if c.Delete && (len(c.Files) > 0 || c.At != "") {
		return errors.New("--delete takes no file and no --at: it deletes every occurrence")
	}
	for _, file := range c.Files {
		if reportPart(file) == "" {
			return fmt.Errorf("%s must end with .html, .csv or .json", file)
		}
		if _, err := os.Stat(file); err == nil && !c.Force {
			return fmt.Errorf("%s exists: give --force to replace it", file)
		}
	}
	return nil
}

func (c *reportCommand) Run(ctx context.Context, stdout io.Writer) error {
	at, err := parseStart(c.At)
	if err != nil {
		return exitError{exitBadInput, fmt.Errorf("--at takes a time such as '2027-02-01 16:00', not %q", c.At)}
	}
	api, _, err := c.connect()
	if err != nil {
		return err
	}
	api.patience = reportPatience
	if c.Delete {
		api.call(ctx, http.MethodDelete, "report", "", nil)
		return api.err
	}
	if !at.IsZero() {
		api.query = "&at=" + at.UTC().Format(time.RFC3339)
	}
	var r visitreport.Report
	api.call(ctx, http.MethodGet, "report", "", &r)
	for _, file := range c.Files {
		var contents []byte
		api.call(ctx, http.MethodGet, reportPart(file), "", &contents)
		if api.err == nil {
			api.err = os.WriteFile(file, contents, 0o600)
		}
	}
	if api.err != nil {
		return api.err
	}
	lines := []string{
		fmt.Sprintf("%s, from %s to %s UTC", r.Meeting, r.From.Format(time.DateTime), r.To.Format(time.DateTime)),
		fmt.Sprintf("People: %d. Most at once: %d. Still there: %d. Had a bad time: %d.", r.All.People, r.Peak, r.Present, r.All.Troubled),
	}
	if r.NoMedia > 0 {
		lines = append(lines, fmt.Sprintf("Of those, %d never got sound or picture.", r.NoMedia))
	}
	var others []string
	for _, other := range r.Occurrences {
		if !other.From.Equal(r.From) {
			others = append(others, other.From.Format(time.RFC3339))
		}
	}
	if len(others) > 0 {
		lines = append(lines, "Other occurrences began at "+strings.Join(others, ", ")+". Choose one with --at.")
	}
	for _, lack := range r.Lacks {
		lines = append(lines, "Incomplete: "+lack)
	}
	_, err = fmt.Fprintln(stdout, strings.Join(lines, "\n"))
	return err
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/recording"
)

type recordingCommand struct {
	Start   startRecordingCommand   `cmd:"" help:"Record a meeting, and tell everybody in it. It prints the recording's id."`
	Stop    stopRecordingCommand    `cmd:"" help:"Stop recording, and keep what has been recorded."`
	List    listRecordingsCommand   `cmd:"" help:"Print a meeting's recordings."`
	Export  exportCommand           `cmd:"" help:"Write a recording as one WebM or MP4 file."`
	Publish publishRecordingCommand `cmd:"" help:"Open a recording to everybody who has the meeting's link."`
	Hide    hideRecordingCommand    `cmd:"" help:"Keep a recording for hosts alone."`
	Delete  deleteRecordingCommand  `cmd:"" help:"Delete a recording for good."`
}

type (
	startRecordingCommand   struct{ meetingFlags }
	stopRecordingCommand    struct{ meetingFlags }
	listRecordingsCommand   struct{ meetingFlags }
	publishRecordingCommand struct{ recordingFlags }
	hideRecordingCommand    struct{ recordingFlags }
	deleteRecordingCommand  struct{ recordingFlags }
)

type recordingFlags struct {
	meetingFlags
	ID string `arg:"" help:"As 'recording list' prints it."`
}

func (c *startRecordingCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.ask(stdout, func(api *meetingAPI, out io.Writer) {
		var now admin.Recorded
		api.call(ctx, http.MethodPut, "recording", "", nil)
		api.call(ctx, http.MethodGet, "recording", "", &now)
		_, _ = fmt.Fprintln(out, now.ID) // ask tells
		warnOfUnreached(api.spreading.Unreached)
		api.spreading.Unreached = nil
	})
}

func (c *stopRecordingCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.ask(stdout, func(api *meetingAPI, _ io.Writer) { api.call(ctx, http.MethodDelete, "recording", "", nil) })
}

func (c *publishRecordingCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.change(ctx, stdout, http.MethodPut, "/published")
}

func (c *hideRecordingCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.change(ctx, stdout, http.MethodDelete, "/published")
}

func (c *deleteRecordingCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.change(ctx, stdout, http.MethodDelete, "")
}

func (c *recordingFlags) change(ctx context.Context, stdout io.Writer, method, part string) error {
	if _, valid := recording.ParseID(c.ID); !valid {
		return exitError{exitBadInput, fmt.Errorf("%q is not a recording's id, such as 20270201-160000-1a2b3c4d", c.ID)}
	}
	return c.ask(stdout, func(api *meetingAPI, _ io.Writer) { api.call(ctx, method, "recordings/"+c.ID+part, "", nil) })
}

func (c *listRecordingsCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.ask(stdout, func(api *meetingAPI, out io.Writer) {
		var list admin.Recordings
		api.call(ctx, http.MethodGet, "recordings", "", &list)
		api.spreading.Unreached = list.Unreached
		_, _ = fmt.Fprintln(out, "ID\tSTATE\tLENGTH\tSIZE\tOPEN TO\tKEPT") // ask tells
		for _, r := range list.Recordings {
			if r.InBucket {
				r.Holders = append(r.Holders, "the bucket")
			}
			_, _ = fmt.Fprintf(out, "%s\t%s\t%v\t%.1f MB\t%s\t%s\n", r.ID, r.State, time.Duration(r.Seconds)*time.Second, float64(r.Bytes)/1e6, r.Audience, strings.Join(r.Holders, ", "))
		}
		for _, r := range list.Recordings {
			if r.Missing != nil {
				_, _ = fmt.Fprintln(out, r.Lack())
			}
			if r.Interrupted != nil {
				_, _ = fmt.Fprintln(out, r.Interruption())
			}
			if r.Unheard != nil {
				_, _ = fmt.Fprintln(out, r.Doubt())
			}
		}
	})
}

func warnOfUnreached(relays []string) {
	if len(relays) > 0 {
		_, _ = fmt.Fprintln(os.Stderr, "out of reach:", strings.Join(relays, ", "))
	}
}

// ask makes some requests, and prints their table if none has failed.
func (f *meetingFlags) ask(stdout io.Writer, requests func(api *meetingAPI, out io.Writer)) error {
	api, _, err := f.connect()
	if err != nil {
		return err
	}
	var text strings.Builder
	requests(api, &text)
	if api.err != nil {
		return api.err
	}
	if unreached := api.spreading.Unreached; len(unreached) > 0 {
		text.WriteString("out of reach: " + strings.Join(unreached, ", ") + "\n")
	}
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	_, err = io.WriteString(table, text.String())
	return cmp.Or(err, table.Flush())
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/ops/admin"
	"trunkline/internal/recording"
	"trunkline/internal/recording/export"
)

// piecePatience is long, since a piece may wait behind live media.
const piecePatience = time.Minute

type exportCommand struct {
	meetingFlags
	Recording string `placeholder:"ID" help:"Which of the meeting's recordings. The default is the newest."`
	Force     bool   `help:"Replace the file if it exists."`
	File      string `arg:"" help:"Where to write it: NAME.webm, or NAME.mp4, which needs ffmpeg."`
}

func (c *exportCommand) format() export.Format {
	return export.Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(c.File), ".")))
}

func (c *exportCommand) Validate() error {
	if c.format() != export.WebM && c.format() != export.MP4 {
		return errors.New("name a file that ends with .webm or .mp4")
	}
	if _, err := os.Stat(c.File); err == nil && !c.Force {
		return fmt.Errorf("%s exists: give --force to replace it", c.File)
	}
	return nil
}

func (c *exportCommand) Run(ctx context.Context, stdout io.Writer) error {
	api, _, err := c.connect()
	if err != nil {
		return err
	}
	contents, err := c.find(ctx, api)
	if err != nil {
		return err
	}
	if contents.State != recording.Ready {
		_, _ = fmt.Fprintln(os.Stderr, "The recording is not ready, so the file will have only what there is so far.")
	}
	index, progress := indexOf(contents), rate.Sometimes{Interval: 5 * time.Second}
	progress.Do(func() {})
	var lastGood atomic.Pointer[meetingAPI]
	api.patience = piecePatience
	lastGood.Store(api)
	job := export.Job{
		Index: index, Format: c.format(), Cores: runtime.GOMAXPROCS(0),
		Piece: func(ctx context.Context, name string) (piece []byte, _ error) {
			own := *lastGood.Load()
			own.call(ctx, http.MethodGet, "recordings/"+contents.ID+"/pieces/"+name, "", &piece)
			if own.err == nil {
				lastGood.Store(&own)
			}
			return piece, own.err
		},
		Progress: func(done time.Duration) {
			progress.Do(func() {
				_, _ = fmt.Fprintln(os.Stderr, done.Round(time.Second), "of", index.Duration.Round(time.Second))
			})
		},
	}
	draft := c.File + ".part"
	defer func() { _ = os.Remove(draft) }()
	if err := job.Write(ctx, draft); err != nil {
		return err
	}
	if err := os.Rename(draft, c.File); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "%s has the recording %s, of %v\n", c.File, contents.ID, index.Duration.Round(time.Second))
	return err
}

func (c *exportCommand) find(ctx context.Context, api *meetingAPI) (contents admin.Contents, _ error) {
	id := c.Recording
	if id == "" {
		var list admin.Recordings
		api.call(ctx, http.MethodGet, "recordings", "", &list)
		if len(list.Recordings) == 0 {
			return contents, cmp.Or(api.err, fmt.Errorf("no relay in reach has a recording of %q", c.Meeting))
		}
		id = list.Recordings[len(list.Recordings)-1].ID
	}
	api.call(ctx, http.MethodGet, "recordings/"+url.PathEscape(id), "", &contents)
	return contents, api.err
}

func indexOf(contents admin.Contents) *recording.Index {
	span := func(seconds float64) time.Duration { return time.Duration(math.Round(seconds * float64(time.Second))) }
	notes := func(told []admin.Note) (all []recording.Note) {
		for _, note := range told {
			all = append(all, recording.Note{At: span(note.At), Text: note.Text, Language: note.Language})
		}
		return all
	}
	index := &recording.Index{Info: recording.Info{Duration: span(contents.Seconds)}, Captions: notes(contents.Captions), Chapters: notes(contents.Chapters)}
	for _, p := range contents.Pieces {
		index.Pieces = append(index.Pieces, recording.Piece{Name: p.Name, Start: span(p.Start), Duration: span(p.Duration), KeyPiece: p.KeyPiece})
	}
	return index
}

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
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/admin"
	"trunkline/internal/recording"
	"trunkline/internal/recording/export"
	"trunkline/internal/sys/durable"
	"trunkline/protocol"
)

// piecePatience is long, since a piece may wait behind live media.
const piecePatience = time.Minute

type exportCommand struct {
	meetingFlags
	Recording string `placeholder:"ID" help:"Which of the meeting's recordings. The default is the newest."`
	Force     bool   `help:"Replace the file if it exists."`
	Partial   bool   `help:"Write what there is of a recording that lacks something."`
	Language  string `placeholder:"TAG" help:"Have this language's interpreter over the quietened floor, such as ja."`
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
	language, err := protocol.ParseLanguage(c.Language)
	c.Language = language
	return err
}

func (c *exportCommand) Run(ctx context.Context, stdout io.Writer) error {
	api, _, err := c.connect()
	if err != nil {
		return err
	}
	id, err := c.find(ctx, *api)
	if err != nil {
		return err
	}
	get, progress := getterOf(api, "recordings/"+url.PathEscape(id)), rate.Sometimes{Interval: 5 * time.Second}
	progress.Do(func() {})
	job := &export.Job{Format: c.format(), Language: c.Language, Cores: runtime.GOMAXPROCS(0)}
	job.Piece = func(ctx context.Context, name string) (piece []byte, err error) {
		err = get(ctx, "/pieces/"+name, piecePatience, &piece)
		return piece, err
	}
	job.Progress = func(done time.Duration) {
		progress.Do(func() {
			_, _ = fmt.Fprintln(os.Stderr, done.Round(time.Second), "of", job.Index.Duration.Round(time.Second))
		})
	}
	draft := c.File + ".part"
	defer func() { _ = os.Remove(draft) }()
	err = job.Run(ctx, draft, c.Partial, func(ctx context.Context) (*recording.Index, error) {
		var contents admin.Contents
		err := get(ctx, "", api.patience, &contents)
		return indexOf(contents), err
	})
	switch {
	case errors.Is(err, export.ErrPartial):
		return fmt.Errorf("%w: give --partial for the rest", err)
	case errors.Is(err, export.ErrNoLanguage):
		return exitError{exitBadInput, err}
	case err != nil:
		return err
	}
	if err := durable.Commit(draft, c.File); err != nil {
		return err
	}
	listing := job.Index.Listing()
	if listing.Interrupted != nil {
		_, _ = fmt.Fprintln(os.Stderr, "The file skips some time at", placesOf(listing.Interrupted)+", since", listing.Interruption())
	}
	if listing.Unheard != nil {
		_, _ = fmt.Fprintln(os.Stderr, "Some relays were out of reach, so", listing.Doubt())
	}
	if listing.Missing != nil {
		_, _ = fmt.Fprintln(os.Stderr, "The file is not whole at", placesOf(listing.Missing)+":", listing.Lack())
	} else if listing.State != recording.Ready {
		_, _ = fmt.Fprintln(os.Stderr, "The recording is not ready, so the file has only what there is so far.")
	}
	_, err = fmt.Fprintf(stdout, "%s has the recording %s, of %v\n", c.File, id, job.Index.Duration.Round(time.Second))
	return err
}

func placesOf(gaps []recording.Gap) string {
	var places []string
	for _, gap := range gaps {
		places = append(places, (time.Duration(gap.At) * time.Second).String())
	}
	return strings.Join(places, " and ")
}

// getterOf reads under a path, from any goroutine. It tries the relay that answered last, and then all the others.
func getterOf(api *meetingAPI, path string) func(ctx context.Context, part string, patience time.Duration, value any) error {
	var lastGood atomic.Int64
	return func(ctx context.Context, part string, patience time.Duration, value any) error {
		own, first := *api, lastGood.Load()
		own.urls, own.patience = slices.Concat(api.urls[first:], api.urls[:first]), patience
		own.call(ctx, http.MethodGet, path+part, "", value)
		if own.err == nil {
			lastGood.Store(int64(slices.Index(api.urls, own.urls[0])))
		}
		return own.err
	}
}

func (c *exportCommand) find(ctx context.Context, api meetingAPI) (id string, _ error) {
	if c.Recording != "" {
		return c.Recording, nil
	}
	var list admin.Recordings
	api.call(ctx, http.MethodGet, "recordings", "", &list)
	warnOfUnreached(list.Unreached)
	if len(list.Recordings) == 0 {
		return "", cmp.Or(api.err, fmt.Errorf("no relay in reach has a recording of %q", c.Meeting))
	}
	return list.Recordings[len(list.Recordings)-1].ID, nil
}

func indexOf(contents admin.Contents) *recording.Index {
	span := func(seconds float64) time.Duration { return time.Duration(math.Round(seconds * float64(time.Second))) }
	notes := func(told []admin.Note) (all []recording.Note) {
		for _, note := range told {
			all = append(all, recording.Note{At: span(note.At), Text: note.Text, Language: note.Language})
		}
		return all
	}
	info := recording.Info{ID: contents.ID, State: contents.State, Duration: span(contents.Seconds), Missing: recording.WindowsOf(contents.Missing)}
	info.Interrupted, info.Unheard, info.Cuts = recording.WindowsOf(contents.Interrupted), contents.Unheard, recording.WindowsOf(contents.Cuts)
	index := &recording.Index{Info: info, Captions: notes(contents.Captions), Chapters: notes(contents.Chapters), Languages: contents.Languages}
	for _, p := range contents.Pieces {
		index.Pieces = append(index.Pieces, recording.Piece{Name: p.Name, Start: span(p.Start), Duration: span(p.Duration), KeyPiece: p.KeyPiece})
	}
	for _, scene := range contents.Scenes {
		index.Framings = append(index.Framings, recording.Framing{At: span(scene.At), Shots: scene.Shots})
	}
	return index
}

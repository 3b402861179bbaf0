// Package export makes one file of a recording, with its voices mixed, its captions and its chapters.
//
// WebM takes VP8 as it was sent, in all its sizes, and so needs no other program. Other pictures go through ffmpeg:
// for WebM, H.264 and any VP8 that is not in limited BT.601, and for MP4 everything, since its players expect one size. They go in stretches
// that begin at a keyframe, so all cores can work, and a change of codec needs no care. So does a scene, which is drawn anew (compose.go).
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/sys/ffmpeg"
)

// Format is a file's extension, without the dot.
type Format string

// The formats.
const (
	WebM Format = "webm"
	MP4  Format = "mp4"
)

const (
	soundTrack = matroska.PictureTrack + 1
	// fetchers is how many pieces are on their way at once.
	fetchers = 8
)

// ErrEmpty is the error for a recording with no piece.
var ErrEmpty = errors.New("nothing has been recorded yet, or all of it is cut")

// ErrNoLanguage is the error for a Job's Language that nobody has spoken.
var ErrNoLanguage = errors.New("the recording has no interpreter for")

// Job is one export.
type Job struct {
	Index  *recording.Index
	Piece  func(ctx context.Context, name string) ([]byte, error)
	Format Format
	// Language has been parsed. Unless it is empty, the sound has its interpreters.
	Language string
	// Cores is how many it may keep busy.
	Cores int
	// Progress, if set, is told how far it has got.
	Progress func(time.Duration)
}

// Write makes the file at a path. For MP4 it needs as much room again beside that.
func (j Job) Write(ctx context.Context, path string) error {
	if len(j.Index.Pieces) == 0 {
		return ErrEmpty
	}
	if j.Language != "" && !slices.Contains(j.Index.Languages, j.Language) {
		return fmt.Errorf("%w %s: it has %s", ErrNoLanguage, j.Language, cmp.Or(strings.Join(j.Index.Languages, ", "), "none"))
	}
	program, err := ffmpeg.Find()
	hasPanel := slices.ContainsFunc(j.Index.Framings, func(f recording.Framing) bool { return len(f.Shots) > 0 && !f.Shots[0].Main() })
	switch {
	case j.Format == WebM && err != nil && !hasPanel:
		return j.writeMatroska(ctx, path, nil, keepVP8)
	case j.Format == WebM && len(j.Index.Framings) == 0:
		return j.writeMatroska(ctx, path, nil, toVP8)
	case j.Format == WebM && err != nil:
		return fmt.Errorf("the recording has a panel: %w", err)
	case err != nil:
		return err
	}
	height, err := j.height(ctx)
	if err != nil {
		return err
	}
	scenes := &composer{framings: j.Index.Framings, height: height, beside: path}
	if j.Format == WebM {
		return j.writeMatroska(ctx, path, scenes, toVP8)
	}
	draft := path + ".mkv"
	defer func() { _ = os.Remove(draft) }()
	if err := j.writeMatroska(ctx, draft, scenes, toH264(height)); err != nil {
		return err
	}
	options := strings.Fields("-y -map 0 -c:v copy -c:a aac -aac_coder fast -b:a 128k -c:s mov_text -movflags +faststart -f mp4")
	tracks, _ := captionTracks(j.Index, MP4, soundTrack+1)
	return program.Gently().Run(ctx, slices.Concat([]string{"-i", "file:" + draft}, options, labels(tracks), []string{"file:" + path}), nil, func(io.Reader) error { return nil })
}

// writeMatroska has only the stage, unless it is given a composer.
func (j Job) writeMatroska(ctx context.Context, path string, scenes *composer, convert converter) (err error) {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	file := &matroska.File{To: out, Duration: j.Index.Duration, Tracks: []matroska.Track{{Number: soundTrack, Codec: matroska.Opus}}}
	for _, note := range j.Index.Chapters {
		file.Chapters = append(file.Chapters, matroska.Chapter{At: note.At, Name: note.Text})
	}
	tracks, captions := captionTracks(j.Index, j.Format, soundTrack+1)
	file.Tracks = append(file.Tracks, tracks...)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var largest matroska.Track
	converted := inParallel(ctx, fail, j.Cores, stretches(j.pieces(ctx, fail), captions, scenes), func(s stretch) (stretch, error) { return s.convert(ctx, convert, scenes) })
	for s := range converted {
		if s.track.Width*s.track.Height > largest.Width*largest.Height {
			largest = s.track
		}
		blocks := slices.Concat(s.pictures, s.rest)
		slices.SortStableFunc(blocks, func(a, b matroska.Block) int { return cmp.Compare(a.At, b.At) })
		for _, b := range blocks {
			if err := file.Add(b); err != nil {
				return err
			}
		}
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return file.Finish(largest)
}

// piece is one of the recording's, on its way through the export.
type piece struct {
	recording.Piece
	before, samples []recording.Sample
	sound           [][]byte
}

func (j Job) fetch(ctx context.Context, fail context.CancelCauseFunc, wanted []recording.Piece) iter.Seq[piece] {
	return inParallel(ctx, fail, fetchers, slices.Values(wanted), func(entry recording.Piece) (piece, error) {
		data, err := j.Piece(ctx, entry.Name)
		if err != nil {
			return piece{}, err
		}
		samples, err := recording.Parse(data)
		return piece{Piece: entry, samples: samples}, err
	})
}

// pieces gives them all, with their sound.
func (j Job) pieces(ctx context.Context, fail context.CancelCauseFunc) iter.Seq[piece] {
	chained := func(yield func(piece) bool) {
		var before []recording.Sample
		for p := range j.fetch(ctx, fail, j.Index.Pieces) {
			p.before, before = before, p.samples
			if j.Progress != nil {
				j.Progress(p.Start)
			}
			if !yield(p) {
				return
			}
		}
	}
	var names cards
	return inParallel(ctx, fail, j.Cores, chained, func(p piece) (_ piece, err error) {
		p.sound = mix.Track(p.before, p.samples, j.Language)
		p.samples, err = names.draw(ctx, p.samples)
		return p, err
	})
}

// inParallel works on so many values at once, and gives the results in order. It ends early if the context does, as at an error.
func inParallel[In, Out any](ctx context.Context, fail context.CancelCauseFunc, width int, values iter.Seq[In], work func(In) (Out, error)) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		var running []chan Out
		next := func() bool {
			result := <-running[0]
			running = running[1:]
			return ctx.Err() == nil && yield(result)
		}
		for value := range values {
			if len(running) == width && !next() {
				return
			}
			done := make(chan Out, 1)
			running = append(running, done)
			go func() {
				result, err := work(value)
				if err != nil {
					fail(err)
				}
				done <- result
			}()
		}
		for more := true; more && len(running) > 0; {
			more = next()
		}
	}
}

package ingest

import (
	"io"
	"slices"
	"time"
)

const (
	// A timestamp has stepped if it is more than stepBack before its track's last, or leap further on than the time that has passed.
	stepBack = time.Second / 2
	leap     = 5 * time.Second
	// restartEvery is how often a track whose ffmpeg fails may get another.
	restartEvery = 2 * time.Second
	// soundGap is the longest gap in the sound that ffmpeg fills with silence, which then comes in a burst.
	soundGap = 2 * time.Second
)

// splitter takes a container's frames, and gives each track to its own ffmpeg on one timeline with no steps.
type splitter struct {
	// begin starts a part of a track.
	begin  func(k kind, options []string) io.WriteCloser
	tracks [kinds]track
}

type track struct {
	options []string // that tell ffmpeg of the container
	header  []byte   // with which each part begins
	part    io.WriteCloser
	begunAt time.Time // of the part

	shape shape // of its pictures, as far as they have said

	offset, last time.Duration // what is added to its timestamps, and the last sum
	lastAt       time.Time
}

// expected is where the track's timeline would be by the clock.
func (t *track) expected(now time.Time) time.Duration {
	return t.last + max(now.Sub(t.lastAt), time.Millisecond)
}

// place gives a frame's time on the timeline. Where both tracks step alike, they stay exactly together.
func (s *splitter) place(k kind, stamp time.Duration, now time.Time) time.Duration {
	t, other := &s.tracks[k], &s.tracks[k.other()]
	expected, earliest := t.expected(now), t.last-stepBack
	switch {
	case !t.lastAt.IsZero():
	case other.lastAt.IsZero():
		expected, earliest, t.offset = 2*leap, 0, 2*leap-stamp // which leaves room for an earlier track
	default:
		expected, earliest, t.offset = other.expected(now), other.last-leap, other.offset
	}
	fits := func(offset time.Duration) bool { return earliest <= stamp+offset && stamp+offset <= expected+leap }
	offsets := []time.Duration{t.offset, other.offset, expected - stamp}
	t.offset = offsets[slices.IndexFunc(offsets, fits)]
	if k == sound && stamp+t.offset > t.last+soundGap {
		s.end(sound)
	}
	t.last, t.lastAt = stamp+t.offset, now
	return t.last
}

// write adds to a track's part. If its ffmpeg has failed, whoever ran that says so.
func (s *splitter) write(k kind, data []byte) {
	t := &s.tracks[k]
	if t.part == nil {
		t.part, data = s.begin(k, t.options), slices.Concat(t.header, data)
		t.begunAt = time.Now()
	}
	if _, err := t.part.Write(data); err != nil && time.Since(t.begunAt) > restartEvery {
		s.end(k)
	}
}

// noteShape precedes a picture. ffmpeg would squeeze another shape into its first, so that gets an ffmpeg of its own.
func (s *splitter) noteShape(next shape) {
	t := &s.tracks[picture]
	if next == (shape{}) {
		return
	}
	if t.shape != (shape{}) && t.shape != next {
		s.end(picture)
	}
	t.shape = next
}

// end has the track's next write begin a new part.
func (s *splitter) end(k kind) {
	if t := &s.tracks[k]; t.part != nil {
		_ = t.part.Close() // it is a pipe
		t.part = nil
	}
}

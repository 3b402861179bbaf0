package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"trunkline/internal/recording"
)

const (
	pieceSuffix = ".piece"
	// asideSuffix is added to the name of a piece that could not be read.
	asideSuffix = ".damaged"
)

// Cursor is how far a reader has followed a copy's changes.
type Cursor struct {
	Epoch uint64 `json:"epoch"`
	Count uint64 `json:"count"`
}

// Changes is what a copy has gained since a Cursor.
type Changes struct {
	// Cursor has another Epoch than the one that was given if Pieces is the whole manifest.
	Cursor Cursor
	Digest uint64
	Pieces recording.Manifest
	Sought recording.Manifest
}

func (r *Replica) pathOf(window int) string {
	return filepath.Join(r.dir, fmt.Sprintf("%06d%s", window, pieceSuffix))
}

// change runs a change of the manifest. The caller holds writing.
func (r *Replica) change(apply func()) {
	r.Update(func(m *Meta) {
		apply()
		m.Digest, m.Duration, m.Bytes = r.manifest.Totals(m.End.Time())
		m.Pieces = r.manifest.Windows()
	})
}

// lose makes the copy, and its readers, compare everything anew. The caller holds both locks.
func (r *Replica) lose(windows recording.Windows) {
	r.epoch, r.changed = rand.Uint64()|1, nil
	r.meta.Lose(windows)
	r.meta.Short = r.meta.Short.Without(windows)
	r.meta.Losses++
	if r.meta.State.Over() {
		r.meta.State = recording.Finishing
	}
	for holder := range r.meta.Taken {
		r.meta.SetTaken(holder, 0)
	}
}

// load reads the head of each piece, unless the manifest is in memory. The caller holds writing.
func (r *Replica) load() error {
	if r.epoch != 0 {
		return nil
	}
	manifest, unreadable, err := r.scan()
	if exhausted(err) {
		return err
	}
	r.change(func() {
		m, found := &r.meta, manifest.Windows()
		r.manifest, r.epoch = manifest, rand.Uint64()|1
		digest, duration, _ := manifest.Totals(m.End.Time())
		had := m.Pieces
		if had == nil && m.State == recording.Ready && duration < m.Duration { // its release did not list them
			had = m.Covers
		}
		m.Cover(found.Without(m.Pieces)) // as saved, they lag
		if gone := had.With(unreadable).Without(found); gone != nil || digest != m.Digest {
			r.lose(gone)
		}
	})
	r.review(r.seeks)
	return r.disk.note(err)
}

func (r *Replica) scan() (manifest recording.Manifest, unreadable recording.Windows, err error) {
	var entries []fs.DirEntry
	r.disk.watch(func() { entries, err = os.ReadDir(r.dir) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		window, failure := strconv.Atoi(strings.TrimSuffix(entry.Name(), pieceSuffix))
		if failure != nil {
			continue
		}
		var summary recording.Summary
		r.disk.watch(func() { summary, failure = summarize(r.pathOf(window), window) })
		switch {
		case exhausted(failure):
			return nil, nil, failure
		case failure != nil:
			r.setAside(window)
			unreadable = unreadable.With(recording.Window(window))
		default:
			manifest.Put(summary)
		}
	}
	return manifest, unreadable, err
}

// exhausted reports whether an error is the process's, and says nothing of a file.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func (r *Replica) setAside(window int) {
	r.disk.watch(func() { _ = os.Rename(r.pathOf(window), r.pathOf(window)+asideSuffix) }) // or it is found again
}

func summarize(path string, window int) (recording.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return recording.Summary{}, err
	}
	defer file.Close()
	header, _ := io.ReadAll(io.LimitReader(file, int64(recording.HeaderSize))) // what is cut short fails its check
	size, _ := recording.HeadSize(header)
	head, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(size)))
	summary, err := recording.Summarize(window, head)
	if end, _ := file.Seek(0, io.SeekEnd); end != int64(summary.Bytes) {
		err = cmp.Or(err, recording.ErrDamaged)
	}
	return summary, err
}

// Unload frees the memory of a copy that is not in use.
func (r *Replica) Unload() {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.Update(func(*Meta) { r.manifest, r.epoch, r.changed = nil, 0, nil })
}

// read looks at the manifest. It waits for no write, unless that must be loaded.
func (r *Replica) read(look func()) error {
	loaded := false
	try := func(*Meta) {
		loaded = r.epoch != 0
		if loaded {
			look()
		}
	}
	r.Update(try)
	if loaded {
		return nil
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	err := r.load()
	r.Update(try)
	return err
}

// Changes takes the zero Cursor for the whole manifest.
func (r *Replica) Changes(since Cursor) (c Changes, err error) {
	err = r.read(func() {
		c = Changes{Cursor: Cursor{r.epoch, uint64(len(r.changed))}, Digest: r.meta.Digest}
		if since.Epoch != r.epoch {
			c.Pieces, c.Sought = slices.Clone(r.manifest), slices.Clone(r.sought)
			return
		}
		for _, window := range r.changed[min(since.Count, c.Cursor.Count):] {
			if summary, found := r.manifest.Find(window); found {
				c.Pieces.Put(summary)
			}
			if summary, found := r.sought.Find(window); found {
				c.Sought.Put(summary)
			}
		}
	})
	return c, err
}

// BytesFrom is the size of the pieces from a window on, or of all while they are not in memory. It never waits for the disk.
func (r *Replica) BytesFrom(window int) (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.epoch == 0 {
		return r.meta.Bytes
	}
	for i := len(r.manifest) - 1; i >= 0 && r.manifest[i].Window >= window; i-- {
		bytes += int64(r.manifest[i].Bytes)
	}
	return bytes
}

// Rulings is recording.Manifest's, or none while that is not in memory. It never waits for the disk.
func (r *Replica) Rulings() []recording.Ruled {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.manifest.Rulings()
}

// Lacks is recording.Manifest's.
func (r *Replica) Lacks(theirs recording.Summary) (spans []recording.Span, lacks bool, err error) {
	err = r.read(func() { spans, lacks = r.manifest.Lacks(theirs) })
	return spans, lacks, err
}

// Add is recording.Manifest.Merge. What it adds is synced when it returns.
func (r *Replica) Add(window int, samples []recording.Sample) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	return r.add(window, samples)
}

func (r *Replica) add(window int, samples []recording.Sample) error {
	if err := cmp.Or(r.save(), r.load()); err != nil {
		return err
	}
	slices.SortStableFunc(samples, func(a, b recording.Sample) int { return cmp.Compare(a.At, b.At) })
	defer r.review(recording.Near(window))
	return r.manifest.Merge(window, samples, r.readOrSetAside, r.put)
}

func (r *Replica) put(s recording.Summary, piece []byte) error {
	err := r.disk.writeSamples(r.pathOf(s.Window), piece)
	if err == nil {
		r.change(func() {
			r.manifest.Put(s)
			r.changed = append(r.changed, s.Window)
		})
	}
	return err
}

// Piece reads a window's piece as it is now, and checks it.
func (r *Replica) Piece(window int) ([]byte, error) {
	if piece, err := r.readPiece(r.pathOf(window)); err == nil {
		return piece, nil
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := r.load(); err != nil {
		return nil, err
	}
	if summary, found := r.manifest.Find(window); found {
		return r.readOrSetAside(summary)
	}
	return nil, recording.ErrChanged
}

func (r *Replica) readPiece(path string) (piece []byte, unread error) {
	r.disk.watch(func() { piece, unread = os.ReadFile(path) })
	_, err := recording.Parse(piece)
	return piece, cmp.Or(unread, err)
}

// readOrSetAside takes a piece that cannot be read out of the manifest, so that it is fetched again. The caller holds writing.
func (r *Replica) readOrSetAside(s recording.Summary) ([]byte, error) {
	piece, err := r.readPiece(r.pathOf(s.Window))
	if err == nil || exhausted(err) {
		return piece, err
	}
	r.setAside(s.Window)
	r.change(func() {
		r.manifest.Remove(s.Window)
		r.lose(recording.Window(s.Window))
	})
	return nil, recording.ErrChanged
}

// Recover takes back the tails that a crash has left, and the lost pieces that can be read again, as after a passing fault of the disk, or from a backup.
func (r *Replica) Recover() error {
	r.writing.Lock()
	err := r.salvage()
	r.writing.Unlock()
	meta := r.Meta()
	if err != nil || meta.Lost == nil {
		return err
	}
	var entries []fs.DirEntry
	r.disk.watch(func() { entries, _ = os.ReadDir(r.dir) }) // or they stay lost
	for _, entry := range entries {
		name, aside := strings.CutSuffix(entry.Name(), asideSuffix)
		window, err := strconv.Atoi(strings.TrimSuffix(name, pieceSuffix))
		if err != nil || !meta.Lost.Has(window) || !aside && meta.Pieces.Has(window) { // that has only what came since the loss
			continue
		}
		piece, _ := r.readPiece(filepath.Join(r.dir, entry.Name())) // Parse fails too
		if samples, err := recording.Parse(piece); err != nil {
			continue
		} else if err := r.Add(window, samples); err != nil {
			return err
		}
		r.Update(func(m *Meta) { m.Cover(recording.Window(window)) })
	}
	return nil
}

// Package replica keeps one relay's copies of recordings on its disk. Each is a folder with a recording.json and a file for
// each piece. Files are synced and then renamed into place, so a crash leaves only whole ones.
package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

const (
	metaFile = "recording.json"
	// spareFile has the same, and is read if that is damaged.
	spareFile  = "spare.json"
	metaFormat = 1
)

// Meta is a copy's recording.json, and what it tells the other holders. Its slices and maps are replaced, and never changed.
type Meta struct {
	Format int `json:"format"`
	recording.Info
	// Since is when this copy was begun, in Unix milliseconds.
	Since int64 `json:"since"`
	// Restored is when it last came from a backup, likewise. It knows nothing of what followed that backup.
	Restored int64 `json:"restored,omitempty"`
	recording.Account
	// Pieces has the windows of which it has one.
	Pieces recording.Windows `json:"pieces,omitempty"`
	// Digest is of its pieces. Taken has, for each other holder, the last digest of which this copy has everything, or zero.
	Digest uint64                     `json:"digest,omitempty"`
	Taken  map[cluster.RelayID]uint64 `json:"taken,omitempty"`
	// Others has the Since of each other holder's copy.
	Others map[cluster.RelayID]int64 `json:"others,omitempty"`
	// Ahead has a least size of each other holder's copy that is well ahead of this one.
	Ahead map[cluster.RelayID]int64 `json:"ahead,omitempty"`
	// Short has the windows that it would cover, but for what it seeks.
	Short recording.Windows `json:"short,omitempty"`
	// ShortUnattended has those of them that would be Unattended.
	ShortUnattended recording.Windows `json:"short_unattended,omitempty"`
	// Doubted has the windows that it lacked when a copy was found gone which may have had them.
	Doubted recording.Windows `json:"doubted,omitempty"`
	// FromStart says that it covers the start. It is all that a release with no Account knows.
	FromStart bool `json:"from_start,omitempty"`
	// Announced says that the webhook has been told that it is ready, and Warned that it is incomplete.
	Announced bool `json:"announced,omitempty"`
	Warned    bool `json:"warned,omitempty"`
	// Erased is its Edition after the last Erase.
	Erased uint64 `json:"erased,omitempty"`
	// Losses counts the times that it has had to compare everything anew, since the relay started.
	Losses int `json:"-"`
	// presumed says that Upgrade has made its Account.
	presumed bool
}

// MostBytes allows for the few bytes more that the same samples take with other times.
func (m *Meta) MostBytes() int64 { return m.Bytes + 128*int64(m.Pieces.Count()) }

// Edition changes with its pieces, with what it lacks, its end, and with the number of its meeting's deleted captions.
func (m *Meta) Edition(retracted int) uint64 {
	return m.Digest + uint64(m.Lacking().Count()) + uint64(m.End.At) + uint64(retracted)<<32
}

// Upgrade gives an Account to the Meta of a release that kept none. It takes the copy's word, up to its end or else a time.
func (m *Meta) Upgrade(until time.Duration) {
	if m.State == recording.Ready {
		until = m.End.Time()
	}
	if m.FromStart && m.Covers == nil {
		m.Covers, m.presumed = recording.Before(until), true
	}
}

func (m *Meta) adopt(known Meta) {
	known.End = known.End.Or(m.End)
	m.Account, m.State = known.Account, known.State
}

// Replica is one copy. Any goroutine may call its methods. Meta and Update never wait for the disk.
type Replica struct {
	disk *Disk
	dir  string

	writing  sync.Mutex // held first. The manifest changes only under both locks.
	saved    Meta
	removed  bool
	unsaved  bool           // what is sought
	tailEnds [tailCount]int // the window after each one's last
	crashed  bool           // there may be tails from before the relay started

	mu       sync.Mutex
	meta     Meta
	manifest recording.Manifest
	epoch    uint64 // zero while the manifest is not in memory
	changed  []int  // windows, since the epoch began
	sought   recording.Manifest
	seeks    recording.Windows // of that
}

// Create begins a copy. It is on disk after the first Save or Add.
func (d *Disk) Create(meta Meta) *Replica {
	meta.Format = metaFormat
	return &Replica{disk: d, dir: filepath.Join(d.root, meta.ID), meta: meta}
}

func (d *Disk) open(id string) (*Replica, error) {
	meta, err := d.readMeta(id, metaFile)
	spare, noSpare := d.readMeta(id, spareFile)
	r := &Replica{disk: d, dir: filepath.Join(d.root, id), meta: meta}
	switch {
	case err != nil && (noSpare != nil || meta.Format > metaFormat):
		return nil, err
	case err != nil:
		r.meta = spare
	case noSpare == nil: // or both are written again
		r.saved = meta
	}
	r.meta.Upgrade(r.meta.Duration)
	if r.meta.presumed && spare.Since == meta.Since && spare.State.Over() && spare.End.Of == meta.End.Of { // after a rollback
		r.meta.adopt(spare)
		r.meta.Pieces = spare.Pieces
	}
	r.loadSought()
	r.crashed = !r.meta.State.Over()
	return r, nil
}

// sumField begins the file, unless an earlier release wrote it. Its value is the XXH3 of the lines that follow.
const sumField = `{"sum": `

// withSum replaces the first line.
func withSum(text []byte) []byte {
	_, rest, _ := bytes.Cut(text, []byte("\n"))
	return fmt.Appendf(nil, "%s\"%016x\",\n%s", sumField, xxh3.Hash(rest), rest)
}

func (d *Disk) readMeta(id, name string) (meta Meta, _ error) {
	text, err := os.ReadFile(filepath.Join(d.root, id, name))
	if err := cmp.Or(err, json.Unmarshal(text, &meta)); err != nil {
		return Meta{}, err
	}
	if bytes.HasPrefix(text, []byte(sumField)) && !bytes.Equal(text, withSum(text)) {
		return Meta{}, fmt.Errorf("%s is damaged", name)
	}
	if meta.Format != metaFormat || meta.ID != id {
		return meta, fmt.Errorf("it has format %d and the id %q", meta.Format, meta.ID)
	}
	return meta, nil
}

// Meta may be ahead of the disk, but tells of no piece that is not synced.
func (r *Replica) Meta() Meta {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.meta
}

// Update changes the Meta in memory.
func (r *Replica) Update(change func(*Meta)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.meta)
	if short := r.seeks.Within(r.meta.Covers); short != nil {
		r.meta.ShortUnattended = r.meta.ShortUnattended.With(short.Without(r.meta.Short)).Without(short.Without(r.meta.Unattended))
		r.meta.Short = r.meta.Short.With(short)
		r.meta.Lose(short)
	}
	r.meta.FromStart = r.meta.Covers.Has(0)
}

// SetTaken changes one entry of Taken.
func (m *Meta) SetTaken(holder cluster.RelayID, digest uint64) {
	taken := map[cluster.RelayID]uint64{}
	maps.Copy(taken, m.Taken)
	taken[holder], m.Taken = digest, taken
}

// Save writes the Meta if it has changed. Its totals are left to lag while the recording is live.
func (r *Replica) Save() error {
	r.writing.Lock()
	defer r.writing.Unlock()
	return r.save()
}

func (r *Replica) save() error {
	if r.removed {
		return recording.ErrNotFound
	}
	if err := r.saveSought(); err != nil {
		return err
	}
	if meta := r.Meta(); meta.End != r.saved.End || !meta.State.Over() {
		if err := r.load(); err != nil {
			return err
		}
		r.change(func() {})
	}
	meta, saved := r.Meta(), r.saved
	holes := recording.Before(max(saved.Covers.End(), saved.Pieces.End())).Without(saved.Covers) // the pieces do not show that one is filled
	silences := meta.Covers.Without(meta.Pieces).Without(saved.Covers)
	if meta.State == recording.Live && len(meta.Taken) == len(saved.Taken) && holes.Within(meta.Covers) == nil && silences == nil {
		saved.Digest, saved.Duration, saved.Bytes, saved.Taken = meta.Digest, meta.Duration, meta.Bytes, meta.Taken
		saved.Pieces, saved.Covers, saved.Ahead = meta.Pieces, meta.Covers, meta.Ahead
	}
	if reflect.DeepEqual(meta, saved) {
		return nil
	}
	text, _ := json.MarshalIndent(meta, "", "  ") // of plain data
	for _, name := range []string{metaFile, spareFile} {
		if err := r.disk.write(filepath.Join(r.dir, name), withSum(text)); err != nil {
			return err
		}
	}
	r.saved = meta
	return nil
}

// Remove deletes the copy for good. Its recording.json goes last, so that a crash leaves no piece that nobody knows of.
func (r *Replica) Remove() error {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.removed = true
	entries, _ := os.ReadDir(r.dir) // RemoveAll fails too
	var err error
	for _, entry := range entries {
		if entry.Name() != metaFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(r.dir, entry.Name())))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(r.dir)
}

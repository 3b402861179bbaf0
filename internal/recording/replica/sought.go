package replica

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/pack"
	"trunkline/internal/recording"
)

// A recorder covers each window that it attends, whatever a thin trunk sheds. So a copy also keeps its shortfall against each
// piece that it has heard of, which outlasts the copy that had the piece. It does not cover such a window until it has those runs.

// soughtFile has an XXH3 of the rest, and those runs as a manifest.
const soughtFile = "sought"

// Seek takes note of other copies' pieces, and of what they seek. The next Save keeps that.
func (r *Replica) Seek(pieces []recording.Summary) error {
	if len(pieces) == 0 {
		return nil
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := r.load(); err != nil {
		return err
	}
	for _, theirs := range pieces {
		known, _ := r.sought.Find(theirs.Window)
		fresh := slices.DeleteFunc(r.manifest.Shortfall(theirs), func(run recording.Run) bool { return slices.Contains(known.Runs, run) })
		if len(fresh) > 0 {
			r.unsaved = true
			r.Update(func(*Meta) {
				r.sought.Put(recording.Summary{Window: theirs.Window, Runs: append(fresh, known.Runs...)})
				r.seeks, r.changed = r.seeks.With(recording.Window(theirs.Window)), append(r.changed, theirs.Window)
			})
		}
	}
	return nil
}

// SeekTrace is Seek for what a trace stands for.
func (r *Replica) SeekTrace(t recording.Trace) error {
	var sought recording.Manifest
	if err := r.read(func() { sought = r.manifest.Sought(t) }); err != nil {
		return err
	}
	return r.Seek(sought)
}

// review covers those of some windows in which all that was sought has come. The caller holds writing.
func (r *Replica) review(near recording.Windows) {
	for _, s := range slices.Clone(r.sought) {
		if !near.Has(s.Window) || len(r.manifest.Shortfall(s)) > 0 {
			continue
		}
		r.Update(func(m *Meta) {
			r.sought.Remove(s.Window)
			window := recording.Window(s.Window)
			m.Close(window.Within(m.Short))
			m.Cover(window.Within(m.Short).Without(m.ShortUnattended))
			r.seeks, m.Short, m.ShortUnattended = r.seeks.Without(window), m.Short.Without(window), m.ShortUnattended.Without(window)
		})
		r.unsaved = r.unsaved || r.seeks == nil // until then the file may have too much
	}
}

// loadSought does without a file that is damaged, since the other copies tell of theirs.
func (r *Replica) loadSought() {
	var data []byte
	r.disk.watch(func() { data, _ = os.ReadFile(filepath.Join(r.dir, soughtFile)) })
	file := pack.NewReader(data)
	if sum := file.Uint64(); file.OK() && sum == xxh3.Hash(data[8:]) {
		r.Update(func(*Meta) {
			r.sought = recording.ReadManifest(&file)
			r.seeks = r.sought.Windows()
		})
	}
}

func (r *Replica) saveSought() error {
	if !r.unsaved {
		return nil
	}
	runs := r.sought.Append(nil)
	err := r.disk.write(filepath.Join(r.dir, soughtFile), pack.Writer{}.Uint64(xxh3.Hash(runs)).Fixed(runs))
	r.unsaved = err != nil
	return err
}

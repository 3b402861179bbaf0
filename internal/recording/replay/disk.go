package replay

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// diskBudget holds over three hours at 2.5 Mbps, and a region has it once for each relay.
	diskBudget = 4 << 30
	// DiskReserve is left free for what cannot be fetched again.
	DiskReserve = 1 << 30
	// idleLife is how long a recording that nobody watches stays on the disk.
	idleLife = 24 * time.Hour
)

// FreeBytes is the room on a folder's disk, or zero if that cannot be told.
func FreeBytes(folder string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(folder, &stat) != nil {
		return 0
	}
	return int64(stat.Bavail * uint64(stat.Bsize))
}

// title names a recording.
type title struct{ meeting, id string }

// diskCache keeps each recording's pieces in a file with no name, so a relay that ends leaves nothing behind.
// Any failure is a miss.
type diskCache struct {
	folder string
	budget int64

	mu    sync.Mutex
	files map[title]*cacheFile
	used  int64
}

type cacheFile struct {
	*os.File
	size    int64
	extents map[string][2]int64
	usedAt  time.Time
}

func (d *diskCache) get(of title, name string) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	file := d.files[of]
	if file == nil {
		return nil
	}
	file.usedAt = time.Now()
	extent := file.extents[name]
	data := make([]byte, extent[1])
	if _, err := file.ReadAt(data, extent[0]); err != nil {
		return nil
	}
	return data
}

func (d *diskCache) put(of title, name string, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := int64(len(data))
	if !d.makeRoom(size) {
		return
	}
	file := d.files[of]
	if file == nil {
		made, err := os.CreateTemp(d.folder, "replay-")
		if err != nil {
			return
		}
		_ = os.Remove(made.Name()) // it has just been made
		file = &cacheFile{File: made, extents: map[string][2]int64{}, usedAt: time.Now()}
		d.files[of] = file
	}
	if _, err := file.WriteAt(data, file.size); err == nil {
		file.extents[name] = [2]int64{file.size, size}
		file.size, d.used = file.size+size, d.used+size
	}
}

// makeRoom drops the recordings that were watched longest ago.
func (d *diskCache) makeRoom(size int64) bool {
	for d.used+size > d.budget || FreeBytes(d.folder) < DiskReserve+size {
		if len(d.files) == 0 {
			return false
		}
		d.drop(slices.MinFunc(slices.Collect(maps.Keys(d.files)), func(a, b title) int { return d.files[a].usedAt.Compare(d.files[b].usedAt) }))
	}
	return true
}

func (d *diskCache) drop(of title) {
	if file := d.files[of]; file != nil {
		_ = file.Close() // nothing in it is needed
		d.used -= file.size
		delete(d.files, of)
	}
}

// sweep drops what is idle or unwanted, and gives room back to a disk that has filled.
func (d *diskCache) sweep(unwanted func(title) bool) {
	d.mu.Lock()
	d.makeRoom(0)
	idle := map[title]bool{}
	for of, file := range d.files {
		idle[of] = time.Since(file.usedAt) > idleLife
	}
	d.mu.Unlock()
	for of, isIdle := range idle {
		if isIdle || unwanted(of) {
			d.mu.Lock()
			d.drop(of)
			d.mu.Unlock()
		}
	}
}

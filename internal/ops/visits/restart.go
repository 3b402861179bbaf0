package visits

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"
)

// written has the end of each record, by its id, that a relay wrote as it stopped. Its client may yet resume,
// and the rest of the visit then begins there.
type written map[string]time.Time

func (b *Book) writtenPath() string { return filepath.Join(b.config.Dir, "visits-written.json") }

// saveWritten keeps the unclaimed ends of earlier processes too, unless their clients have had the time to resume and to claim them.
func (b *Book) saveWritten(records []Record) {
	ends := written{}
	b.mu.Lock()
	if time.Since(b.startedAt) < 2*b.config.ResumeSpan {
		maps.Copy(ends, b.written)
	}
	b.mu.Unlock()
	for _, record := range records {
		ends[record.ID] = record.Left
	}
	if b.config.Dir == "" || len(ends) == 0 {
		return
	}
	text, _ := json.Marshal(ends) // it is plain data
	b.warnOfOverlap(os.WriteFile(b.writtenPath(), text, 0o600))
}

// takeWritten removes the file, which says nothing of what this process will have written when it ends.
func (b *Book) takeWritten() (ends written) {
	if b.config.Dir == "" {
		return nil
	}
	text, err := os.ReadFile(b.writtenPath())
	if err == nil {
		err = errors.Join(json.Unmarshal(text, &ends), os.Remove(b.writtenPath()))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		b.warnOfOverlap(err)
	}
	return ends
}

func (b *Book) warnOfOverlap(err error) {
	if err != nil {
		b.config.Log.Warn("the records of visits that span a restart may overlap", "cause", err)
	}
}

package visits

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// written has the end of each record, by its id, that a relay wrote as it stopped. Its client may yet resume,
// and the rest of the visit then begins there.
type written map[string]time.Time

func (b *Tracker) writtenPath() string { return filepath.Join(b.config.Dir, "visits-written.json") }

// saveWritten brings the file up to date, with the records of a stop if there are any. An end stays
// until it is claimed, or its client has had the time to resume and to claim it.
func (b *Tracker) saveWritten(records []Record) {
	b.mu.Lock()
	if time.Since(b.startedAt) >= 2*b.config.ResumeSpan {
		clear(b.written)
	}
	for _, record := range records {
		b.written[record.ID] = record.Left
	}
	var text []byte
	if len(records) > 0 || len(b.written) != b.saved {
		text, _ = json.Marshal(b.written) // it is plain data
	}
	b.saved = len(b.written)
	b.mu.Unlock()
	if b.config.Dir != "" && text != nil {
		b.warnOfOverlap(os.WriteFile(b.writtenPath(), text, 0o600))
	}
}

func (b *Tracker) readWritten() written {
	ends := written{}
	if b.config.Dir == "" {
		return ends
	}
	text, err := os.ReadFile(b.writtenPath())
	if err == nil {
		err = json.Unmarshal(text, &ends)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		b.warnOfOverlap(err)
	}
	if ends == nil { // the file said null
		return written{}
	}
	return ends
}

func (b *Tracker) warnOfOverlap(err error) {
	if err != nil {
		b.config.Log.Warn("the records of visits that span a restart may overlap", "cause", err)
	}
}

package relay

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"trunkline/internal/sys/durable"
)

// keepFile, in the data directory, says for how long the relay last kept recordings.
const keepFile = "keep-recordings"

var errCutKeepDays = errors.New("the file ends in a keep_days that would delete recordings sooner: if it is whole, end it with a new line")

func (r *Relay) savedKeepDays() (time.Duration, error) {
	text, _ := os.ReadFile(filepath.Join(r.self.DataDir, keepFile)) // or it does not parse
	return time.ParseDuration(string(text))
}

// guardKeepDays has a start leave out a number that a reload would refuse.
func (r *Relay) guardKeepDays() {
	if before, err := r.savedKeepDays(); err == nil && r.cluster.Load().MayCutKeepDays(before) {
		r.log.Error("this relay keeps recordings for as long as before", "cause", errCutKeepDays)
		c := *r.cluster.Load()
		c.Source = new(*c.Source)
		c.KeepRecordings, c.Source.KeepRecordings = before, &before
		r.cluster.Store(&c)
	}
	r.saveKeepDays()
}

func (r *Relay) saveKeepDays() {
	keep := r.cluster.Load().KeepRecordings
	if saved, err := r.savedKeepDays(); err != nil || saved != keep {
		_ = durable.Replace(filepath.Join(r.self.DataDir, keepFile), []byte(keep.String())) // the status tells of a disk that fails
	}
}

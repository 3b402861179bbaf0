package relay

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/sys/durable"
)

// These, in the data directory, say for how long the relay last kept recordings, and by a file of which epoch.
const keepFile, epochFile = "keep-recordings", "keep-recordings-epoch"

var (
	errCutKeepDays = errors.New("the file ends in a keep_days that would delete recordings sooner: if it is whole, end it with a new line")
	errOldKeepDays = errors.New("the file is of an earlier epoch, and would delete recordings sooner: to go back, raise its epoch")
)

func (r *Relay) savedEpoch() uint64 {
	text, _ := os.ReadFile(filepath.Join(r.self.DataDir, epochFile)) // or it does not parse
	epoch, _ := strconv.ParseUint(string(text), 10, 32)              // or it is zero
	return epoch
}

func (r *Relay) savedKeepDays() (time.Duration, error) {
	text, _ := os.ReadFile(filepath.Join(r.self.DataDir, keepFile)) // or it does not parse
	return time.ParseDuration(string(text))
}

// guardKeepDays has a start leave out a number that a reload would refuse.
func (r *Relay) guardKeepDays() {
	defer r.saveKeepDays()
	r.pastEpoch = r.savedEpoch()
	before, unsaved := r.savedKeepDays()
	c, cause := *r.cluster.Load(), errCutKeepDays
	switch {
	case unsaved != nil || c.Source == nil || !c.DeletesSooner(before):
		return
	case r.checkOldKeepDays(&c, before) != nil:
		cause = errOldKeepDays
	case !c.MayCutKeepDays(before):
		return
	}
	r.log.Error("this relay keeps recordings for as long as before", "cause", cause)
	c.Source = new(*c.Source)
	c.KeepRecordings, c.Source.KeepRecordings = before, &before
	r.cluster.Store(&c)
}

func (r *Relay) checkOldKeepDays(c *config.Cluster, before time.Duration) error {
	if uint64(c.Layout.Epoch) < r.pastEpoch && c.DeletesSooner(before) {
		return errOldKeepDays
	}
	return nil
}

func (r *Relay) saveKeepDays() {
	keep, epoch := r.cluster.Load().KeepRecordings, uint64(r.cluster.Load().Layout.Epoch)
	if epoch > r.savedEpoch() {
		_ = durable.Replace(filepath.Join(r.self.DataDir, epochFile), strconv.AppendUint(nil, epoch, 10)) // as below
	}
	if saved, err := r.savedKeepDays(); err != nil || saved != keep {
		_ = durable.Replace(filepath.Join(r.self.DataDir, keepFile), []byte(keep.String())) // the status tells of a disk that fails
	}
}

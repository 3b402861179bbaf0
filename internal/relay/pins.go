package relay

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"trunkline/internal/base/tagged"
	"trunkline/internal/store/disklog"
	"trunkline/protocol"
)

// In an early release a cluster of one relay kept its pins in a log of one frame, with an item for each.
const (
	oldPinsPath = "pins/pins.log"
	oldPinTag   = 1

	oldPinMeeting, oldPinVersion, oldPinSource = 1, 2, 3
)

// importPins moves those pins into the ledger, and deletes the log once all are saved there. A log that is damaged or is a
// copy may be old, and counts as none.
func (r *Relay) importPins(dir string) {
	path := filepath.Join(dir, oldPinsPath)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return
	}
	log, contents, err := disklog.Open(path)
	if err != nil {
		r.log.Warn("an early release's pins cannot be read", "error", err)
		return
	}
	_ = log.Close() // nothing was written
	var unsaved atomic.Int64
	saved := func() {
		if unsaved.Add(-1) == 0 {
			_ = os.RemoveAll(filepath.Dir(path)) // or the next start imports the same versions again
		}
	}
	unsaved.Add(1)
	defer saved()
	if contents.Corrupt || contents.Copied || len(contents.Frames) == 0 {
		return
	}
	pins, _ := tagged.Parse(contents.Frames[0]) // the log has checked it
	for pin := range pins.Messages(oldPinTag) {
		unsaved.Add(1)
		r.moderation.ImportPin(pin.Text(oldPinMeeting), pin.Uint(oldPinVersion), protocol.SourceID(pin.Uint32(oldPinSource)), saved)
	}
}

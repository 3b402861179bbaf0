package relay

import (
	"log/slog"
	"path/filepath"

	"trunkline/internal/store/disklog"
)

// pinsPath is where a cluster of one relay keeps its pins, within its data directory.
const pinsPath = "pins/pins.log"

// pinLog is a log of one frame. A relay starts though it cannot open that, as on a full disk, and each save tries again.
type pinLog struct {
	path string
	log  *disklog.Log
}

// openPinLog also returns the frame. A log that is damaged or is a copy may be old, and counts as none.
func openPinLog(dir string, logger *slog.Logger) (*pinLog, []byte) {
	path := filepath.Join(dir, pinsPath)
	log, contents, err := disklog.Open(path)
	if err != nil {
		logger.Warn("saved pins cannot be read", "error", err)
	}
	if contents.Corrupt || contents.Copied || len(contents.Frames) == 0 {
		return &pinLog{path, log}, nil
	}
	return &pinLog{path, log}, contents.Frames[0]
}

func (p *pinLog) Save(data []byte, _ bool) (err error) {
	if p.log == nil {
		p.log, _, err = disklog.Open(p.path)
		if err != nil {
			return err
		}
	}
	return p.log.Replace(data)
}

func (p *pinLog) Close() error {
	if p.log == nil {
		return nil
	}
	return p.log.Close()
}

package moderation

import (
	"os"
	"path/filepath"
)

// HasUsed reports whether a store has run on a data directory.
func HasUsed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, filepath.Dir(logPath)))
	return err == nil
}

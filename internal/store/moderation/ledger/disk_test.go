package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"trunkline/internal/store/disklog"
)

// A relay of the last release with link protocol 3 wrote the file.
func TestTheLogOfLinkProtocol3OpensWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rulings.log")
	sample, readErr := os.ReadFile("testdata/link3.log")
	writeErr := os.WriteFile(path, sample, 0o600)
	log, contents, err := disklog.Open(path)
	if err = errors.Join(readErr, writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	w := newWorld(t, 1, 1, 1)
	w.relays[0].disk = contents.Frames
	w.start(w.relays[0])
	var got []Question
	for _, ruling := range w.relays[0].node.Rulings("all-hands") {
		if ruling.Yes {
			got = append(got, ruling.Question)
		}
	}
	if !slices.Equal(got, []Question{removal("mallory"), {"all-hands", "Zoë", MicrophoneMuted}, {"all-hands", "bo", OnStage}}) {
		t.Errorf("it holds %v", got)
	}
}

package moderation

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// The first release of format 1 wrote the file in testdata, and it must never change. Its clock said
// 1 January 2200, so that no ruling has expired.
func TestFormat1IsStillRead(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "moderation", "rulings.log")
	sample, err := os.ReadFile("testdata/format1.log")
	if err = errors.Join(err, os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, sample, 0o600)); err != nil {
		t.Fatal(err)
	}
	store, err := Open(Config{Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}, Self: 1, Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()

	ruled := time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		meeting, subject string
		issued           time.Time
		want             Standing
	}{
		{"all-hands", "removed", ruled, Standing{Barred: protocol.Removed}},
		{"all-hands", "readmitted", ruled, Standing{}},
		{"all-hands", "staged", ruled, Standing{Role: protocol.Speaker, given: protocol.Speaker}},
		{"all-hands", "sent back", ruled, Standing{Role: protocol.Audience, SentBack: true, given: protocol.Audience}},
		{"all-hands", "Zoë", ruled, Standing{Muted: []protocol.Kind{protocol.Microphone}}},
		{"all-hands", "dark", ruled, Standing{Muted: []protocol.Kind{protocol.Camera}}},
		{"all-hands", "private", ruled, Standing{Muted: []protocol.Kind{protocol.Screen}}},
		{"over", "anybody", ruled, Standing{Barred: protocol.MeetingEnded}},
		{"over", "anybody", ruled.Add(time.Minute), Standing{}},
	} {
		c.want.generation = store.Generation(c.meeting)
		c.want.began = c.want.generation
		if got := store.Standing(token.Claims{Meeting: c.meeting, Subject: c.subject, Issued: c.issued}); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s in %s: got %+v, want %+v", c.subject, c.meeting, got, c.want)
		}
	}
}

package bucket

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/recording"
)

// The release "Offices and recordings" put testdata into SeaweedFS: 3 s of a tone, and of H.264 at 10 frames a second.
func TestARecordAndAManifestOfFormat1Open(t *testing.T) {
	store := httptest.NewServer(http.FileServer(http.Dir("testdata")))
	defer store.Close()
	b, err := New(config.BucketTarget{Host: store.Listener.Addr().String(), Bucket: "shows", Region: "east", Prefix: "recordings/"})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	record, unread := b.Record(t.Context(), recording.Info{Meeting: "all-hands", ID: "20270108-212120-1ab1f24b"})
	manifest, err := b.Manifest(t.Context(), record)
	if err := errors.Join(unread, err); err != nil {
		t.Fatal(err)
	}
	index, counts := manifest.Index(record.End, recording.Ledger{}), map[recording.Track]int{}
	if record.State != recording.Ready || index.Duration != record.Duration || index.Bytes != record.Bytes || len(index.Chapters) != 1 {
		t.Errorf("the record is %+v, and the index %+v", record, index)
	}
	for _, entry := range index.Pieces {
		edit, badName := recording.ParseName(entry.Name)
		stored, unread := b.Piece(t.Context(), record.Info, edit.Window, edit.Hash)
		played, badEdit := edit.Apply(stored)
		samples, err := recording.Parse(played)
		if err := errors.Join(badName, unread, badEdit, err); err != nil {
			t.Fatal(err)
		}
		for _, s := range samples {
			counts[s.Track]++
		}
		if len(played) != len(stored) {
			t.Errorf("%d bytes of %d are played", len(played), len(stored))
		}
	}
	if counts[recording.Camera] != 32 || counts[recording.Voice] != 128 {
		t.Errorf("its tracks have %v samples", counts)
	}
}

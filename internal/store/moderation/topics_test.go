package moderation

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Release 93fcb809 wrote the file, at the date that this store is given.
func TestALogWithTopicsUpTo16OpensWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rulings.log")
	sample, readErr := os.ReadFile("testdata/topics16.log")
	writeErr := os.WriteFile(path, sample, 0o600)
	log, contents, err := disklog.Open(path)
	if err = errors.Join(readErr, writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	store, err := New(Config{Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}, Self: 1}, Driver{
		Now: func() mono.Time { return 1 }, Date: func(mono.Time) ledger.Date { return 1799442683653 }, Random: rand.New(rand.NewPCG(1, 1)), Wake: func() {},
	}, contents, disklog.Contents{})
	if err != nil {
		t.Fatal(err)
	}

	bo, live := store.Standing(token.Claims{Meeting: "all-hands", Subject: "bo"}), store.Recording("all-hands")
	access, _, accessErr := store.Document("all-hands", SetAccess)
	pin, pinErr := store.Read("all-hands", &protocol.Message{Type: protocol.PinFloor})
	for what, holds := range map[string]bool{
		"the ending":      store.Generation("over") != store.Generation("all-hands"),
		"the pin":         pinErr == nil && pin.Yes && pin.Pin.Source == 7,
		"the rehearsal":   store.Backstage("rehearsal"),
		"going live":      !store.Backstage("all-hands"),
		"a lowered hand":  bo.LoweredUpTo != 0,
		"the event":       bo.Event != nil && bo.Event.Title == "Zoë's year" && bo.Event.Record,
		"the access list": accessErr == nil && string(access) == `{"hosts":["`+strings.Repeat("a", 600)+`"]}`,
		"the recording":   live.ID == "20270108-211122-4621a384" && live.Region == "east",
		"its audience":    store.AudienceOf(live.Info) == recording.Everybody,
		"a deletion":      store.Deleted("all-hands", "20270101-090000-1a2b3c4d"),
	} {
		if !holds {
			t.Error("it lacks", what)
		}
	}
}

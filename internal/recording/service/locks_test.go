package service_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/recording/service"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// The store reads its clock under its lock. Here it tells of a ruling each time.
func TestARecorderStartsThoughARulingComesWheneverItAsksTheStore(t *testing.T) {
	borrowed := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}).Relays["east-1"].Recordings().Config
	layout, _, _ := borrowed.Backbone.InReach()
	var told atomic.Pointer[service.Service]
	store, err := moderation.New(moderation.Config{Layout: layout, Self: borrowed.Self}, moderation.Driver{
		Now: func() mono.Time {
			if s := told.Load(); s != nil {
				s.Ruled("m", nil)
			}
			return mono.Now()
		},
		Date: func(mono.Time) ledger.Date { return ledger.DateOf(time.Now()) }, Random: rand.New(rand.NewPCG(1, 2)), Save: func(quorum.Commit) {}, Wake: func() {},
	}, disklog.Contents{}, disklog.Contents{})
	if err != nil {
		t.Fatal(err)
	}
	borrowed.Moderation, borrowed.Dir = store, t.TempDir()
	s, done := service.Start(borrowed), make(chan struct{})
	told.Store(s)
	go func() {
		defer close(done)
		s.Record(recording.Info{ID: recording.NewID(time.Now(), 1), Meeting: "m", Started: time.Now()})
		told.Store(nil)
		s.Close()
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the store and the service wait for each other")
	}
}

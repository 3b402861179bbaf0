package moderation

import (
	"errors"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

func TestThereIsNoBackstageBesideAnOlderRelay(t *testing.T) {
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1, Name: "new"}, {ID: 2, Name: "old"}}}}}
	written := make(chan []byte, 1)
	store, err := Open(Config{Layout: layout, Self: 1, Dir: t.TempDir(), SendRulings: func(_ cluster.RelayID, payload []byte) {
		select {
		case written <- payload:
		default:
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	submit := func(m protocol.Message) error {
		return store.Submit(Request{Meeting: "m", Message: &m}, func(Outcome) {})
	}

	const tagKind, kindDate = 1, 5
	store.HandleRulings(2, tagged.Writer{}.Uint(tagKind, kindDate))
	for _, m := range []protocol.Message{{Type: protocol.GoBackstage}, {Type: protocol.SetEvent, Event: &protocol.Event{}}} {
		if err := submit(m); !errors.Is(err, ErrInvalid) || !strings.HasSuffix(err.Error(), ": old") {
			t.Errorf("%s gets %v", m.Type, err)
		}
	}
	if err := errors.Join(submit(protocol.Message{Type: protocol.GoLive}), submit(protocol.Message{Type: protocol.SetEvent, Event: &protocol.Event{Open: true}})); err != nil {
		t.Error(err)
	}
	store.HandleRulings(2, <-written) // as this release writes
	if err := submit(protocol.Message{Type: protocol.GoBackstage}); err != nil {
		t.Error("after the upgrade:", err)
	}
}

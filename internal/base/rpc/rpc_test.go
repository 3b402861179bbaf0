package rpc

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

func TestPatienceCountsFromTheLastPiece(t *testing.T) {
	e, now := New(func(cluster.RelayID, []byte) {}, nil), mono.Time(time.Hour)
	var endedAt mono.Time
	e.Ask(now, Call{1, 7}, Question{Text: func() []byte { return nil }, Patience: time.Second, Done: func(now mono.Time, _ Packed, err error) {
		if errors.Is(err, ErrSilent) {
			endedAt = now
		}
	}})
	now = e.Advance(now)
	e.Receive(now, 1, []byte{kindPiece, 7, 0, 2, '!'})
	for at := now; at != mono.Never; {
		at = e.Advance(at)
	}
	if endedAt != now.Add(time.Second) || e.Calls() != 0 {
		t.Errorf("it ended %v after the piece, with %d calls left", endedAt.Sub(now), e.Calls())
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{kindRequest, 7, 0, '?'})
	f.Add([]byte{kindPiece, 7, 0, 1, '!'})
	f.Add([]byte{kindPiece, 7, 3, 1, '!'})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var e *Endpoint
		e = New(func(cluster.RelayID, []byte) {}, func(now mono.Time, call Call, _ []byte) { e.Answer(now, call, Pack(nil)) })
		e.Ask(1, Call{1, 7}, Question{Text: func() []byte { return nil }, Done: func(mono.Time, Packed, error) {}})
		e.Receive(1, 1, datagram)
		if a := e.asking.Get(Call{1, 7}); a != nil && len(a.pieces) > maxPieces {
			t.Errorf("an answer of %d pieces was let through", len(a.pieces))
		}
	})
}

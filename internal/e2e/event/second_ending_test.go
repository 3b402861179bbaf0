package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

func (w *world) refusalOf(relay, signed string) protocol.Reason {
	return w.Dial(relay).Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed}).Reason
}


func TestAnEndingThatNamesNoMeetingEndsTheNextToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		next := w.attend("east-1", w.Token("next", token.Host))
		w.api("west-2", "DELETE ", "", http.StatusAccepted)
		if w.heal(); next.Err() == nil {
			t.Error("it goes on")
		}
	})
}

func TestTheNextMeetingsOwnEndingIsNoRepeatOfOneBeyondACut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.attend("west-1", w.Token("former", token.Host))
		w.endBeyondACut()
		next := w.attend("east-1", w.Token("next", token.Host))
		w.ok(former.EndMeeting(t.Context()))
		time.Sleep(2 * time.Second)
		far := w.attend("west-1", w.Token("far", token.Audience))
		w.ok(next.EndMeeting(t.Context()))
		if w.heal(); far.Err() == nil {
			t.Error("it goes on")
		}
	})
}

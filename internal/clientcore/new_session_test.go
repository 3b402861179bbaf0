package clientcore

import (
	"testing"

	"trunkline/protocol"
)

func TestANewSessionIsTakenAndResumed(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.ResumeToken, Resume: "renewed"})
		w.tellHome(protocol.Message{Type: protocol.ResumeToken, Resume: "new", NewSession: true})
		w.run(soon)
		w.take(protocol.Join)
		w.crash("east-1")
		w.run(soon)
		if taken, joins := w.take(protocol.SessionTaken), w.take(protocol.Join); len(taken) != 1 || len(joins) != 1 || joins[0].Resume != "new" || !joins[0].NewSession {
			t.Errorf("it took %d sessions, and its resumes are %+v", len(taken), joins)
		}
	})
}

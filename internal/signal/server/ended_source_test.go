package server_test

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/protocol"
)

func TestAJoinSaysInWhichIncarnationASourceEnded(t *testing.T) {
	c := start(t, 1, config.Limits{})
	viewer, resume := attend(c)
	bo := speak(t, as(c, "east-1", "bo", token.Speaker))
	again := as(c, "east-1", "bo", token.Speaker)
	again.Resume = bo.ResumeToken()
	viewer.Next("the camera", func(m protocol.Message) bool { return len(m.Sources) > 0 })
	bo.Close()
	check(t, speak(t, again).Leave(t.Context()))
	if end := viewer.Next("its end", func(m protocol.Message) bool { return len(m.Gone) > 0 }); end.GoneIn[bo.ID] != 2 {
		t.Errorf("it ended in %v", end.GoneIn)
	}

	cy := speak(t, as(c, "east-1", "cy", token.Speaker))
	viewer.Next("another camera", func(m protocol.Message) bool { return len(m.Sources) > 0 && m.Sources[0].ID == cy.ID })
	join := attendee(c, resume)
	join.Gone, join.GoneIn = []protocol.SourceID{cy.ID}, map[protocol.SourceID]uint32{cy.ID: 2}
	join.View = view(1)
	moved := c.Dial("east-1")
	moved.Must(join)
	if list := moved.Expect(protocol.Sources); !list.Full || len(list.Sources) > 0 {
		t.Errorf("it is told of %+v", list.Sources)
	}
}

package server_test

import (
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAResumeTakesThePlaceOfItsOwnConnection(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]config.Limits{"of attendees": {MaxAttendees: 1}, "of its subject": {MaxConnectionsPerSubject: 1}} {
		relaytest.Run(t, name, func(t *testing.T) {
			c := start(t, 1, limits)
			gone, otherSession := attend(c)
			_ = gone.Socket.CloseNow()
			old := c.Dial("east-1")
			relaytest.Await(t, "a free place", func() bool { return old.Ask(attendee(c, "")).Type == protocol.Ack })

			wantReason(t, c.Dial("east-1").Ask(attendee(c, otherSession)), protocol.Full)
			c.Dial("east-1").Must(attendee(c, old.Expect(protocol.Answer).Resume))
			wantReason(t, old.Expect(protocol.Closed), protocol.Superseded)
			wantReason(t, c.Dial("east-1").Ask(attendee(c, "")), protocol.Full)
		})
	}
}

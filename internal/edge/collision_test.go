package edge

import (
	"errors"
	"testing"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestASenderDoesNotDisplaceAnothersSourceOfItsID(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, false)
	s.node.Request(s.now, 1, feed.Publish{Source: feed.Source{Meeting: room, ID: 1, Incarnation: 1, Participant: "ada", FullName: "trunkline#ada"}})
	s.report(0)
	s.send(1, 3000, true, 0x10, 0)
	if err := s.client.Err(); !errors.Is(err, feed.ErrIDTaken) || len(s.passed) > 0 {
		t.Errorf("%d of its packets have passed, and its connection has the error %v", len(s.passed), err)
	}
	s.client.Publish(nil)
	s.report(0)
	if listed := s.client.meeting.directory.Listed; len(listed) != 1 || listed[0].Participant != "ada" {
		t.Errorf("the list has %d sources, and not ada's alone", len(listed))
	}
}

func TestOnlyTheSenderThatIsDisplacedDrawsAgain(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, false)
	s.send(1, 3000, true, 0x10, 0)
	s.report(0)
	own := s.client.meeting.directory.Listed[0]
	for _, sender := range []feed.Sender{{Participant: "ada"}, own.Sender()} {
		s.shard.Handle(s.now, feed.Displaced{Source: own.Key, Sender: sender})
		if err := s.client.Err(); errors.Is(err, feed.ErrIDTaken) != (sender == own.Sender()) {
			t.Errorf("once %q is displaced, the connection has the error %v", sender, err)
		}
	}
}

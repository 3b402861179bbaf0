package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/directory"
	"trunkline/protocol"
)

// fullMeetingMoves takes a camera that waits backstage, and then the one that has the only place. It returns that room.
func fullMeetingMoves(t *testing.T) *directory.Meeting {
	w := newWorld(t)
	w.newShard(1)
	in := w.addCamera(1, 1)
	w.run(time.Second)
	listed := w.directory[1]
	listed.Since = 1234
	w.shard.Handle(w.now, listed)
	waiting := w.addCamera(2, 1)
	w.run(time.Second)
	waiting.client.SetPhase(w.now, media.Rehearsing, []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 2, Incarnation: 1}})
	w.run(2 * time.Second)
	in.client.SetPhase(w.now, media.Rehearsing, []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1}})
	w.run(2 * time.Second)
	return in.client.meeting.directory
}

func TestASourceThatWasInIsNotRefusedInAnotherRoom(t *testing.T) {
	if e := fullMeetingMoves(t).Find(1); e == nil || !e.Listed {
		t.Error("it is not listed backstage")
	}
}

func TestASourceThatWaitedWaitsOnInAnotherRoom(t *testing.T) {
	if listed := len(fullMeetingMoves(t).Listed); listed > 1 {
		t.Errorf("%d sources are over the limit of one", listed)
	}
}

package signalling

import (
	"time"

	"trunkline/protocol"
)

// floorGrace is how long the floor must look vacant before a guest takes it. A relay that has just
// begun to serve a meeting needs up to a round trip across the cluster to hear who speaks.
const floorGrace = 700 * time.Millisecond

// floorSeeker follows a meeting's notices for a sender that has no way to ask for the floor.
type floorSeeker struct {
	own         protocol.SourceID // zero for a guest that sends no video
	participant string

	listed  bool
	speaker protocol.SourceID
	// earlier are the participant's sources from before own. One may be of an encoder that has crashed
	// and come back, and would hold the floor until it timed out.
	earlier map[protocol.SourceID]bool
}

func (f *floorSeeker) mayTake() bool { return f.listed && (f.speaker == 0 || f.earlier[f.speaker]) }

func (f *floorSeeker) note(m *protocol.Message) {
	if f.own == 0 {
		return
	}
	if m.Type == protocol.Floor {
		if f.speaker = m.Source; f.speaker == f.own {
			f.participant, f.earlier = "", nil // whoever takes it from now on means to
		}
	}
	for _, source := range m.Sources {
		if f.listed = f.listed || source.ID == f.own; source.ID != f.own && source.Participant == f.participant {
			if f.earlier == nil {
				f.earlier = map[protocol.SourceID]bool{}
			}
			f.earlier[source.ID] = true
		}
	}
	for _, id := range m.Gone {
		f.listed = f.listed && id != f.own
		delete(f.earlier, id)
	}
}

package crowd

import (
	"testing"

	"trunkline/internal/lab/cast"
	"trunkline/protocol"
)

func TestASendersEarlierSourceDoesNotDisplaceItsLaterOne(t *testing.T) {
	c := choice{meeting: &cast.Meeting{}, listings: make([]listing, 1)}
	for _, message := range []protocol.Message{
		{Type: protocol.Sources, Sources: []protocol.Source{{ID: 2, Kind: protocol.Camera, Participant: "ada", Since: 2000}}},
		{Type: protocol.Sources, Sources: []protocol.Source{{ID: 1, Kind: protocol.Camera, Participant: "ada", Since: 1000}}},
		{Type: protocol.Sources, Gone: []protocol.SourceID{1}},
		{Type: protocol.Floor, Source: 2},
	} {
		c.hear(&message, map[string]int{"ada": 0}, func(int, protocol.SourceID, bool) {})
	}
	if c.speaker() != 0 {
		t.Error("the attendee does not know who speaks")
	}
}

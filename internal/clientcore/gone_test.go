package clientcore

import (
	"maps"
	"testing"

	"trunkline/protocol"
)

func TestAResumeGivesBackTheIncarnationsInWhichSourcesEnded(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		goneIn := map[protocol.SourceID]uint32{2: 5}
		w.tellHome(protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{1, 2}, GoneIn: goneIn})
		w.run(soon)
		w.crash("east-1")
		w.wantHome(soon, "east")
		if join := w.take(protocol.Join)[1]; len(join.Gone) != 2 || !maps.Equal(join.GoneIn, goneIn) {
			t.Errorf("it said %v and %v", join.Gone, join.GoneIn)
		}
	})
}

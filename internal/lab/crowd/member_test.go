package crowd

import (
	"errors"
	"testing"

	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
)

type idleRole struct{ role }

func (idleRole) retire() {}

func (idleRole) cue() mono.Time { return mono.Never }

func TestAClientThatIsClosedWithItsMediaUpIsEitherRefusedOrEnded(t *testing.T) {
	for acknowledged, want := range map[bool][2]int64{false: {1, 0}, true: {0, 1}} {
		collector, person := witness.NewCollector(cast.New(&scenario.Scenario{Regions: []scenario.Region{{Name: "a", Relays: 1}}})), &cast.Person{}
		m := &member{
			loop: &loop{collector: collector}, person: person, role: idleRole{}, session: witness.NewSenderSession(collector, person),
			phase: present, inSession: true, answered: acknowledged,
		}
		m.ended(errors.New("no_quorum"))
		if records := collector.Close(); [2]int64{records.Counts.Refused, records.Outage.SessionsEnded} != want {
			t.Errorf("acknowledged %t: %d refused, and %d ended", acknowledged, records.Counts.Refused, records.Outage.SessionsEnded)
		}
	}
}

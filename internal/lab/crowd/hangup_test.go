package crowd

import (
	"slices"
	"testing"

	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

// The next client to get its port may be sent its last packets, which only this record tells from a relay's mistake.
func TestAConnectionMadeWhileLeavingIsRecordedWhenItHangsUp(t *testing.T) {
	l := NewVirtual(Config{Scenario: smallMeeting(1), URLs: []string{"ws://relay"}}, nil).loop
	m := l.members[len(l.members)-1]
	m.phase, m.clock, m.calls = leaving, 5, []*call{{id: 1, layout: readLayout("\nm=video 9\na=ssrc:7 cname:c\n")}}
	m.joining(1, protocol.Relay{URL: l.URLs[0]})
	transport{m}.Hangup(1, nil)
	hangups := l.collector.Close().Hangups
	if !slices.ContainsFunc(hangups, func(h witness.Hangup) bool { return h.At == 5 && slices.Equal(h.SSRCs, []uint32{7}) }) {
		t.Errorf("the hang-ups are %v", hangups)
	}
}

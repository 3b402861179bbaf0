package crowd

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func TestAHelloLeadsToThisHostFirst(t *testing.T) {
	s := &scenario.Scenario{Regions: []scenario.Region{{Name: "a", Relays: 3}, {Name: "b", Relays: 1}}}
	for want, homes := range map[string][]int{
		"a-3 in a; b-1 in b; ":                               {0, 0, 0, 1},
		"a-3 in a elsewhere; b-1 in b; a-1 in a; a-2 in a; ": {0, 0, 1, 2},
	} {
		v := newVenue(Config{URLs: []string{"a-1", "a-2", "a-3", "b-1"}, Placement: hosts.Placement{Homes: homes}}, cast.New(s))
		relay := func(name string) protocol.Relay { return protocol.Relay{Name: name, URL: name, Region: name[:1]} }
		hello, got := &protocol.Message{Type: protocol.Hello, Relay: new(relay("a-2")), Relays: []protocol.Relay{relay("a-3"), relay("b-1")}}, ""
		for _, relay := range v.keepOnHost(hello).Relays {
			got += fmt.Sprintf("%s in %s; ", relay.URL, relay.Region)
		}
		if got != want {
			t.Errorf("with relays on %v: %s", homes, got)
		}
	}
}

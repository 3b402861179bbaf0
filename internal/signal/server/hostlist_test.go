package server_test

import (
	"fmt"
	"maps"
	"reflect"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestHostsAgreeOnAFullStageWhileARelayGoes(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const each = 40 // more than a datagram holds
		c := twoRegions(t)
		join := func(relay, subject string, role token.Role) *relaytest.Signal {
			return c.Attend(relay, protocol.Message{Type: protocol.Join, Token: c.Token(subject, role)})
		}
		want := map[string]protocol.Person{}
		for _, relay := range []string{"east-2", "west-2", "west-3"} {
			for i := range each {
				subject := fmt.Sprint("a speaker with a long subject on ", relay, " ", i)
				join(relay, subject, token.Speaker)
				want[subject] = protocol.Person{Participant: subject, Present: true, Role: protocol.Speaker}
			}
			join(relay, "unlisted on "+relay, token.Audience)
		}
		var hosts []*relaytest.Signal
		for _, relay := range []string{"east-1", "west-1"} {
			hosts = append(hosts, join(relay, relay, token.Host))
			want[relay] = protocol.Person{Participant: relay, Present: true, Role: protocol.Host}
		}
		agree := func() {
			t.Helper()
			var lists [][]protocol.Person
			for _, host := range hosts {
				lists = append(lists, host.Next("the true list", func(m protocol.Message) bool {
					got := map[string]protocol.Person{}
					for _, person := range m.People {
						person.Unconfirmed = false // known on one relay only
						got[person.Participant] = person
					}
					return m.Full && len(m.People) == len(want) && reflect.DeepEqual(got, want)
				}).People)
			}
			for i, person := range lists[0] {
				if other := lists[1][i]; other.Participant != person.Participant {
					t.Fatalf("row %d is %q for one host and %q for the other", i, person.Participant, other.Participant)
				}
			}
		}
		agree()

		const removed, muted = "a speaker with a long subject on east-2 0", "a speaker with a long subject on west-3 0"
		hosts[0].Must(protocol.Message{Type: protocol.Remove, Participant: removed, Name: "Ada"})
		hosts[1].Must(protocol.Message{Type: protocol.Mute, Participant: muted})
		check(t, c.Relays["west-3"].Close())
		for i := range each {
			delete(want, fmt.Sprint("a speaker with a long subject on west-3 ", i))
		}
		maps.Copy(want, map[string]protocol.Person{
			removed: {Participant: removed, Name: "Ada", Removed: true},
			muted:   {Participant: muted, Muted: []protocol.Kind{protocol.Microphone}},
		})
		agree()
	})
}

func TestATokenIsCheckedBeforeAJoin(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := twoRegions(t)
		host := c.Dial("east-1")
		host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: watching})
		host.Must(protocol.Message{Type: protocol.SetRole, Participant: "ada", Role: protocol.Speaker})
		host.Must(protocol.Message{Type: protocol.Mute, Participant: "ada", Kind: protocol.Camera})
		ack := c.Dial("east-1").Must(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("ada", token.Audience)})
		if ack.Role != protocol.Speaker || !reflect.DeepEqual(ack.Muted, []protocol.Kind{protocol.Camera}) {
			t.Errorf("the token is said to be good for %s, less %v", ack.Role, ack.Muted)
		}
	})
}

package server_test

import (
	"errors"
	"slices"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// queue is a meeting in which ada and then bo have raised a hand.
type queue struct {
	*relaytest.Cluster
	t         *testing.T
	host, ada *relaytest.Signal
	resume    string // ada's
}

func newQueue(t *testing.T) *queue {
	q := &queue{Cluster: start(t, 3, config.Limits{}), t: t}
	q.host = q.Attend("east-3", protocol.Message{Type: protocol.Join, Token: q.Token("host", token.Host)})
	q.ada, q.resume = attend(q.Cluster)
	q.ada.Must(protocol.Message{Type: protocol.SetHand, Raised: true})
	q.await("ada")
	q.raise("bo")
	q.await("ada", "bo")
	return q
}

func (q *queue) raise(subject string) {
	q.Attend("east-2", protocol.Message{Type: protocol.Join, Token: q.Token(subject, token.Audience), Raised: true})
}

func (q *queue) await(want ...string) {
	q.t.Helper()
	q.host.Next("the hands", func(m protocol.Message) bool {
		return m.Type == protocol.Hands && slices.EqualFunc(m.Hands, want, func(hand protocol.Hand, who string) bool { return hand.Participant == who })
	})
}

// failOver brings ada back beside bo, with her hand up. A later hand shows that the hosts' list has taken that in.
func (q *queue) failOver() {
	join := attendee(q.Cluster, q.resume)
	join.Raised = true
	q.Dial("east-2").Must(join)
	q.raise("cy")
}

func TestAHandKeepsItsPlaceThroughAFailover(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		q := newQueue(t)
		q.ada.Must(setView(1)) // which is saved after the hand
		check(t, q.Relays["east-1"].Close())
		q.await("bo") // her last relay's word has run out
		q.failOver()
		q.await("ada", "bo", "cy")
	})
}

func TestAHandKeepsItsPlaceThroughAMute(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		q := newQueue(t)
		q.host.Must(protocol.Message{Type: protocol.Mute, Participant: "ada"})
		q.ada.Next("the mute", func(m protocol.Message) bool { return len(m.Muted) > 0 })
		q.Dial("east-1").Must(protocol.Message{Type: protocol.Join, Token: q.Token("cy", token.Audience), Offer: watching, Raised: true})
		q.await("ada", "bo", "cy")
	})
}

func TestAHandDropsIfItsOwnerCameOnStageDuringAFailover(t *testing.T) {
	t.Parallel()
	for name, relayDies := range map[string]bool{"her relay dies": true, "her line dies": false} {
		relaytest.Run(t, name, func(t *testing.T) {
			q := newQueue(t)
			q.ada.Must(setView(1))
			if relayDies {
				check(t, q.Relays["east-1"].Close())
			}
			q.host.Must(protocol.Message{Type: protocol.SetRole, Participant: "ada", Role: protocol.Speaker})
			q.failOver()
			q.await("bo", "cy")
		})
	}
}

func TestAHandThatIsAcknowledgedWithNoMajorityKeepsItsPlace(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})
		q := &queue{Cluster: c, t: t, host: c.Attend("west-1", protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host)})}
		bo := c.Attend("west-2", protocol.Message{Type: protocol.Join, Token: q.Token("bo", token.Audience)})
		ada, _ := attend(c)
		check(t, errors.Join(c.Relays["east-2"].Close(), c.Relays["east-3"].Close()))
		for _, who := range []*relaytest.Signal{ada, bo} {
			who.Must(protocol.Message{Type: protocol.SetHand, Raised: true})
		}
		join := attendee(c, ada.Expect(protocol.ResumeToken).Resume)
		check(t, c.Relays["east-1"].Close())
		q.await("bo")
		join.Raised, join.LastResort = true, true
		wantReason(t, c.Dial("west-2").Ask(join), protocol.NoQuorum)
		c.Dial("west-2").Must(protocol.Message{Type: protocol.Join, Token: q.Token("cy", token.Audience), Offer: watching, Raised: true, LastResort: true})
		q.await("ada", "bo", "cy")
	})
}

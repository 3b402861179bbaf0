package activity

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

func TestAPollsResultStandsOnceItsClosingIsAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3)
	chair, voter := w.hosts[0].open("ann", protocol.Host), w.hosts[2].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(settle)
	w.run(time.Duration(voteBatch+1-w.hosts[2].node.config.Date(w.now).UnixMilli()%voteBatch) * time.Millisecond)
	voter.send(vote(id, 1, 0), func(*protocol.Message) {})
	chair.expect("", setState(id, protocol.ItemClosed))
	for range 2 {
		if votes := chair.host.call((*Node).Export).Activity.Items[0].Votes; !slices.Equal(votes, []int{1, 0}) {
			t.Errorf("the result is %v", votes)
		}
		w.run(settle)
	}
}

// Records stop coming to the second region, whose relays have no board and answer the closing's round.
func closeBesideALaggingRegion(t *testing.T) (w *world, id protocol.ItemID, mend func()) {
	w = newWorld(t, 1, 3, 3)
	chair := w.hosts[0].open("ann", protocol.Host)
	id = chair.expect("", poll("yes", "no")).ID
	w.run(settle)
	lags := true
	for _, h := range w.hosts {
		h.drops = func(to *host, datagram []byte) bool {
			return lags && h.Region != to.Region && datagram[0] == kindStream
		}
	}
	chair.expect("", setState(id, protocol.ItemClosed))
	return w, id, func() { lags = false }
}

func TestARelayThatHadNoBoardTakesNoVoteAfterAClosing(t *testing.T) {
	w, id, mend := closeBesideALaggingRegion(t)
	newcomer := w.hosts[4].open("bo", protocol.Audience)
	newcomer.expect(protocol.NoQuorum, vote(id, 1, 0))
	mend()
	newcomer.expect(protocol.Forbidden, vote(id, 1, 0))
}

func TestARelayThatIsCutOffFromAClosingStillTakesCaptions(t *testing.T) {
	w, _, _ := closeBesideALaggingRegion(t)
	w.apart = betweenRegions
	w.run(time.Second)
	w.hosts[4].open("bo", protocol.Audience).expectPutOff(chat("hello"))
	w.hosts[4].open("cy", protocol.Captioner).expect("", caption("hello"))
	w.hosts[1].open("bo", protocol.Audience).expect("", chat("hello"))
}

func TestAPollThatIsRepeatedAcrossACutTakesNoVoteAfterItsClosing(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	w.apart = betweenRegions
	w.run(5 * time.Second)
	chair, far := w.hosts[0].open("ann", protocol.Host), w.hosts[3].open("ann", protocol.Host)
	far.expectPutOff(poll("yes", "no"))
	id := chair.expect("", poll("yes", "no")).ID
	chair.expect("", setState(id, protocol.ItemClosed))
	far.expectPutOff(vote(id, 1, 0))
	w.apart = never
	far.expect("", poll("yes", "no"))
	far.expect(protocol.Forbidden, vote(id, 1, 0))
}

func TestAClosingWaitsUntilThoseBeyondACutHaveSeenIt(t *testing.T) {
	for _, beyond := range []int{1, 2} {
		w := newWorld(t, 1, 3, beyond)
		far := w.hosts[3]
		chair, voter := w.hosts[0].open("ann", protocol.Host), far.open("bo", protocol.Audience)
		id := chair.expect("", poll("yes", "no")).ID
		w.run(settle)
		layout, reachable, neighbours := far.reach()
		seesAt := w.now.Add(time.Duration(beyond) * 300 * time.Millisecond)
		far.node.config.Reach = func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
			if w.now < seesAt {
				return layout, reachable, neighbours
			}
			return far.reach()
		}
		w.apart = betweenRegions
		chair.expect("", setState(id, protocol.ItemClosed))
		if reply := voter.ask(vote(id, 1, 0)); reply.Type == protocol.Ack || reply.Applied {
			t.Errorf("with %d beyond the cut, a vote is taken", beyond)
		}
	}
}

func TestAClosingInACutHoldsWhenTheCutMovesToItsReplicas(t *testing.T) {
	w := newWorld(t, 1, 8)
	chair, voter := w.hosts[0].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(settle)
	w.apart = func(a, b *host) bool { return (a.ID > 6) != (b.ID > 6) }
	w.run(3 * time.Second)
	chair.expect("", setState(id, protocol.ItemClosed))
	w.run(time.Second)
	w.apart = func(a, b *host) bool { return (a.ID > 3) != (b.ID > 3) }
	w.run(6 * time.Second)
	voter.expect(protocol.Forbidden, vote(id, 1, 0))
}

func TestAClosingThatIsLostWithItsRelayHoldsUpNoChat(t *testing.T) {
	w := newWorld(t, 1, 6)
	writer := w.hosts[5]
	chair := writer.open("ann", protocol.Host)
	id := chair.expect("", poll("yes", "no")).ID
	writer.drops = func(_ *host, datagram []byte) bool { return datagram[0] == kindStream }
	chair.expect(protocol.NoQuorum, setState(id, protocol.ItemClosed))
	writer.drops, writer.disk = nil, nil
	writer.start()
	w.run(settle)
	w.hosts[4].open("bo", protocol.Audience).expect("", chat("hello"))
}

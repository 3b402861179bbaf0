package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

// order returns where its outcome will be: "ack", or the reason of its refusal.
func (w *world) order(message protocol.Message) (outcome *protocol.Reason, withdraw func()) {
	outcome = new(protocol.Reason)
	return outcome, w.client.Order(message, w.now, func(_ *protocol.Message, refusal *Refusal) {
		if *outcome = "ack"; refusal != nil {
			*outcome = refusal.Reason
		}
	})
}

func TestARulingIsNotRepeatedAfterItsOppositeWasAcknowledged(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").mute = true
		ada, _ := w.order(protocol.Message{Type: protocol.Mute, Participant: "ada"})
		w.order(protocol.Message{Type: protocol.Mute, Participant: "bo"})
		w.run(soon)
		w.relay("east-1").mute = false
		w.order(protocol.Message{Type: protocol.Unmute, Participant: "ada", Kind: protocol.Microphone})
		w.run(soon)
		w.take(protocol.Mute)
		w.crash("east-1")
		w.wantHome(soon, "east-2")
		if again := w.take(protocol.Mute); len(again) != 1 || again[0].Participant != "bo" || *ada != "ack" {
			t.Errorf("repeated %+v, and the first mute has the outcome %q", again, *ada)
		}
	})
}

func TestAWithdrawnRulingGoesToNoFurtherRelay(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.crash("east-1")
		_, withdraw := w.order(protocol.Message{Type: protocol.Remove, Participant: "ada"})
		withdraw()
		if w.wantHome(soon, "east-2"); len(w.take(protocol.Remove)) != 1 {
			t.Error("it was repeated")
		}
	})
}

func TestARefusedHandIsNotRaisedByAFailover(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").refuse = refusing(protocol.RateLimited, protocol.SetHand)
		w.order(protocol.Message{Type: protocol.SetHand, Raised: true})
		w.run(soon)
		w.crash("east-1")
		if w.wantHome(soon, "east-2"); w.take(protocol.Join)[1].Raised {
			t.Error("the join raises it")
		}
	})
}

func TestAHandDropsIfItsOwnerWasBroughtOnStageBetweenRelays(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Standing, Role: protocol.Audience})
		w.order(protocol.Message{Type: protocol.SetHand, Raised: true})
		w.run(soon)
		w.crash("east-1")
		w.wantHome(soon, "east-2")
		w.tellHome(protocol.Message{Type: protocol.Standing, Role: protocol.Speaker})
		w.run(soon)
		if hands := w.take(protocol.SetHand); hands[len(hands)-1].Raised {
			t.Error("the new relay was never told")
		}
	})
}

func TestARenewalThatNoRelayHasHeardReplacesARefusedToken(t *testing.T) {
	simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").refuse = refusing(protocol.BadToken, protocol.Join)
		w.crash("east-1")
		renewed, _ := w.order(protocol.Message{Type: protocol.Renew, Token: "fresh"})
		w.wantHome(time.Second, "west-1")
		if joins := w.take(protocol.Join); joins[2].Token != "fresh" || *renewed != "ack" {
			t.Errorf("the last join has the token %q, and the renewal the outcome %q", joins[2].Token, *renewed)
		}
	})
}

func TestAHostStaysOnADrainingRelayForTheReplyToAnEnding(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.run(soon)
		w.relay("east-1").mute = true
		w.relay("east-2").refuse = refusing(protocol.MeetingEnded, protocol.Join)
		outcome, _ := w.order(protocol.Message{Type: protocol.EndMeeting})
		home := w.client.home
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Draining})
		w.run(2 * time.Second)
		if w.client.home != home {
			t.Fatal("it has left the only relay that can reply")
		}
		w.tellHome(protocol.Message{Type: protocol.Ack, ID: w.take(protocol.EndMeeting)[0].ID})
		if w.run(soon); *outcome != "ack" {
			t.Errorf("the outcome is %q", *outcome)
		}
	})
}

func TestARulingNamesTheVersionSeenWhenItWasMadeAndKeepsItsNumberInARepeat(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		tell := func(version uint64) {
			w.client.handleHomeMessage(w.client.home, &protocol.Message{Type: protocol.NewVersion, Version: version}, w.now)
		}
		w.relay("east-1").mute = true
		tell(70)
		w.order(protocol.Message{Type: protocol.Mute, Participant: "ada"})
		tell(80)
		tell(60)
		w.order(protocol.Message{Type: protocol.Mute, Participant: "bo"})
		w.crash("east-1")
		w.wantHome(soon, "east-2")
		var got []string
		for _, m := range w.take(protocol.Mute) {
			_, number, _ := strings.Cut(m.Sequence, ":")
			got = append(got, fmt.Sprint(m.Version, " ", number))
		}
		if want := []string{"70 1", "80 2", "70 1", "80 2"}; !slices.Equal(got, want) {
			t.Errorf("the versions and numbers are %q", got)
		}
	})
}

func TestAnOrderThatIsUnconfirmedIsRepeatedAndNeverCalledNotDone(t *testing.T) {
	for then, want := range map[protocol.Reason]protocol.Reason{"": "ack", protocol.NoQuorum: protocol.Unconfirmed, protocol.Unconfirmed: protocol.Unconfirmed} {
		simulate(t, twoRegions, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			home := w.relay("east-1")
			home.refuse = refusing(protocol.Unconfirmed, protocol.GoLive)
			outcome, _ := w.order(protocol.Message{Type: protocol.GoLive})
			var sent []*protocol.Message
			for len(sent) < 2 && *outcome == "" { // until the repeat is on its way
				w.run(time.Millisecond)
				sent = append(sent, w.take(protocol.GoLive)...)
			}
			home.refuse = refusing(then, protocol.GoLive)
			w.run(time.Second)
			sent = append(sent, w.take(protocol.GoLive)...)
			if *outcome != want || len(sent) < 2 || len(sent) > maxSends || sent[1].Sequence != sent[0].Sequence {
				t.Errorf("with %q next, it is %q after %d sends", then, *outcome, len(sent))
			}
		})
	}
}

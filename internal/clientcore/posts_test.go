package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"trunkline/protocol"
)

// author posts lines whose texts are their ids. The test replies for the relays.
type author struct {
	*world
	last *protocol.Message
}

func simulateAuthor(t *testing.T, test func(*author)) {
	simulate(t, twoRegions, Config{Follows: true}, func(w *world) {
		w.wantHome(soon, "east-1")
		test(&author{world: w})
	})
}

func (a *author) post(id int) (withdraw func()) {
	item := &protocol.Item{Kind: protocol.Chat, Text: fmt.Sprint(id)}
	return a.client.TakePart(protocol.Message{Type: protocol.Post, Interaction: protocol.Interaction{Item: item}}, a.now, func(*protocol.Message, *Refusal) {})
}

// wantSent checks the posts that have gone out since its last call.
func (a *author) wantSent(want ...string) {
	a.t.Helper()
	var got []string
	for _, a.last = range a.take(protocol.Post) {
		text := a.last.Item.Text
		if a.last.After != nil {
			text += fmt.Sprint(" after ", uint64(a.last.After.ID))
		}
		if a.last.Acked != nil {
			text += fmt.Sprint(" or ", uint64(a.last.Acked.ID))
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		a.t.Fatalf("it sent %q, want %q", got, want)
	}
}

// reply answers the last of those, and names its item unless id is zero.
func (a *author) reply(reason protocol.Reason, applied bool, id protocol.ItemID) {
	m := protocol.Message{Type: protocol.Refused, ID: a.last.ID, Reason: reason, Applied: applied}
	if reason == "" {
		m.Type = protocol.Ack
	}
	if id != 0 {
		m.Item = &protocol.Item{Place: protocol.Place{ID: id, At: 1}}
	}
	a.tellHome(m)
	a.run(2 * oneWay)
}

func (a *author) move() {
	a.crash("east-1")
	a.wantHome(soon, "east-2")
}

func TestEachPostOfABurstNamesTheLastThatWasTaken(t *testing.T) {
	simulateAuthor(t, func(a *author) {
		a.post(1)
		a.post(2)
		a.post(3)
		a.wantSent("1")
		a.reply("", false, 1)
		a.wantSent("2 after 1")
		a.reply(protocol.RateLimited, false, 2)
		a.wantSent("3 after 1")
	})
}

func TestNoPostOvertakesOneThatALostRelayMayHave(t *testing.T) {
	for _, reason := range []protocol.Reason{protocol.NoQuorum, protocol.RateLimited, protocol.Forbidden} {
		simulateAuthor(t, func(a *author) {
			withdraw := a.post(1)
			withdraw()
			a.move()
			a.wantSent("1", "1")
			a.post(2)
			if a.reply(reason, false, 1); reason == protocol.Forbidden {
				a.wantSent("2 after 1 or 0")
				return
			}
			a.wantSent()
			a.run(saveRetry)
			a.wantSent("1")
			a.reply("", false, 1)
			a.wantSent("2 after 1")
		})
	}
}

func TestPostsThatAreShownAndNotSavedKeepTheirOrderOnTheNextRelay(t *testing.T) {
	simulateAuthor(t, func(a *author) {
		a.post(1)
		a.wantSent("1")
		a.reply(protocol.NoQuorum, true, 1)
		a.post(2)
		a.wantSent("2 after 1 or 0")
		a.reply(protocol.NoQuorum, true, 2)
		a.post(3)
		a.move()
		a.wantSent("3 after 2 or 0", "1")
		a.reply("", false, 1)
		a.wantSent("2 after 1 or 1")
		a.reply("", false, 2)
		a.wantSent("3 after 2 or 2")
		a.reply("", false, 3)
		a.post(4)
		a.wantSent("4 after 3")
		a.reply(protocol.NoQuorum, true, 4)
		a.post(5)
		a.wantSent("5 after 4 or 3")
		if last := a.client.LastPost(); last.ID != 3 {
			t.Errorf("the next client would wait for %v", last.ID)
		}
	})
}

func TestTheRepeatOfAnAppliedPostStatesItsDate(t *testing.T) {
	simulateAuthor(t, func(a *author) {
		a.post(1)
		a.wantSent("1")
		a.reply(protocol.NoQuorum, true, 1)
		a.move()
		a.wantSent("1")
		if a.last.Version != 1 {
			a.t.Errorf("its version is %d", a.last.Version)
		}
	})
}

// putOff answers the last as a relay that is out of touch does.
func (a *author) putOff() {
	a.tellHome(protocol.Message{Type: protocol.Refused, ID: a.last.ID, Reason: protocol.NoQuorum, Interaction: protocol.Interaction{Later: true}})
	a.run(2 * oneWay)
}

func TestOnlyCaptionsPassAPostThatWaits(t *testing.T) {
	simulateAuthor(t, func(a *author) {
		a.post(1)
		a.post(2)
		a.wantSent("1")
		a.putOff()
		a.wantSent()
		caption := protocol.Interaction{Item: &protocol.Item{Kind: protocol.Caption, Text: "3"}}
		a.client.TakePart(protocol.Message{Type: protocol.Post, Interaction: caption}, a.now, func(*protocol.Message, *Refusal) {})
		a.wantSent("3")
		a.reply("", false, 3)
		for _, reason := range []protocol.Reason{protocol.RateLimited, ""} {
			a.run(saveRetry)
			a.wantSent("1 after 3")
			a.reply(reason, false, 1)
		}
		a.wantSent("2 after 1")
	})
}

func TestAPostThatWaitsCanBeWithdrawn(t *testing.T) {
	for _, beforeTheReply := range []bool{false, true} {
		simulateAuthor(t, func(a *author) {
			withdraw := a.post(1)
			a.post(2)
			a.wantSent("1")
			if beforeTheReply {
				withdraw()
			}
			a.putOff()
			withdraw()
			a.run(saveRetry)
			a.wantSent("2")
		})
	}
}

func TestAVoteWaitsUntilARelayJudgesIt(t *testing.T) {
	simulateAuthor(t, func(a *author) {
		var outcomes []*Refusal
		a.client.TakePart(protocol.Message{Type: protocol.Vote, Version: 7}, a.now, func(_ *protocol.Message, why *Refusal) { outcomes = append(outcomes, why) })
		for _, answer := range []func(){a.putOff, a.putOff, func() { a.reply("", false, 0) }} {
			sent := a.take(protocol.Vote)
			if len(sent) != 1 || sent[0].Version != 7 || len(outcomes) > 0 {
				a.t.Fatalf("it has sent %v, and been told %v", sent, outcomes)
			}
			a.last = sent[0]
			answer()
			a.run(saveRetry)
		}
		if sent := a.take(protocol.Vote); len(sent) > 0 || len(outcomes) != 1 || outcomes[0] != nil {
			a.t.Errorf("it has then sent %v, and been told %v", sent, outcomes)
		}
	})
}

func TestAVoteThatALostRelayMayHaveTakenIsNotCalledUncounted(t *testing.T) {
	for _, moves := range []bool{false, true} {
		simulateAuthor(t, func(a *author) {
			var told error
			vote := protocol.Message{Type: protocol.Vote, Interaction: protocol.Interaction{Target: 1, Choice: 1}}
			a.client.TakePart(vote, a.now, func(_ *protocol.Message, refusal *Refusal) { told = refusal })
			if moves {
				a.move()
			}
			sent := a.take(protocol.Vote)
			a.last = sent[len(sent)-1]
			if a.reply(protocol.Forbidden, false, 0); told == nil || strings.Contains(told.Error(), "may still count") != moves {
				t.Errorf("after a move (%v) it is told %v", moves, told)
			}
		})
	}
}

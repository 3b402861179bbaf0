package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var spotlight = Question{Meeting: "all-hands", Topic: Pinned}

func (w *world) mustWrite(r *relay, write Write) Date {
	w.t.Helper()
	if err := w.write(r, write); err != nil && (!r.cut || !errors.Is(err, ErrNoQuorum)) {
		w.t.Fatal(err)
	}
	return r.node.Lookup(write.Question).At
}

// startApart has a relay in each of three regions.
func startApart(t *testing.T) *world {
	w := newWorld(t, 1, 3, 1)
	w.wait(5 * time.Second)
	return w
}

func (w *world) wantAll(q Question, yes bool, value string) {
	w.t.Helper()
	for _, r := range w.relays {
		r.cut = false
	}
	w.wait(10 * time.Second)
	for _, r := range w.relays {
		if got := r.node.Lookup(q); got.Yes != yes || got.Value != value || got != w.relays[0].node.Lookup(q) {
			w.t.Errorf("%s has %+v", r.Name, got)
		}
	}
}

// The host saw the pin, and unpins through a relay that has yet to hear of it.
func TestAWriteGoesAboveTheVersionThatItsCallerSaw(t *testing.T) {
	w := startApart(t)
	w.relays[0].clockAhead, w.relays[2].cut = 30_000, true
	seen := w.mustWrite(w.relays[0], Write{Question: spotlight, Yes: true, Value: "ada"})
	w.mustWrite(w.relays[2], Write{Question: spotlight, Seen: seen})
	w.wantAll(spotlight, false, "")
}

func TestACallersEarlierWriteLosesWhereverAndWheneverItArrives(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := startApart(t)
		w.relays[2].cut = true
		w.mustWrite(w.relays[0], Write{Question: removal("ada"), Yes: true, IfSeen: true, Stamp: Stamp{Caller: 7, Sequence: 2}})
		older := Write{Question: removal("ada"), IfSeen: true, Stamp: Stamp{Caller: 7, Sequence: 1}}
		if w.wait(time.Minute); restart {
			w.start(w.relays[0])
			w.start(w.relays[1])
			w.wait(2 * time.Second)
		}
		if err := w.write(w.relays[1], older); !errors.Is(err, ErrSuperseded) {
			t.Errorf("a relay that has the later write gives %v", err)
		}
		w.mustWrite(w.relays[2], older)
		w.wantAll(removal("ada"), true, "")
	}
}

func TestAStrangersWriteDoesNotHideThatARequestIsOutOfDate(t *testing.T) {
	w, q := startApart(t), removal("ada")
	w.relays[2].cut = true
	w.mustWrite(w.relays[0], Write{Question: q, Yes: true, Stamp: Stamp{Caller: 7, Sequence: 2}})
	w.mustWrite(w.relays[1], Write{Question: q, Yes: true, Value: "a stranger's"})
	older := Write{Question: q, Stamp: Stamp{Caller: 7, Sequence: 1}}
	if err := w.write(w.relays[0], older); !errors.Is(err, ErrSuperseded) {
		t.Errorf("a relay that has both gives %v", err)
	}
	w.mustWrite(w.relays[2], older)
	w.wantAll(q, true, "a stranger's")
}

func TestARegisterRemembersItsLastCallersAcrossARestart(t *testing.T) {
	w, long := startApart(t), strings.Repeat("x", MaxText)
	by := func(caller, sequence uint64) Write {
		return Write{Question: Question{long, long, Removed}, Value: long, Stamp: Stamp{Caller: math.MaxUint64 - caller, Sequence: math.MaxUint64 - 9 + sequence}}
	}
	for caller := range uint64(2 * maxMarks) {
		w.mustWrite(w.relays[0], by(caller, 2))
	}
	w.stopAll()
	for _, r := range w.relays {
		w.start(r)
	}
	w.wait(2 * time.Second)
	for caller := uint64(maxMarks - 1); caller < 2*maxMarks; caller++ {
		if err := w.write(w.relays[1], by(caller, 1)); !errors.Is(err, ErrSuperseded) {
			t.Errorf("the older request of caller %d gives %v", caller, err)
		}
	}
}

func TestAConditionalWriteThatACutOffRelayTakesLosesToAllThatItDidNotSee(t *testing.T) {
	w, q := startApart(t), removal("ada")
	seen := w.mustWrite(w.relays[0], Write{Question: q, Yes: true})
	w.relays[2].cut = true
	hosts := w.mustWrite(w.relays[1], Write{Question: q, Yes: true, Value: "a host's"})
	w.wait(time.Minute)
	w.mustWrite(w.relays[2], Write{Question: q, Seen: seen, IfSeen: true})
	w.relays[2].cut, w.relays[0].cut = false, true
	w.within(5*time.Second, "undoing it", w.allSay(q, true))
	w.relays[0].clockAhead -= 30_000 // so that its next version is below the raised one
	w.mustWrite(w.relays[0], Write{Question: q, Yes: true, Value: "the next", Seen: hosts, IfSeen: true})
	w.wantAll(q, true, "the next")
}

// Half of the relays drop stamps, as the last release does. It reads no value but a name.
func TestMergingEndsWithOneRulingInAnyOrder(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		held, older := make([]Ruling, 8), int(seed%2)*4
		for i := range held {
			r := &held[i]
			*r = Ruling{Question: spotlight, Value: fmt.Sprint(i), At: Date(20 + 10*random.IntN(8) + i)}
			if i >= older && random.IntN(4) > 0 {
				r.Stamp = Stamp{Caller: random.Uint64N(3), Sequence: random.Uint64N(1000), IfSeen: random.IntN(2) == 0, Over: Date(random.IntN(int(r.At)))}
			}
		}
		for range 1000 {
			to, from := random.IntN(len(held)), held[random.IntN(len(held))]
			if to >= older {
				held[to] = merge(held[to], from)
			} else if from.Stamp = (Stamp{}); from.position().compare(held[to].position()) > 0 {
				held[to] = from
			}
		}
		for i, r := range held {
			if r.At != held[7].At || i >= older && r.Value != held[7].Value || r.At > 130 {
				t.Fatalf("seed %d ends with %+v", seed, held)
			}
		}
	}
}

func TestAConditionalWriteYieldsOnlyToOthers(t *testing.T) {
	w := startApart(t)
	r, q := w.relays[0], removal("ada")
	first := w.mustWrite(r, Write{Question: q, Yes: true})
	mine := func(sequence uint64, yes bool, seen Date) Write {
		return Write{Question: q, Yes: yes, Seen: seen, IfSeen: true, Stamp: Stamp{Caller: 7, Sequence: sequence}}
	}
	expect := func(what string, write Write, want error) {
		t.Helper()
		if err := w.write(r, write); !errors.Is(err, want) {
			t.Errorf("%s gives %v", what, err)
		}
	}
	expect("an old version", mine(1, false, first-1), ErrChanged)
	expect("a version that no relay can have given", mine(1, false, first+oneDay), ErrChanged)
	expect("the present version", mine(1, false, first), nil)
	expect("the same version with a higher number", mine(2, true, first), nil)
	third := w.mustWrite(r, mine(3, false, first))
	if again := w.mustWrite(r, mine(3, false, first)); again != third {
		t.Errorf("a repeat has made version %d of %d", again, third)
	}
	expect("the opposite under the same number", mine(3, true, first), ErrSuperseded)
	stranger := w.mustWrite(w.relays[1], Write{Question: q, Yes: true})
	expect("an earlier request after a stranger's write", mine(2, true, first), ErrSuperseded)
	if again, err := r.node.Draft(w.now, mine(3, false, first)); err != nil || again.Version != third || len(again.Rulings) > 0 {
		t.Errorf("a repeat after a stranger's write gives %+v and %v", again, err)
	}
	w.mustWrite(r, Write{Question: Question{Meeting: q.Meeting, Topic: Ended}})
	expect("a version from before an ending", mine(4, false, stranger), ErrChanged)
}

func TestAnEndingThatIsRepeatedOrHeldUpLeavesTheNextMeetingAlone(t *testing.T) {
	w := startApart(t)
	ending := Write{Question: Question{Meeting: "all-hands", Topic: Ended}, Yes: true, IfSeen: true, Stamp: Stamp{Caller: 7, Sequence: 1}}
	version := w.mustWrite(w.relays[0], ending)
	if w.wait(time.Minute); w.mustWrite(w.relays[1], ending) != version {
		t.Error("a repeat has ended the next meeting")
	}
	ending.Stamp = Stamp{}
	if err := w.write(w.relays[1], ending); !errors.Is(err, ErrChanged) {
		t.Errorf("an ending of the last generation gives %v", err)
	}
}

// Both issuers fail before their pushes cross the cut.
func TestTwoValuesOfOneVersionEndAsOne(t *testing.T) {
	w := startApart(t)
	w.relays[2].cut = true
	for i, value := range []string{"ada", "bo"} {
		w.relays[2*i].node.learn(Ruling{Question: spotlight, Yes: true, At: someDay, Value: value})
	}
	w.wantAll(spotlight, true, "bo")
}

func TestAVersionFromTheFarFutureMakesNoRulingLastLonger(t *testing.T) {
	w := startApart(t)
	if at := w.mustWrite(w.relays[0], Write{Question: spotlight, Seen: lastDate}); at > someDay+oneDay {
		t.Errorf("its version is %d", at)
	}
}

func TestOfTwoWritesOnOneVersionOnlyOneIsConfirmed(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(t, seed, 3, 1)
		w.wait(5 * time.Second)
		w.loss = 0.2
		var confirmed []string
		for _, r := range w.relays {
			write := Write{Question: spotlight, Yes: true, Value: r.Name, IfSeen: true}
			_, err := r.node.Write(w.now, write, func(_ []string, err error) {
				if !errors.Is(err, ErrUndone) {
					confirmed = append(confirmed, r.Name)
				}
			})
			if w.wait(time.Duration(seed%3) * step); err != nil {
				t.Fatal(err)
			}
		}
		if w.wait(5 * time.Second); len(confirmed) != 1 {
			t.Fatalf("with seed %d, %v are confirmed", seed, confirmed)
		}
		w.wantAll(spotlight, true, confirmed[0])
	}
}

func TestAWriteFromARelayThatIsJustBackLosesToOneThatWasConfirmed(t *testing.T) {
	w := startApart(t)
	w.relays[2].cut = true
	w.mustWrite(w.relays[0], Write{Question: spotlight, Yes: true, Value: "confirmed", IfSeen: true})
	w.relays[2].cut = false
	if err := w.write(w.relays[2], Write{Question: spotlight, Yes: true, Value: "stale", IfSeen: true}); !errors.Is(err, ErrUndone) {
		t.Errorf("it gets %v", err)
	}
	w.wantAll(spotlight, true, "confirmed")
}

func TestAWriteThatHasLostIsNotConfirmedThoughAThirdFollowsTheWinner(t *testing.T) {
	w, outcomes := startApart(t), map[string]error{}
	w.relays[2].cut = true
	write := func(r *relay, value string, seen Date) {
		change := Write{Question: spotlight, Yes: true, Value: value, Seen: seen, IfSeen: true}
		if _, err := r.node.Write(w.now, change, func(_ []string, err error) { outcomes[value] = err }); err != nil {
			t.Fatal(err)
		}
		w.wait(step)
	}
	write(w.relays[0], "winner", 0)
	write(w.relays[1], "loser", 0)
	w.wait(reachWait / 2)
	write(w.relays[0], "third", w.relays[0].node.Lookup(spotlight).At)
	w.wantAll(spotlight, true, "third")
	if outcomes["winner"] != nil || !errors.Is(outcomes["loser"], ErrUndone) || outcomes["third"] != nil {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

func TestAConditionalWriteIsNotUndoneByItsSuccessor(t *testing.T) {
	w := startApart(t)
	for _, value := range []string{"first", "second", "third"} {
		n := w.relays[0].node
		_, err := n.Write(w.now, Write{Question: spotlight, Yes: true, Value: value, Seen: n.Lookup(spotlight).At, IfSeen: true}, func(_ []string, err error) {
			if err != nil {
				t.Errorf("the %s gets %v", value, err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	w.wantAll(spotlight, true, "third")
}

package moderation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

var mute, unmute = on(protocol.Mute, "bo"), on(protocol.Unmute, "bo")

func (w *world) follower() *relay {
	return w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return r != w.leader() })]
}

func (w *world) wantEverywhere(request Request, yes bool) {
	w.t.Helper()
	w.run(10 * time.Second)
	for _, r := range w.relays {
		if r.store == nil {
			continue
		}
		r.store.Knows("m")
		w.run(time.Second)
		if got, _ := r.store.Read("m", request.Message); got.Yes != yes {
			w.t.Errorf("%s reads %+v", r.Name, got)
		}
	}
}

// partition leaves some relays on a side of their own, or with none heals.
func (w *world) partition(apart ...*relay) {
	for _, r := range w.relays {
		if r.side = 0; slices.Contains(apart, r) {
			r.side = 1
		}
	}
	w.notice()
}

func TestAnyRelayOfAnyClusterDecides(t *testing.T) {
	t.Parallel()
	for _, shape := range [][]int{{1}, {2}, {3}, {2, 2}, slices.Repeat([]int{30}, 10)} {
		w := newWorld(t, 1, shape...).begin()
		first, last := w.relays[0], w.relays[len(w.relays)-1]
		o := last.ask(mute)
		if got, _ := first.store.Read("m", mute.Message); o.Err != nil || len(o.Unreached) > 0 || !got.Yes || got.Version != o.Version {
			t.Errorf("with %v the outcome is %+v, and another relay reads %+v", shape, o, got)
		}
	}
}

// A request in a partition's first second finds its relay still in touch, and may find that the leader.
func TestTheLesserSideNeverPutsARequestInForce(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
		for _, leads := range []bool{false, true} {
			w := newWorld(t, 1, 1, 1, 1).begin()
			apart, other := w.follower(), w.leader()
			if leads {
				apart, other = other, apart
			}
			w.learnt = func(r *relay, _, participant string) {
				if participant == "bo" {
					t.Errorf("after %v, %s has the mute", wait, r.Name)
				}
			}
			w.partition(apart)
			w.run(wait)
			began := w.now
			if o := apart.ask(mute); o.Err == nil || wait >= time.Second && (!errors.Is(o.Err, ErrUnavailable) || w.now != began+1 && w.now != began) {
				t.Errorf("after %v it gets %v, in %v", wait, o.Err, w.now.Sub(began))
			}
			other.must(on(protocol.Mute, "cy"))
			w.partition()
			w.wantEverywhere(mute, false)
		}
	}
}

func TestOfTwoChangesOnOneVersionOneIsRefusedAndNeverInForce(t *testing.T) {
	t.Parallel()
	w, values := newWorld(t, 1, 1, 1, 1).begin(), map[string]bool{}
	seen := w.relays[0].must(mute)
	w.learnt = func(r *relay, _, _ string) {
		values[r.store.ledger.Lookup(ledger.Question{Meeting: "m", Participant: "bo", Topic: ledger.MicrophoneMuted}).Value] = true
	}
	var outcomes []*Outcome
	for _, r := range w.relays {
		change := on(protocol.Unmute, "bo")
		change.Name, change.Seen, change.IfSeen = r.Name, seen, true
		o, _ := r.call(change)
		outcomes = append(outcomes, o)
	}
	w.run(5 * time.Second)
	for i, o := range outcomes {
		if values[w.relays[i].Name] != (o.Err == nil) || o.Err != nil && !errors.Is(o.Err, ErrChanged) || len(values) != 1 {
			t.Errorf("request %d gets %v, and these were in force: %v", i, o.Err, values)
		}
	}
}

// The leader dies once another voter has the entry, and no answer has left it.
func TestARequestOutlivesItsLeaderAndTakesEffectOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 1, 1).begin()
	leader, asker := w.leader(), w.follower()
	change := on(protocol.Mute, "bo")
	change.IfSeen = true // so a second time would be refused
	o, over := asker.call(change)
	w.run(100 * time.Millisecond)
	leader.crash()
	if w.runUntil(time.Minute, func() bool { return *over }); o.Err != nil || asker.read(mute).Version != o.Version {
		t.Errorf("the outcome is %+v, and the register has %+v", *o, asker.read(mute))
	}
}

func TestARelaysRequestsOnOneRegisterKeepTheirOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 1, 1).begin()
	w.jitter = 100 * time.Millisecond
	var versions []uint64
	for _, request := range []Request{mute, unmute, mute, unmute} {
		request.Meeting, request.Arrived = "m", w.now
		i := len(versions)
		versions = append(versions, 0)
		if err := w.follower().store.Submit(request, func(o Outcome) { versions[i] = o.Version }); err != nil {
			t.Fatal(err)
		}
	}
	if w.wantEverywhere(mute, false); !slices.IsSorted(versions) || versions[0] == 0 {
		t.Errorf("the versions are %v", versions)
	}
}

func TestAReadHasWhatNoPushHasBrought(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7).begin()
	reader := w.relays[6]
	reader.store.Use("m", +1)
	w.run(time.Second)
	reader.deaf = true
	version := w.relays[0].must(mute)
	if reader.deaf = false; reader.read(mute).Version != version {
		t.Error("the read is stale")
	}
}

// The leader has yet to notice that it is cut off.
func TestALeaderThatHasBeenReplacedAnswersNoReadAndRefusesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	former, other := w.leader(), w.follower()
	for _, r := range w.relays {
		r.away = []cluster.RelayID{former.ID}
	}
	former.side, former.away = 1, nil
	change := on(protocol.Unmute, "bo")
	change.Seen, change.IfSeen = other.must(mute), true
	if !former.store.Deciding().Leads {
		t.Fatal("it has stepped down")
	}
	var read error
	former.store.Refresh("m", func(err error) { read = err })
	if o := former.ask(change); !o.Unknown() || !errors.Is(read, ErrUnavailable) {
		t.Errorf("a change gets %v, and a read %v", o.Err, read)
	}
}

// isCall picks requests, pulls of tables, and their answers.
func isCall(datagram []byte) bool { return datagram[0] == 1 }

func TestALeaderThatIsBelowTheFloorFetchesBeforeItDecides(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5).begin()
	behind, stale := w.relays[0], on(protocol.Unmute, "bo")
	stale.Meeting, stale.IfSeen = "m", true
	behind.crash()
	w.relays[4].must(mute)
	w.run(5 * time.Second)
	w.unpushed, w.lose = behind, func(from, _ *relay, datagram []byte) bool { return from == behind && isCall(datagram) }
	behind.start()
	w.run(5 * time.Second)
	w.leader().crash()
	noPulls := w.lose
	w.lose = func(from, to *relay, datagram []byte) bool { // so no other can win
		return from != behind && to != behind || noPulls(from, to, datagram)
	}
	if w.run(3 * time.Second); w.leader() != behind {
		t.Fatal("it does not lead")
	}
	w.lose = noPulls
	for _, want := range []error{ErrUnavailable, ErrChanged} {
		var got error
		if err := behind.store.Submit(stale, func(o Outcome) { got = o.Err }); err != nil {
			t.Fatal(err)
		}
		if w.run(3 * time.Second); !errors.Is(got, want) {
			t.Errorf("a stale request gets %v, want %v", got, want)
		}
		w.lose = nil
	}
}

func TestTheLogKeepsWhatMostLedgersHaveNotSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5).begin()
	leader := w.leader()
	for _, r := range w.relays {
		r.ledgerFails = r != leader
	}
	leader.call(mute)
	w.run(20 * time.Second)
	for _, r := range w.relays {
		if r.ledgerFails = false; r == leader {
			r.crash()
		} else {
			r.start()
		}
	}
	if w.run(10 * time.Second); !w.relays[4].read(mute).Yes {
		t.Error("the mute is lost")
	}
}

func TestALateCopyOfARequestCountsInNoLaterTerm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	leader, asker := w.leader(), w.follower()
	var copies [][]byte
	w.lose = func(from, _ *relay, datagram []byte) bool {
		if from == asker && isCall(datagram) {
			copies = append(copies, datagram)
		}
		return false
	}
	asker.must(mute)
	w.lose = nil
	leader.must(unmute)
	for _, restarts := range []bool{false, true} {
		if restarts {
			leader.start()
		}
		if w.run(time.Minute); w.leader() != leader || len(copies) == 0 {
			t.Fatal("the copies would reach no leader")
		}
		for _, datagram := range copies {
			leader.store.HandleDecisions(asker.ID, datagram)
		}
		w.wantEverywhere(mute, false)
	}
}

func TestEveryVoterCanBeReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 6).begin()
	seen, old := w.relays[0].must(mute), w.voters
	w.voters = []cluster.RelayID{4, 5, 6, 11, 12}
	w.run(10 * time.Second)
	for _, id := range old {
		if r := w.relays[id-1]; r.store.Deciding().Votes {
			t.Errorf("%s still votes", r.Name)
		} else {
			r.crash()
		}
	}
	w.run(2 * time.Second)
	if got := w.relays[11].read(mute); got.Version != seen {
		t.Errorf("it reads %+v", got)
	}
	w.relays[11].must(unmute)
}

func TestALeaderThatDrainsHoldsNoRequestUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 1, 1).begin()
	leader, asker := w.leader(), w.follower()
	leader.store.Drain()
	w.after(500*time.Millisecond, leader.crash)
	for range 10 {
		began, change := w.now, on(protocol.Mute, "bo")
		change.Committed = func() {
			if took := w.now.Sub(began); took > 600*time.Millisecond {
				t.Errorf("a commit takes %v", took)
			}
		}
		asker.must(change)
	}
}

// The push never leaves the leader's region, and just one voter elsewhere has the entry.
func TestAConfirmedDecisionOutlastsTheLossOfOneOfThreeRegions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 3).begin()
	w.leadFrom(0)
	witness := w.relays[w.voters[2]-1]
	w.unpushed = witness
	w.partition(append(w.relays[:3:3], witness)...)
	seen := w.leader().must(mute)
	for _, r := range w.relays[:3] {
		r.crash()
	}
	w.partition()
	w.run(2 * time.Second)
	if got := w.relays[4].read(mute); !got.Yes || got.Version != seen {
		t.Errorf("it reads %+v", got)
	}
}

func TestTheLargestDocumentIsCommittedWholeAndLeavesTheLog(t *testing.T) {
	t.Parallel()
	w, text := newWorld(t, 1, 1, 1, 1).begin(), bytes.Repeat([]byte("a secret"), MaxDocument/8)
	w.loss = 0.02
	w.follower().must(Request{Message: &protocol.Message{Type: SetAccess}, Document: text})
	for _, r := range w.relays {
		if got, _, err := r.store.Document("m", SetAccess); !bytes.Equal(got, text) {
			t.Errorf("%s has %d bytes: %v", r.Name, len(got), err)
		}
	}
	w.follower().must(Request{Message: &protocol.Message{Type: SetAccess}})
	w.run(10 * time.Second)
	for _, r := range w.relays {
		if bytes.Contains(slices.Concat(append(r.rulings.Frames, r.log.Frames...)...), []byte("a secret")) {
			t.Errorf("the disk of %s has it", r.Name)
		}
	}
}

func TestAFormerVoterKeepsNoDeletedDocument(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	former := w.relays[2]
	w.voters = w.voters[:2]
	w.relays[0].must(Request{Message: &protocol.Message{Type: SetAccess}, Document: []byte("a secret")})
	w.run(10 * time.Second)
	w.relays[0].must(Request{Message: &protocol.Message{Type: SetAccess}})
	w.run(10 * time.Second)
	if former.store.Deciding().Votes || bytes.Contains(slices.Concat(former.log.Frames...), []byte("a secret")) {
		t.Error("it votes, or its log has the document")
	}
}

func TestAHostOfAnEndedMeetingDecidesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	late, again := on(protocol.Mute, "bo"), on(protocol.EndMeeting, "")
	late.Entry.Generation, again.Entry.Generation = ledger.FirstGeneration, ledger.FirstGeneration
	setUp := Request{Message: &protocol.Message{Type: protocol.SetEvent, Event: &protocol.Event{Title: "early"}}, Entry: late.Entry}
	w.relays[0].must(setUp)
	generation := w.relays[0].must(again)
	setUp.Event.Title = "late"
	for _, request := range []Request{late, setUp} {
		if o := w.relays[1].ask(request); !errors.Is(o.Err, ErrEnded) {
			t.Errorf("%s gets %v", request.Type, o.Err)
		}
	}
	if text, _, _ := w.relays[0].store.Document("m", protocol.SetEvent); !bytes.Contains(text, []byte("early")) {
		t.Errorf("the set-up is %q", text)
	}
	if w.relays[1].must(again) != generation || w.relays[2].read(again).Version != generation {
		t.Error("a second ending has ended the next meeting")
	}
}

func TestHistoryHasEveryRulingThatStoodDuringARecording(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	var got, want []string
	rule := func(request Request, stood bool) {
		if version := w.any().must(request); stood {
			want = append(want, fmt.Sprint(version, request.Type == protocol.Mute))
		}
	}
	rule(unmute, false)
	rule(mute, true)
	rule(on(protocol.StartRecording, ""), false)
	rule(unmute, true)
	rule(mute, true)
	rule(on(protocol.StopRecording, ""), false)
	rule(unmute, false)
	rule(mute, true) // it stands
	s := w.relays[2].store
	for _, r := range s.History("m", s.MattersOf("m", "bo", false, []media.Kind{media.Microphone})) {
		got = append(got, fmt.Sprint(r.Version, r.Stops))
	}
	if !slices.Equal(got, want) {
		t.Errorf("it has %v, want %v", got, want)
	}
}

func TestHistoryHasARemovalThatIsLiftedDaysAfterItsRecording(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1).begin()
	r := w.relays[0]
	r.must(on(protocol.StartRecording, ""))
	removed := r.must(on(protocol.Remove, "bo"))
	r.must(on(protocol.StopRecording, ""))
	r.skew = 47 * time.Hour
	if w.run(time.Minute); r.store.Recording("m").Version != 0 {
		t.Fatal("the recording's register has not lapsed")
	}
	r.must(on(protocol.Readmit, "bo"))
	if got := r.store.History("m", r.store.MattersOf("m", "bo", false, nil)); len(got) != 2 || got[0].Version != removed || !got[0].Stops {
		t.Errorf("it has %v", got)
	}
}

// The third relay stands for one of release 0e3df26c: it has been heard once, and takes no part in the log.
func TestTheLogIsIdleBesideAnOlderRelayAndThenKnowsWhatWasDecided(t *testing.T) {
	t.Parallel()
	const tagKind, kindDate = 1, 5
	w := newWorld(t, 1, 3)
	w.lose = func(*relay, *relay, []byte) bool { return true }
	w.begin()
	old := w.relays[2]
	old.crash()
	w.run(time.Second)
	w.relays[0].store.HandleRulings(old.ID, tagged.Writer{}.Uint(tagKind, kindDate))
	w.lose = nil
	seen := w.relays[0].must(mute)
	w.relays[1].must(Request{Message: &protocol.Message{Type: SetAccess}, Document: []byte("{}")}) // which has not heard it
	guest := Request{Message: &protocol.Message{Type: protocol.SetRole, Participant: "bo", Role: protocol.Guest}}
	for _, request := range []Request{guest, on(HideRecording, "20270108-211122-4621a384")} {
		if err := w.relays[0].ask(request).Err; !errors.Is(err, ErrInvalid) || !strings.HasSuffix(err.Error(), old.Name) {
			t.Errorf("%s gets %v", request.Type, err)
		}
	}
	if w.relays[0].must(Request{Message: &protocol.Message{Type: protocol.SetEvent, Event: &protocol.Event{}}}); w.relays[0].store.keepsLinks("m") {
		t.Error("an ending would spare tokens that the older relay voids")
	}
	if w.run(10 * time.Second); w.leader() != nil {
		t.Fatal("the log runs")
	}
	old.start()
	w.run(5 * time.Second)
	w.relays[0].must(guest)
	stale := on(protocol.Unmute, "bo")
	stale.IfSeen = true
	if o := old.ask(stale); !errors.Is(o.Err, ErrChanged) || o.Version != seen || w.leader() == nil {
		t.Errorf("after the upgrade a stale request gets %+v", o)
	}
}

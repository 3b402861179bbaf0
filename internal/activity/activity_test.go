package activity

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

const settle = 3 * time.Second

func TestAPersonHasOneVoteOverTabsRelaysAndCuts(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	host, east, west := w.hosts[0].open("ada", protocol.Host), w.hosts[1].open("bo", protocol.Audience), w.hosts[4].open("bo", protocol.Audience)
	id := host.expect("", poll("a", "b", "c")).ID
	w.run(settle)
	reloaded, cy := w.hosts[3].open("bo", protocol.Audience), w.hosts[5].open("cy", protocol.Audience)
	w.partUnseen(betweenRegions)
	east.expect("", vote(id, 1, east.version+1))
	reloaded.expect("", vote(id, 2, east.version+2))
	cy.expect("", vote(id, 3, 0))
	w.run(settle)
	host.expect("", setState(id, protocol.ItemClosed))
	east.expect(protocol.Forbidden, vote(id, 3, east.version+1))
	west.expectPutOff(vote(id, 1, 0))
	w.apart = never
	w.run(settle)
	want := []int{0, 1, 1}
	for _, tab := range []*tab{host, east, west} {
		if got := tab.items[id]; !slices.Equal(got.Votes, want) || got.State != protocol.ItemClosed || east.mine[id] != west.mine[id] {
			t.Errorf("%s has %+v, and bo has chosen %d and %d", tab.Participant, got, east.mine[id], west.mine[id])
		}
	}
}

func TestARequestThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	old, moved := w.hosts[3].open("ada", protocol.Host), w.hosts[0].open("ada", protocol.Host)
	id := old.expect("", poll("a", "b")).ID
	w.run(settle)
	seen := old.version
	closing, opening := setState(id, protocol.ItemClosed), setState(id, protocol.ItemOpen)
	closing.Version, opening.Version = seen+3, seen+4
	w.partUnseen(betweenRegions)
	moved.expect("", vote(id, 2, seen+2))
	moved.expect("", opening)
	moved.expect(protocol.Superseded, vote(id, 1, seen+1))
	old.expect("", vote(id, 1, seen+1))
	old.expect(protocol.NoQuorum, closing)
	old.expectPutOff(setState(id, protocol.ItemOpen))
	if w.run(settle); old.items[id].State != protocol.ItemClosed {
		t.Fatal("the closing was not applied")
	}
	w.apart = never
	if w.run(settle); !slices.Equal(old.items[id].Votes, []int{0, 1}) || old.items[id].State != "" {
		t.Errorf("the poll is %+v", old.items[id])
	}
}

func TestALineWaitsForItsAuthorsLastOne(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	reader := w.hosts[1].open("cy", protocol.Audience)
	w.run(settle)
	w.partUnseen(betweenRegions)
	second := chat("second")
	second.After = new(w.hosts[3].open("bo", protocol.Audience).expect("", chat("first")))
	place := w.hosts[0].open("bo", protocol.Audience).expect("", second)
	reader.expect("", chat("other"))
	w.run(2 * holdOverTrunks)
	w.apart = never
	if w.run(settle); !slices.Equal(reader.order, []string{"other", "first", "second"}) || place.At <= second.After.At {
		t.Errorf("the lines came as %q, dated %d and %d", reader.order, second.After.At, place.At)
	}
}

func TestALineDoesNotWaitLongForOneThatWentWithTheOnlyDisk(t *testing.T) {
	w := newWorld(t, 1, 1)
	h, second := w.hosts[0], chat("second")
	second.After = new(h.open("bo", protocol.Audience).expect("", chat("first")))
	h.disk = nil
	h.start()
	bo := h.open("bo", protocol.Audience)
	bo.expect("", second)
	if w.run(holdOnLAN + time.Second); !slices.Equal(bo.order, []string{"second"}) {
		t.Errorf("it shows %q", bo.order)
	}
}

func TestNothingIsAcknowledgedUntilTwoDisksHaveIt(t *testing.T) {
	for _, regions := range [][]int{{3}, {1, 1}} {
		w := newWorld(t, 1, regions...)
		bo := w.hosts[0].open("bo", protocol.Audience)
		bo.expect("", chat("saved"))
		if w.disksWith("saved") < 2 {
			t.Errorf("%v: it was acknowledged on one disk", regions)
		}
		for _, h := range w.hosts[1:] {
			h.diskHung = true
		}
		if reply := bo.ask(chat("unsaved")); reply.Reason != protocol.NoQuorum || !reply.Applied {
			t.Errorf("%v: with one disk the reply is %+v", regions, reply)
		}
	}
	newWorld(t, 1, 1).hosts[0].open("bo", protocol.Audience).expect("", chat("alone"))
}

func TestARegionWithEmptyDisksCatchesUpBeforeItAnswers(t *testing.T) {
	w := newWorld(t, 1, 5, 3)
	host := w.hosts[6].open("ada", protocol.Host)
	host.expect("", setRules(protocol.Rules{StageChat: true}))
	host.expect("", chat("welcome"))
	w.run(settle)
	for _, h := range w.hosts[:5] {
		h.disk = nil
		h.start()
	}
	bo := w.hosts[4].open("bo", protocol.Audience)
	bo.expect(protocol.Forbidden, chat("too soon"))
	if w.run(time.Second); bytes.Count(bo.wire, []byte(`"type"`)) != 1 || len(bo.items) != 1 {
		t.Errorf("it was told %s", bo.wire)
	}
}

func TestEachSeesOnlyWhatIsTheirs(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	host, speaker, early := w.hosts[0].open("ada", protocol.Host), w.hosts[3].open("di", protocol.Speaker), w.hosts[3].open("bo", protocol.Audience)
	host.expect("", setRules(protocol.Rules{Approval: true}))
	speaker.Backstage = true
	secret := speaker.expect("", question("secret")).ID
	speaker.expect("", protocol.Message{Type: protocol.React, Interaction: protocol.Interaction{Reaction: "laugh"}})
	w.run(settle)
	rude, fair := early.expect("", question("rude")).ID, early.expect("", question("fair")).ID
	w.run(settle)
	early.expect(protocol.NoQuorum, vote(rude, 1, 0))
	early.expect(protocol.NoQuorum, vote(secret, 1, 0))
	host.expect("", vote(secret, 1, 0))
	host.expect("", setState(fair, protocol.ItemOpen))
	late := w.hosts[5].open("cy", protocol.Captioner)
	w.run(settle)
	for tab, want := range map[*tab][]string{host: {"secret", "rude", "fair"}, speaker: {"secret", "fair"}, early: {"fair"}, late: {"fair"}} {
		if !slices.Equal(tab.order, want) || len(tab.reactions) > 0 || bytes.Contains(tab.wire, []byte(secret.String())) != tab.Role.MaySend() {
			t.Errorf("%s was told %s", tab.Participant, tab.wire)
		}
	}
	host.expect("", setState(fair, protocol.ItemDeleted))
	early.expect("", question("fair"))
	host.expect(protocol.Superseded, setState(fair, protocol.ItemAnswered))
	if w.run(settle); len(early.items) > 0 || len(host.items) != 2 {
		t.Errorf("after the deletion they have %v and %v", early.items, host.items)
	}
}

func TestNothingTiesAnAnonymousQuestionToItsAuthor(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	home := w.hosts[2]
	whistler, host := home.open("whistler", protocol.Audience), w.hosts[4].open("ada", protocol.Host)
	const count = 30
	for i := range count {
		m := post(protocol.Item{Kind: protocol.Question, Anonymous: true, Text: fmt.Sprintf("%0*d", protocol.MaxItemText, i), Name: "whistler"})
		m.After = &protocol.Place{ID: 7, At: whistler.version}
		whistler.expect("", m)
		w.run(2 * time.Second)
	}
	writers := map[cluster.RelayID]int{}
	for _, head := range home.node.streams.Heads(allHands.topic()) {
		for _, record := range home.node.streams.Read(head.ID, 0) {
			writers[head.Relay]++
			if p := board.Decode(record).Posts[0]; p.After != (protocol.Place{}) || p.At%1000 != 0 {
				t.Errorf("a record is dated %d, after %v", p.At, p.After)
			}
		}
	}
	if len(host.items) != count || w.disksWith("whistler") > 0 || bytes.Contains(host.wire, []byte("whistler")) || len(writers) < 5 || writers[home.ID] > count/2 {
		t.Errorf("%d questions were written by %v, and %d disks name their author", len(host.items), writers, w.disksWith("whistler"))
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	w := newWorld(t, 1, 2)
	host, bo := w.hosts[0].open("ada", protocol.Host), w.hosts[1].open("bo", protocol.Audience)
	id, line := host.expect("", poll("a", "b")).ID, host.expect("", chat("hello")).ID
	caption := post(protocol.Item{Kind: protocol.Caption, Text: "Olá", Language: "pt-BR"})
	w.hosts[1].open("cy", protocol.Captioner).expect("", caption)
	for _, m := range []protocol.Message{
		poll("a", "b"), caption, setState(line, protocol.ItemDeleted), setRules(protocol.Rules{}), post(protocol.Item{Kind: protocol.Chat, Text: "x", Backstage: true}),
	} {
		bo.expect(protocol.Forbidden, m)
	}
	for _, m := range []protocol.Message{
		{Type: protocol.Post}, {Type: protocol.Vote}, {Type: protocol.React}, {Type: protocol.SetRules}, chat(" \x00\n"), chat(strings.Repeat("é", 451)),
		poll("a"), poll("a", " "), post(protocol.Item{Kind: "note", Text: "x"}), post(protocol.Item{Kind: protocol.Caption, Text: "x"}),
		post(protocol.Item{Kind: protocol.Chat, Text: "x", Anonymous: true}), vote(id, 3, 0), vote(id, -1, 0), vote(line, 1, 0),
		setState(line, protocol.ItemAnswered), setState(id, protocol.ItemPending), setRules(protocol.Rules{SlowSeconds: -1}),
	} {
		host.expect(protocol.BadRequest, m)
	}
	for i := range 10 {
		bo.expect("", chat(fmt.Sprint(i)))
	}
	bo.expect(protocol.RateLimited, chat("too many"))
	host.expect("", setRules(protocol.Rules{SlowSeconds: 30, NamedOnly: true}))
	w.run(20 * time.Second)
	bo.expect(protocol.Forbidden, post(protocol.Item{Kind: protocol.Question, Text: "x", Anonymous: true}))
	w.hosts[0].open("bo", protocol.Audience).expect(protocol.RateLimited, chat("too soon"))
	host.expect("", chat("hosts need not wait"))
	w.run(11 * time.Second)
	bo.expect("", chat("in time"))
}

func TestAFloodOfChatIsRefused(t *testing.T) {
	w := newWorld(t, 1, 6, 6)
	taken, refused := 0, 0
	for i := range 10_000 {
		author := &tab{Who: Who{Meeting: allHands, Participant: fmt.Sprint(i), Role: protocol.Audience}, host: w.hosts[i%len(w.hosts)]}
		author.send(chat("hello"), func(reply *protocol.Message) {
			if reply.Type == protocol.Ack {
				taken++
			} else if reply.Reason == protocol.RateLimited {
				refused++
			}
		})
		w.run(3 * time.Millisecond)
	}
	if w.run(settle); taken+refused != 10_000 || taken < 30*25 || taken > 30*45 {
		t.Errorf("in 30 s %d lines were taken, and %d refused", taken, refused)
	}
}

func TestALatecomerGetsAllInPages(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	operator := &tab{Who: Who{Meeting: allHands, Role: protocol.Host}, host: w.hosts[0]}
	first := operator.expect("", question("first")).ID
	for i := range 549 {
		operator.expect("", question(fmt.Sprint("question ", i)))
		operator.expect("", chat(fmt.Sprint(i)))
	}
	w.run(settle)
	late := w.hosts[7].open("bo", protocol.Audience)
	w.run(time.Second)
	operator.expect("", setState(first, protocol.ItemAnswered))
	if w.run(300 * time.Millisecond); late.complete || len(late.items) == 0 {
		t.Errorf("the pages are not paced: %d items have come", len(late.items))
	}
	if w.run(settle); !late.complete || len(late.items) != 550+100 || late.items[first].State != protocol.ItemAnswered {
		t.Fatalf("it has %d items, and the first is %+v", len(late.items), late.items[first])
	}
	next := 448
	for before := late.earlier; before != nil; w.run(time.Second) {
		page := late.ask(protocol.Message{Type: protocol.GetHistory, Interaction: protocol.Interaction{Before: before}}).Activity
		for _, line := range slices.Backward(page.Items) {
			if line.Text != fmt.Sprint(next) {
				t.Fatalf("line %d is %q", next, line.Text)
			}
			next--
		}
		before = page.Earlier
	}
	if next != -1 {
		t.Error("the history ends above line", next)
	}
}

func TestReactionsAreCountedOnceAndCostATrunkTheSameForAnyAudience(t *testing.T) {
	var spent []int
	for _, perTick := range []int{4, 400} {
		w := newWorld(t, 1, 4, 4, 4)
		viewer := w.hosts[11].open("bo", protocol.Audience)
		for range 100 {
			for i := range perTick {
				fan := &tab{Who: Who{Meeting: allHands}, host: w.hosts[i%4]}
				fan.send(protocol.Message{Type: protocol.React, Interaction: protocol.Interaction{Reaction: "clap"}}, func(*protocol.Message) {})
			}
			w.run(100 * time.Millisecond)
		}
		if w.run(settle); viewer.reactions["clap"] != 100*perTick || w.disksWith(allHands.Name) > 0 {
			t.Errorf("%v were counted of %d, and %d disks know the meeting", viewer.reactions, 100*perTick, w.disksWith(allHands.Name))
		}
		spent = append(spent, w.trunkBytes)
	}
	if spent[1] > spent[0]*11/10 {
		t.Error("the trunk carried", spent)
	}
}

func TestAnErasureReachesEveryDiskAndKeepsTheRules(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	host, bo := w.hosts[3].open("ada", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
	other := &tab{Who: Who{Meeting: Meeting{"other", 1}, Role: protocol.Host}, host: w.hosts[0]}
	other.expect("", chat("elsewhere"))
	host.expect("", setRules(protocol.Rules{NamedOnly: true}))
	later := chat("later")
	later.After = new(bo.expect("", chat("regret")))
	w.run(settle)
	w.partUnseen(betweenRegions)
	w.hosts[1].node = nil
	bo.expect("", chat("regret beyond a cut"))
	w.run(settle)
	bo.expectPutOff(chat("regret again"))
	if reply := w.hosts[2].call((*Node).Erase); reply.Type != protocol.Ack {
		t.Fatal(reply.Detail)
	}
	w.apart = never
	w.hosts[1].start()
	w.run(2 * settle)
	bo.expect("", later)
	bo.expect(protocol.Forbidden, post(protocol.Item{Kind: protocol.Question, Text: "x", Anonymous: true}))
	if w.run(settle); w.disksWith("regret") > 0 || w.disksWith("elsewhere") < 6 || len(bo.items) != 1 || len(host.items) != 1 {
		t.Errorf("%d disks still have it, and the lists are %v and %v", w.disksWith("regret"), bo.items, host.items)
	}
}

func TestAnErasureOutlivesARestartOfAllWithAnOldDisk(t *testing.T) {
	w := newWorld(t, 1, 3)
	host := w.hosts[2].open("ada", protocol.Host)
	host.expect("", setRules(protocol.Rules{Approval: true}))
	host.expect("", chat("regret"))
	old := w.hosts[2].disk
	w.hosts[0].call((*Node).Erase)
	w.run(settle)
	w.hosts[2].disk = old
	for _, h := range w.hosts {
		h.start()
	}
	w.run(expireEvery + settle)
	if left := w.disksWith("regret"); left > 0 || !w.hosts[1].call((*Node).Export).Activity.Rules.Approval {
		t.Errorf("%d disks have it again, or the rules are lost", left)
	}
}

func TestActivityIsKeptForAWeekAfterTheLast(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	bo := w.hosts[7].open("bo", protocol.Audience)
	bo.expect("", chat("old"))
	w.date = w.date.Add(Retention / 2)
	w.run(time.Second)
	w.hosts[0].open("cy", protocol.Audience).expect("", chat("new"))
	w.date = w.date.Add(Retention - time.Hour)
	if w.run(3 * expireEvery); w.disksWith("old") < 6 || len(bo.items) != 2 {
		t.Fatal("it has expired too soon")
	}
	w.date = w.date.Add(time.Hour)
	if w.run(3 * expireEvery); w.disksWith("old")+w.disksWith("new") > 0 || len(bo.items) > 0 {
		t.Errorf("%d disks still have it, and the list is %v", w.disksWith("old"), bo.items)
	}
}

func FuzzReceive(f *testing.F) {
	record := &board.Record{At: 9, Posts: []board.Post{{Item: protocol.Item{Kind: protocol.Poll, Options: []string{"a"}}}}, Votes: []board.Vote{{Choice: 1}}}
	f.Add(append([]byte("\x01\x0ball-hands\n1........"), record.Encode()...))
	f.Add([]byte("\x03\x01........\x0ball-hands\n1\x01\x05"))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w := newWorld(t, 1, 2)
		h, other := w.hosts[0], &tab{Who: Who{Meeting: Meeting{"other", 1}}, host: w.hosts[0]}
		h.open("bo", protocol.Audience)
		if len(datagram) > 0 && datagram[0] != kindStream {
			h.after(0, func() { h.node.Receive(w.now, 2, datagram) })
		}
		w.run(time.Second)
		other.expect("", chat("still here"))
	})
}

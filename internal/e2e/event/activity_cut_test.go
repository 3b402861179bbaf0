package event

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// listed describes items by text, state and votes.
func listed(items []protocol.Item) (all string) {
	for _, item := range items {
		all += fmt.Sprint(item.Text, item.State, item.Votes)
	}
	return all
}

func (w *world) exported(relay, query string) (all admin.Activity) {
	w.t.Helper()
	w.ok(json.Unmarshal([]byte(w.api(relay, "GET /activity"+query, "", http.StatusOK)), &all))
	return all
}

func question(text string) protocol.Item {
	return protocol.Item{Kind: protocol.Question, Text: text, Anonymous: text == "anonymous"}
}

// within bounds a post or a vote, which would wait out any partition.
func (w *world) within(span time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.t.Context(), span)
	w.t.Cleanup(cancel)
	return ctx
}

// ask wants the question taken at once.
func (w *world) ask(c *client.Client, text string) protocol.ItemID {
	w.t.Helper()
	id, err := c.Post(w.within(5*time.Second), question(text))
	w.ok(err)
	time.Sleep(2 * time.Second)
	return id
}

// askLater wants the question to wait in sight, and in no list. outcome is for after the heal.
func (w *world) askLater(c *client.Client, text string) (outcome func() error) {
	w.t.Helper()
	before, result := listed(c.Items(protocol.Question)), make(chan error, 1)
	go func() {
		_, err := c.Post(w.t.Context(), question(text))
		result <- err
	}()
	time.Sleep(4 * time.Second)
	waits := slices.ContainsFunc(c.Waiting(), func(m protocol.Interaction) bool { return m.Item.Text == text })
	if after := listed(c.Items(protocol.Question)); !waits || len(result) > 0 || after != before {
		w.t.Fatalf("%q does not wait, and the list has %s", text, after)
	}
	return func() error {
		if len(result) == 0 {
			return fmt.Errorf("%q still waits", text)
		}
		return <-result
	}
}

// refusedActivity wants the API to say that nothing was done.
func (w *world) refusedActivity(relay, body string) {
	w.t.Helper()
	if reply := w.api(relay, "POST /activity", body, http.StatusServiceUnavailable); !strings.Contains(reply, "nothing was done") || strings.Contains(reply, `"applied":true`) {
		w.t.Errorf("%s answers %s", relay, reply)
	}
}

func refusedAs(err error, reason protocol.Reason) bool {
	return err != nil && strings.Contains(err.Error(), string(reason))
}

func TestWhatTheNextMeetingPostsBeyondACutEndsUpInItsLists(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.attend("west-1", w.Token("former", token.Audience))
		w.ask(former, "in time")
		w.endBeyondACut()
		givenBack := []func() error{w.askLater(former, "of the first"), w.askLater(former, "anonymous")}
		near, far := w.attend("east-1", w.Token("near", token.Host)), w.attend("west-1", w.Token("far", token.Host))
		named := w.ask(near, "named")
		sent := w.askLater(far, "anonymous")
		if err := far.SetRules(t.Context(), protocol.Rules{Approval: true}); !refusedAs(err, protocol.NoQuorum) {
			t.Errorf("a change of rules gets %v", err)
		}
		w.ok(near.SetState(t.Context(), w.ask(near, "rude"), protocol.ItemDeleted))
		w.ok(near.SetRules(t.Context(), protocol.Rules{StageChat: true}))
		w.refusedActivity("west-2", `{"type": "post", "item": {"kind": "question", "text": "by the API, far"}}`)
		w.api("east-2", "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "by the API"}}`, http.StatusOK)
		time.Sleep(time.Second)
		w.heal()
		w.ok(sent())
		for _, outcome := range givenBack {
			if err := outcome(); !refusedAs(err, protocol.MeetingEnded) {
				t.Errorf("a question for the first meeting gets %v", err)
			}
		}
		w.ok(far.Vote(t.Context(), named, 1))
		time.Sleep(2 * time.Second)
		const want = "named[1]by the API[0]anonymous[0]"
		for _, items := range [][]protocol.Item{near.Items(protocol.Question), far.Items(protocol.Question), w.exported("east-2", "").Items} {
			if listed(items) != want {
				t.Errorf("a list has %s", listed(items))
			}
		}
		if far.Rules() != (protocol.Rules{StageChat: true}) || far.Choice(named) != 1 {
			t.Errorf("the rules are %+v, and the voter's choice is %d", near.Rules(), far.Choice(named))
		}
		if first := listed(w.exported("east-2", "?generation=1").Items); first != "in time[0]" {
			t.Errorf("the first meeting has %s", first)
		}
	})
}

func TestAPostBeyondACutLeavesNothingOnceItsAuthorAndRelayHaveGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		w.ask(w.attend("east-1", w.Token("near", token.Audience)), "near")
		far := w.attend("west-1", w.Token("far", token.Audience))
		outcome := w.askLater(far, "named")
		w.ok(far.Leave(t.Context()))
		w.Crash(far.Relay().Name)
		time.Sleep(3 * time.Minute)
		w.heal()
		if all := w.exported("east-2", ""); outcome() == nil || len(all.Generations) != 1 || all.Generation == 1 || listed(all.Items) != "near[0]" {
			t.Errorf("the export is %+v", all)
		}
	})
}

func TestCaptionsGoOnBeyondAPartitionAndStayWithTheirMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host, reader := w.attend("west-1", w.Token("host", token.Host)), w.attend("west-2", w.Token("gil", token.Audience))
		time.Sleep(5 * time.Second)
		w.endBeyondACut()
		w.askLater(host, "waits")
		_, err := host.Post(w.within(time.Second), protocol.Item{Kind: protocol.Caption, Language: "en", Text: "typed"})
		w.ok(err)
		w.api("west-3", "POST /activity", `{"type": "post", "item": {"kind": "caption", "language": "en", "text": "recognised"}}`, http.StatusOK)
		time.Sleep(2 * time.Second)
		const want = "typed[]recognised[]"
		if got := listed(reader.Items(protocol.Caption)); got != want {
			t.Errorf("a reader has %s", got)
		}
		w.heal()
		if all := w.exported("east-2", ""); listed(all.Items) != want || !slices.Equal(all.Generations, []uint64{1}) {
			t.Errorf("the export is %+v", all)
		}
	})
}

func TestAVoteBeyondAPartitionWaitsAndCountsOnceUnlessItsPollHasClosed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host, voter := w.attend("east-1", w.Token("host", token.Host)), w.attend("west-1", w.Token("gil", token.Audience))
		var polls [2]protocol.ItemID
		var outcomes [2]error
		for i, text := range []string{"open", "late"} {
			polls[i] = must(host.Post(t.Context(), protocol.Item{Kind: protocol.Poll, Text: text, Options: []string{"yes", "no"}}))
		}
		time.Sleep(2 * time.Second)
		w.cut(west...)
		w.ok(host.SetState(t.Context(), polls[1], protocol.ItemClosed))
		var voting sync.WaitGroup
		for i, id := range polls {
			voting.Go(func() { outcomes[i] = voter.Vote(w.within(relaytest.Patience), id, 2) })
		}
		if time.Sleep(3 * time.Second); len(voter.Waiting()) != 2 {
			t.Errorf("what waits is %+v", voter.Waiting())
		}
		w.heal()
		voting.Wait()
		if got := listed(w.exported("west-2", "").Items); got != "open[0 1]lateclosed[0 0]" || outcomes[0] != nil || !refusedAs(outcomes[1], protocol.Forbidden) {
			t.Errorf("the export has %s, and the votes got %v", got, outcomes)
		}
	})
}

func TestATokenThatTellsOfAnEndingOpensNoEarlierList(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		sees := func(claims token.Claims) string {
			claims.Meeting, claims.Subject, claims.Role, claims.Expires = relaytest.Meeting, "ann", token.Audience, time.Now().Add(time.Hour)
			c := w.attend("west-1", must(token.Issue(w.Config.Key, claims)))
			time.Sleep(2 * time.Second)
			return listed(c.Items(protocol.Question))
		}
		w.ask(w.attend("west-1", w.Token("former", token.Host)), "secret")
		if got := sees(token.Claims{Generation: uint64(time.Now().UnixMilli())}); got != "secret[0]" {
			t.Errorf("with a wrong claim and no cut, the list has %q", got)
		}
		w.endBeyondACut()
		var next admin.Generation
		w.ok(json.Unmarshal([]byte(w.api("east-1", "GET /generation", "", http.StatusOK)), &next))
		if got := sees(token.Claims{Generation: next.Generation}) + sees(token.Claims{LeastGeneration: next.Generation}); got != "" {
			t.Errorf("the next meeting's people have %s", got)
		}
	})
}

func TestAnErasureTakesTheStatesOfItems(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const post = `{"type": "post", "key": "7b3e55c09d1f42a8b6e4", "item": {"kind": "question", "text": "why"}}`
		var item protocol.Item
		w.ok(json.Unmarshal([]byte(w.api("east-1", "POST /activity", post, http.StatusOK)), &item))
		w.api("east-1", "POST /activity", `{"type": "set_state", "state": "deleted", "target": "`+item.ID.String()+`"}`, http.StatusNoContent)
		w.api("east-1", "DELETE /activity", "", http.StatusNoContent)
		w.api("east-1", "POST /activity", post, http.StatusOK)
		if got := listed(w.exported("east-1", "").Items); got != "why[0]" {
			t.Errorf("the export has %q", got)
		}
	})
}

func TestAnExportBeyondACutSaysWhatItMayLack(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, refusals := &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 4}), t}, 0
		for _, relay := range w.Config.Relays {
			post := `{"type": "post", "item": {"kind": "question", "text": "for ` + relay.Name + `"}}`
			w.api(map[bool]string{false: "east-1", true: "east-2"}[relay.Name == "east-1"], "POST /activity", post, http.StatusOK)
			time.Sleep(2 * time.Second)
			w.cut(relay.Name)
			time.Sleep(4 * time.Second)
			request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, w.HTTP(relay.Name)+admin.Prefix+"/meetings/"+relaytest.Meeting+"/activity.csv", nil))
			request.Header.Set("Authorization", "Bearer "+must(token.IssueAdmin(w.Config.Key, token.Read, time.Now().Add(time.Hour))))
			if code, sheet, _ := relaytest.Call(request); code == http.StatusServiceUnavailable {
				refusals++
			} else if !strings.Contains(sheet, "for "+relay.Name) || !strings.Contains(sheet, ",unreached,") {
				t.Errorf("%s answers %d: %s", relay.Name, code, sheet)
			}
			w.heal()
		}
		if refusals != 1 {
			t.Errorf("%d relays refuse, and one is no replica", refusals)
		}
	})
}

func TestAReportHasThoseWhoStayedThroughItsDeletion(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		has := func(people ...string) {
			t.Helper()
			sheet := w.api("east-1", "GET /report.csv", "", http.StatusOK)
			for _, who := range people {
				if !strings.Contains(sheet, who) {
					t.Errorf("the report lacks %s: %s", who, sheet)
				}
			}
		}
		w.attend("west-1", w.Token("stays", token.Captioner))
		leaves := w.attend("west-1", w.Token("leaves", token.Audience))
		time.Sleep(6 * time.Second)
		w.api("east-1", "DELETE /report", "", http.StatusNoContent)
		has("stays,,captioner", "leaves")
		w.cut(west...)
		w.attend("west-1", w.Token("late", token.Audience))
		time.Sleep(6 * time.Second)
		w.api("east-1", "DELETE /report", "", http.StatusNoContent)
		time.Sleep(6 * time.Second)
		w.ok(leaves.Leave(t.Context()))
		time.Sleep(6 * time.Second)
		w.heal()
		has("stays", "leaves", "late")
	})
}

func TestAVisitThatEndedJustBeforeADeletionBeyondACutIsDeleted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ann := w.attend("west-1", w.Token("ann", token.Audience))
		w.api("east-1", "GET /report", "", http.StatusOK) // so the next batch is due in 5 s
		w.cut(west...)
		w.ok(ann.Leave(t.Context()))
		w.api("east-1", "DELETE /report", "", http.StatusNoContent)
		w.heal()
		w.api("east-1", "GET /report", "", http.StatusNotFound)
	})
}

func TestAPostIsGivenBackIfTheCutSpansItsMeetingsEndingToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		w.ask(w.attend("east-1", w.Token("near", token.Audience)), "near")
		outcome := w.askLater(w.attend("west-1", w.Token("far", token.Audience)), "far")
		w.api("east-1", "DELETE ", "", http.StatusAccepted)
		w.heal()
		if err := outcome(); !refusedAs(err, protocol.MeetingEnded) {
			t.Errorf("the far question gets %v", err)
		}
		if first, second := listed(w.exported("east-2", "?generation=1").Items), listed(w.exported("west-2", "").Items); first != "" || second != "near[0]" {
			t.Errorf("the first meeting has %q, and the second %q", first, second)
		}
	})
}

func TestMeetingsThatEndInOneCutKeepTheirOwnLists(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.ask(w.attend("east-1", w.Token("former", token.Audience)), "first")
		w.endBeyondACut()
		w.askLater(w.attend("west-1", w.Token("far", token.Audience)), "far")
		w.ask(w.attend("east-2", w.Token("near", token.Audience)), "second")
		w.api("east-1", "DELETE ", "", http.StatusAccepted)
		w.heal()
		if first, last := listed(w.exported("east-2", "?generation=1").Items), listed(w.exported("west-2", "").Items); first != "first[0]" || last != "second[0]" {
			t.Errorf("the first meeting has %q, and the second %q", first, last)
		}
	})
}

func TestAPostThatIsRepeatedAcrossACutAndAnEndingShowsOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const post = `{"type": "post", "key": "7b3e55c09d1f42a8b6e4", "item": {"kind": "question", "text": "why"}}`
		w.endBeyondACut()
		w.refusedActivity("west-1", post)
		w.api("east-1", "POST /activity", post, http.StatusOK)
		voter := w.attend("west-1", w.Token("voter", token.Audience))
		w.heal()
		for range 2 {
			w.api("west-1", "POST /activity", post, http.StatusOK)
			w.ok(voter.Vote(t.Context(), voter.Items(protocol.Question)[0].ID, 1))
			if got := listed(w.exported("east-1", "?generation=1").Items) + listed(w.exported("east-1", "").Items); got != "why[1]" {
				t.Errorf("the exports have %q", got)
			}
		}
	})
}

func TestAnErasureHoldsForAGenerationThatItsRelayHadNotHeardOf(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		near := w.attend("east-1", w.Token("near", token.Audience))
		w.ask(near, "before")
		w.api("west-1", "DELETE /activity", "", http.StatusServiceUnavailable)
		time.Sleep(70 * time.Second) // until the ending is no longer pushed
		if got := listed(w.exported("east-2", "").Items); got != "before[0]" {
			t.Errorf("after a refused erasure the export has %q", got)
		}
		w.cut()
		relaytest.Await(t, "the heal", func() bool {
			code, reply := w.try("west-1", "GET /generation", "")
			return code == http.StatusOK && strings.Contains(reply, `"unreached":[]`)
		})
		w.api("west-1", "DELETE /activity", "", http.StatusNoContent)
		w.ask(near, "after")
		if got := listed(w.exported("west-1", "").Items); got != "after[0]" {
			t.Errorf("the export has %q", got)
		}
	})
}

func TestAnErasureNamesTheRelaysBeyondAPartition(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.ask(w.attend("west-1", w.Token("far", token.Audience)), "before")
		w.cut(west...)
		if reply := w.api("east-1", "DELETE /activity", "", http.StatusAccepted); reply != `{"unreached":["west-1","west-2","west-3"]}` {
			t.Errorf("the reply is %s", reply)
		}
		if w.heal(); len(w.exported("west-1", "").Items) > 0 {
			t.Error("it does not hold after the heal")
		}
	})
}

func TestTheSmallerSideNeverShowsAnEndedMeetingsItemsToTheNext(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 4}, relaytest.Region{Name: "west", Relays: 3}), t}
		former := w.attend("west-1", w.Token("former", token.Host))
		secret := w.ask(former, "secret")
		w.endBeyondACut()
		next := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-2")}, Token: w.Token("next", token.Audience), OnActivity: func(client.News) {}}))
		defer next.Close()
		time.Sleep(70 * time.Second) // until the ending is no longer pushed
		if err := former.SetState(t.Context(), secret, protocol.ItemAnswered); !refusedAs(err, protocol.NoQuorum) {
			t.Errorf("a change of its state gets %v", err)
		}
		w.api("east-1", "POST /activity", `{"type": "set_state", "state": "answered", "target": "`+secret.String()+`"}`, http.StatusNoContent)
		for i := range 500 {
			if i == 100 {
				w.cut()
			}
			if time.Sleep(20 * time.Millisecond); len(next.Items(protocol.Question)) > 0 {
				t.Fatal("it is shown at step", i)
			}
		}
	})
}

func TestATokenWithNoGenerationOpensNoEarlierListBeyondACut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.ask(w.attend("west-1", w.Token("former", token.Host)), "secret")
		w.endBeyondACut()
		next := w.attend("west-1", w.Token("next", token.Audience))
		time.Sleep(2 * time.Second)
		if got := listed(next.Items(protocol.Question)); got != "" {
			t.Errorf("the next meeting reads %s", got)
		}
	})
}

func TestAnAnonymousQuestionFindsItsMeetingThoughItsRelayHasGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		far := w.attend("west-1", w.Token("far", token.Audience))
		outcome := w.askLater(far, "anonymous")
		w.Crash(far.Relay().Name)
		w.heal()
		w.ok(outcome())
		if len(w.exported("east-1", "?generation=1").Items) > 0 {
			t.Error("it is in the ended meeting")
		}
		if items := w.exported("east-1", "").Items; len(items) != 1 || !items[0].Anonymous || items[0].Participant != "" {
			t.Errorf("the next meeting has %+v", items)
		}
	})
}

func TestAnErasureNamesEachDiskThatStillHasTheText(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		logOf := func(relay string) string {
			return filepath.Join(must(w.Config.Relay(relay)).DataDir, "activity", "streams.log")
		}
		w.ask(w.attend("west-1", w.Token("ann", token.Audience)), "a secret")
		draft := logOf("west-2") + ".new"
		w.ok(errors.Join(os.Remove(draft), os.Mkdir(draft, 0o700))) // so that log cannot be replaced
		reply := w.api("east-1", "DELETE /activity", "", http.StatusAccepted)
		for _, relay := range w.Config.Relays {
			if has := bytes.Contains(must(os.ReadFile(logOf(relay.Name))), []byte("a secret")); has != (relay.Name == "west-2") || has != strings.Contains(reply, relay.Name) {
				t.Errorf("%s has the text: %t, and the reply is %s", relay.Name, has, reply)
			}
		}
		w.ok(os.Remove(draft))
		w.api("east-1", "DELETE /activity", "", http.StatusNoContent)
	})
}

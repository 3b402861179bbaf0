package event

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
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

func (w *world) ask(c *client.Client, text string) protocol.ItemID {
	w.t.Helper()
	id, err := c.Post(w.t.Context(), protocol.Item{Kind: protocol.Question, Text: text, Anonymous: text == "anonymous"})
	w.ok(err)
	time.Sleep(2 * time.Second)
	return id
}

func TestWhatTheNextMeetingPostsBeyondACutEndsUpInItsLists(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.attend("west-1", w.Token("former", token.Audience))
		w.endBeyondACut()
		w.ask(former, "of the first")
		w.ask(former, "anonymous")
		near, far := w.attend("east-1", w.Token("near", token.Host)), w.attend("west-1", w.Token("far", token.Host))
		named := w.ask(far, "named")
		w.ok(far.Vote(t.Context(), named, 1))
		w.ok(far.SetState(t.Context(), w.ask(far, "anonymous"), protocol.ItemAnswered))
		w.ok(far.SetState(t.Context(), w.ask(far, "rude"), protocol.ItemDeleted))
		w.ok(far.SetRules(t.Context(), protocol.Rules{StageChat: true}))
		w.api("west-2", "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "by the API"}}`, http.StatusOK)
		w.heal()
		w.ok(far.Vote(t.Context(), named, 1))
		time.Sleep(2 * time.Second)
		const want = "named[1]anonymousanswered[0]by the API[0]"
		for _, items := range [][]protocol.Item{near.Items(protocol.Question), far.Items(protocol.Question), w.exported("east-2", "").Items} {
			if listed(items) != want {
				t.Errorf("a list has %s", listed(items))
			}
		}
		if !near.Rules().StageChat || far.Choice(named) != 1 {
			t.Errorf("the rules are %+v, and the voter's choice is %d", near.Rules(), far.Choice(named))
		}
		if first := listed(w.exported("east-2", "?generation=1").Items); first != "of the first[0]anonymous[0]" {
			t.Errorf("the first meeting has %s", first)
		}
	})
}

func TestAPostBeyondACutFindsItsMeetingThoughItsAuthorAndRelayHaveGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		far := w.attend("west-1", w.Token("far", token.Audience))
		w.ask(far, "named")
		w.ok(far.Leave(t.Context()))
		w.Crash(far.Relay().Name)
		time.Sleep(3 * time.Minute)
		w.heal()
		if all := w.exported("east-2", ""); all.Generation == 1 || listed(all.Items) != "named[0]" {
			t.Errorf("the export is %+v", all)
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

func TestAPostFindsItsMeetingThoughTheCutSpansThatOnesEndingToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		w.ask(w.attend("east-1", w.Token("near", token.Audience)), "near")
		w.ask(w.attend("west-1", w.Token("far", token.Audience)), "far")
		w.api("west-1", "DELETE ", "", http.StatusAccepted)
		w.heal()
		if first, second := listed(w.exported("east-2", "?generation=1").Items), listed(w.exported("west-2", "").Items); first != "" || second != "near[0]far[0]" {
			t.Errorf("the first meeting has %q, and the second %q", first, second)
		}
	})
}

func TestMeetingsThatEndInOneCutKeepTheirOwnLists(t *testing.T) {
	for _, second := range []string{"west-1", "east-1"} {
		t.Run("the second ends at "+second, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.ask(w.attend("east-1", w.Token("former", token.Audience)), "first")
				w.endBeyondACut()
				w.ask(w.attend("west-1", w.Token("far", token.Audience)), "second")
				w.api(second, "DELETE ", "", http.StatusAccepted)
				w.heal()
				if first, last := listed(w.exported("east-2", "?generation=1").Items), listed(w.exported("west-2", "").Items); first != "first[0]" || last != "second[0]" {
					t.Errorf("the first meeting has %q, and the second %q", first, last)
				}
			})
		})
	}
}

func TestAPostThatIsRepeatedAcrossACutAndAnEndingShowsOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const post = `{"type": "post", "key": "7b3e55c09d1f42a8b6e4", "item": {"kind": "question", "text": "why"}}`
		w.endBeyondACut()
		w.api("west-1", "POST /activity", post, http.StatusOK)
		w.api("east-1", "POST /activity", post, http.StatusOK)
		voter := w.attend("west-1", w.Token("voter", token.Audience))
		time.Sleep(2 * time.Second)
		for range 2 {
			w.ok(voter.Vote(t.Context(), voter.Items(protocol.Question)[0].ID, 1))
			w.heal()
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
		w.api("west-1", "DELETE /activity", "", http.StatusNoContent)
		w.ask(near, "after")
		w.heal()
		if got := listed(w.exported("west-1", "").Items); got != "after[0]" {
			t.Errorf("the export has %q", got)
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
		w.ok(former.SetState(t.Context(), secret, protocol.ItemAnswered))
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

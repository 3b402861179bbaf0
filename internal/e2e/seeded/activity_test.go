package seeded

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"trunkline/internal/lab/oracle"
	"trunkline/protocol"
)

func (w *world) post(s step) {
	item := protocol.Item{Kind: protocol.ItemKind(s.Value), Text: w.unique(s.Value)}
	switch s.Value {
	case "anonymous":
		item.Kind, item.Anonymous = protocol.Question, true
	case "caption":
		item.Language = "en"
	case "poll":
		for i := range 2 * len(attendees) {
			item.Options = append(item.Options, fmt.Sprint("option ", i+1))
		}
	}
	post := oracle.Post{Kind: string(item.Kind), Text: item.Text}
	if s.Who == "" {
		var r reply
		post.Call, r = w.request(s, "POST /activity", encode(protocol.Post, protocol.Interaction{Key: rand.Text(), Item: &item}))
		r.decode(&item)
	} else if p := w.enter(s); p != nil {
		post.Call = w.ask(s, p, func(ctx context.Context) (err error) {
			item.ID, err = p.Post(ctx, item)
			return err
		})
	} else {
		return
	}
	w.locked(func() { w.history.Posts, w.items[post.Text] = append(w.history.Posts, post), item.ID })
}

func encode(kind protocol.Type, request protocol.Interaction) string {
	return string(must(json.Marshal(protocol.Message{Type: kind, Interaction: request})))
}

// vote is in one of the polls that the client shows. Each attendee has two options to themselves.
func (w *world) vote(s step) {
	p := w.enter(s)
	if p == nil {
		return
	}
	polls := p.Items(protocol.Poll)
	if len(polls) == 0 {
		return
	}
	poll, first := polls[s.Pick/3%len(polls)], 2*slices.Index(attendees, s.Who)+1
	vote := oracle.Vote{Poll: poll.Text, Options: []int{first, first + 1}, Choice: []int{first, first + 1, 0}[s.Pick%3]}
	vote.Call = w.ask(s, p, func(ctx context.Context) error { return p.Vote(ctx, poll.ID, vote.Choice) })
	note(w, &w.history.Votes, vote)
}

// change closes the first poll, or deletes the last item.
func (w *world) change(s step) {
	change, request := oracle.Change{Deletes: s.Do == "delete"}, protocol.Interaction{State: protocol.ItemClosed}
	if change.Deletes {
		request.State = protocol.ItemDeleted
	}
	w.locked(func() {
		for _, post := range w.history.Posts {
			if post.Outcome == oracle.Done && (change.Deletes || post.Kind == "poll" && change.Text == "") {
				change.Text, request.Target = post.Text, w.items[post.Text]
			}
		}
	})
	if change.Text != "" {
		change.Call, _ = w.request(s, "POST /activity", encode(protocol.SetState, request))
		note(w, &w.history.Changes, change)
	}
}

// erase is not repeated, since it would erase twice.
func (w *world) erase(s step) {
	s.Again = ""
	call, _ := w.request(s, "DELETE /activity", "")
	note(w, &w.history.Changes, oracle.Change{Call: call, Deletes: true})
}

// list exports what the API gives by default, and then each other generation that this names.
func (w *world) list(s step) {
	list, page := oracle.List{Call: w.begin(s), Sheet: s.Value == "csv"}, w.readItems
	if list.Sheet {
		page = w.readRows
	}
	r, others := page(s.Relay, "", &list)
	for _, generation := range others {
		if r.outcome() == oracle.Done {
			r, _ = page(s.Relay, "?generation="+generation, &list)
		}
	}
	list.Call = w.finish(list.Call, r)
	note(w, &w.history.Lists, list)
}

func (w *world) readItems(relay, query string, list *oracle.List) (r reply, others []string) {
	var page struct {
		Generation  uint64
		Generations []uint64
		Items       []protocol.Item
	}
	r = w.api(relay, "GET /activity"+query, "")
	r.decode(&page)
	list.Partial = list.Partial || len(r.Unreached) > 0
	for _, item := range page.Items {
		list.Items = append(list.Items, oracle.Item{Text: item.Text, Generation: page.Generation, Votes: item.Votes})
	}
	for _, generation := range page.Generations {
		if generation != page.Generation {
			others = append(others, fmt.Sprint(generation))
		}
	}
	return r, others
}

func (w *world) readRows(relay, query string, list *oracle.List) (r reply, others []string) {
	r = w.api(relay, "GET /activity.csv"+query, "")
	if r.outcome() != oracle.Done {
		return r, nil
	}
	rows := must(csv.NewReader(bytes.NewReader(r.body)).ReadAll())
	kind, text, option := slices.Index(rows[0], "kind"), slices.Index(rows[0], "text"), slices.Index(rows[0], "option")
	for _, row := range rows[1:] {
		switch {
		case row[kind] == "unreached":
			list.Partial = true
		case row[kind] == "generation":
			others = append(others, row[text][strings.LastIndex(row[text], "=")+1:])
		case row[option] == "" || row[option] == "option 1":
			list.Items = append(list.Items, oracle.Item{Text: row[text]})
		}
	}
	return r, others
}

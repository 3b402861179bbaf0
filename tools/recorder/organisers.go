package main

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Organised is an event on an organiser's list.
type Organised struct {
	Meeting string
	Event   struct{ Title string }
}

func (c *cluster) organiserToken(who string) string {
	return c.sign("admin", claims{"scope": "organise", "sub": who})
}

// owned is one organiser's hold on one event, as a register: "yes" while it is theirs. Nobody changes that of an outsider.
type owned struct {
	*run
	who, title, room string
}

func (o owned) note(c Call) Call {
	c.Promise = "organisers"
	return o.noteCall(o.title+" for "+o.who, c)
}

func (o owned) list() string { return "/organisers/" + o.who + "/events" }

// look reads the register by the list, or by one of the requests that only its organiser may make.
func (o owned) look(relay int) {
	asks := []string{"GET " + o.list()}
	for _, ask := range []string{"GET /event", "GET /access", "GET /recordings", "GET /attendees", "GET /activity", "POST /ticket"} {
		asks = append(asks, asks[0], strings.Replace(ask, "/", "/meetings/"+o.room+"/", 1))
	}
	ask := asks[o.pick(len(asks))]
	method, path, _ := strings.Cut(ask, " ")
	c, reply := o.callAPI(relay, method, path, change{token: o.cluster.organiserToken(o.who)})
	switch c.How = ask; {
	case path == o.list():
		for _, listed := range reply.Events {
			c.Value += map[bool]string{true: "yes"}[listed.Event.Title == o.title || listed.Meeting == o.room]
		}
	case c.Status == http.StatusOK:
		c.Value = "yes"
	case c.Status == http.StatusForbidden:
		c.Status = http.StatusOK
	}
	o.note(c)
}

// organise creates an event, and repeats that until it has two replies. Its organiser and another then ask for it, and the other tries to change it.
// An operator takes every second one off its organiser's list.
func (r *run) organise() {
	o := owned{run: r, who: fmt.Sprint("organiser-", r.pick(8)), title: guestName()}
	create := change{value: "yes", rank: 1, sequence: o.title + ":1", token: r.cluster.organiserToken(o.who), body: asJSON(claims{"title": o.title})}
	for replies, tries := 0, 0; replies < 2 && tries < 40; tries++ {
		c, reply := r.callAPI(r.anyRelay(), http.MethodPost, o.list(), create)
		if c.Status == http.StatusOK {
			r.expect("organisers", "a repeat makes a second event of "+o.title, "false", fmt.Sprint(replies > 0 && reply.Meeting != o.room))
			replies, o.room, c.Status = replies+1, reply.Meeting, http.StatusNoContent
		}
		o.note(c)
		time.Sleep(100 * ms)
	}
	if o.room == "" {
		return
	}
	outsider := owned{r, "outsider", o.title, o.room}
	for _, ask := range [][2]string{{http.MethodGet, o.list()}, {http.MethodPut, outsider.list() + "/" + o.room}, {http.MethodDelete, "/meetings/" + o.room + "/event"}} {
		c, _ := r.callAPI(r.anyOrNewest(), ask[0], ask[1], change{token: r.cluster.organiserToken(outsider.who)})
		if c.Status/100 == 2 {
			c.Status, c.Value, c.How = http.StatusOK, "yes", ask[0]+" "+ask[1]
			outsider.note(c)
		}
	}
	r.again(o.look)
	r.again(outsider.look)
	if r.pick(2) == 0 {
		c, _ := r.callAPI(r.anyRelay(), http.MethodDelete, o.list()+"/"+o.room, change{rank: 2, sequence: "operator:1"})
		o.look(r.laggard(o.note(c)))
	}
	time.Sleep(500 * ms)
}

// screen is a lobby's link, as a register: "yes" while it lets in.
type screen struct {
	*run
	room, secret string
}

func (s screen) note(c Call) Call {
	c.Promise = "lobby"
	return s.noteCall("the screen of "+s.room, c)
}

func (s screen) set(rank int, secret string) Call {
	screens := claims{}
	if secret != "" {
		screens["lobby"] = fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))
	}
	c, _ := s.callAPI(s.anyRelay(), http.MethodPut, "/meetings/"+s.room+"/access",
		change{value: map[bool]string{true: "yes"}[secret == s.secret], rank: rank, sequence: fmt.Sprint("porter:", rank), body: asJSON(claims{"screens": screens})})
	return s.note(c)
}

// open follows the link as the page does, and gives the token.
func (s screen) open(relay int) (token string) {
	c := Call{Span: Span{From: s.now()}, Relay: relay, How: "the link"}
	status, body := s.request(relay, http.MethodPost, "/v1/sign-in/screen", "", "application/x-www-form-urlencoded", url.Values{"meeting": {s.room}, "secret": {s.secret}}.Encode())
	switch c.To = s.now(); status {
	case http.StatusOK:
		c.Status, c.Value, token = status, "yes", string(body)
	case http.StatusForbidden:
		c.Status = http.StatusOK
	}
	s.note(c)
	return token
}

// noteReply reads the register by a relay's reply to the holder of a token.
func (s screen) noteReply(relay int, how string, ask func() string) {
	c := Call{Span: Span{From: s.now()}, Relay: relay, How: how}
	got := ask()
	switch c.To = s.now(); got {
	case "ack":
		c.Status, c.Value = http.StatusOK, "yes"
	case "removed", "bad_token", "forbidden", "meeting_ended":
		c.Status = http.StatusOK
	}
	s.note(c)
}

// lobby makes a link, which must outlast an ending. Then it is revoked or replaced, which must end it, its token and its session.
func (r *run) lobby() {
	s := screen{r, "idle-" + guestName(), rand.Text()}
	defer time.Sleep(300 * ms)
	defer r.again(func(relay int) { s.open(relay) })
	if !s.set(1, s.secret).confirmed() {
		return
	}
	if r.pick(8) == 0 {
		if ending, _ := r.callAPI(r.anyRelay(), http.MethodDelete, "/meetings/"+s.room, change{sequence: "porter:1"}); ending.Status != http.StatusNoContent {
			return
		}
	}
	token := s.open(r.anyOrNewest())
	if token == "" {
		return
	}
	join := func(relay int) (c *caller) {
		s.noteReply(relay, "its token", func() (got string) {
			c, got = r.enter(relay, Message{Token: token})
			return got
		})
		return c
	}
	home := r.anyOrNewest()
	session := join(home)
	defer session.close()
	if r.pick(4) > 0 {
		s.set(2, []string{"", rand.Text()}[r.pick(2)])
		time.Sleep(inFlight)
	}
	if session.resume != "" {
		s.noteReply(home, "its session", func() string { return session.ask(Message{Type: "recall"}) })
	}
	r.again(func(relay int) { join(relay).close() })
}

// withOrganisers runs faults while organisers create events and lobbies get links.
func withOrganisers(faults func(*run)) func(*run) {
	return func(r *run) {
		r.beside(func() { faults(r) }, r.organise, r.organise, r.lobby, r.lobby, r.reread, r.reread)
		time.Sleep(rulingSpreads + second)
		r.readAll()
	}
}

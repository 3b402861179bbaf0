package seeded

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// person has a Go client while they are in the meeting. Whoever has the turn owns it.
type person struct {
	*client.Client
	turn  chan struct{}
	token time.Duration // when it was issued
	moves atomic.Int32  // from one connection to another
}

func castOf(p plan) map[string]*person {
	people := map[string]*person{}
	for _, s := range p.Steps {
		if s.Who != "" {
			people[s.Who] = &person{turn: make(chan struct{}, 1)}
		}
	}
	return people
}

// rejoin has somebody hang up, and come back with a new token.
func (w *world) rejoin(s step) {
	if p := w.people[s.Who]; p.Client != nil {
		p.Close()
		p.Client = nil
	}
	w.enter(s)
}

// enter returns nil if somebody is not in the meeting, and cannot join.
func (w *world) enter(s step) *person {
	p := w.people[s.Who]
	if p.Client != nil && p.Err() == nil {
		return p
	}
	described, role, issued := client.Config{Relays: []string{w.URL(s.Relay)}, Slots: 1}, token.Audience, w.now()
	dated := time.Now().Truncate(time.Second).Sub(w.began)
	switch s.Who[0] {
	case 'h':
		role = token.Host
	case 's':
		role, described.Tracks = token.Speaker, []client.Track{{Kind: protocol.Microphone}}
	case 'l':
		described.OnSound, described.OnConnection = w.listen()
	case 'a':
		described.OnConnection = func(protocol.Relay, error) { p.moves.Add(1) }
		described.OnActivity = func(news client.News) {
			for _, item := range news.Fresh {
				note(w, &w.history.Sightings, oracle.Sighting{By: s.Who, Text: item.Text, Token: issued, Dated: dated, At: w.now()})
			}
		}
	}
	described.Token = w.Token(s.Who, role)
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	joined, err := relaytest.JoinOnce(ctx, described)
	if err != nil {
		return nil
	}
	w.t.Cleanup(joined.Close)
	p.Client, p.token = joined, issued
	if role == token.Speaker {
		go w.speak(s.Who, joined)
	}
	return p
}

// ask has a client make a request. A host's refusal is final, but an attendee's says nothing of what an earlier relay has done.
func (w *world) ask(s step, p *person, request func(context.Context) error) oracle.Call {
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	call := oracle.Call{By: s.Who, Relay: p.Relay().Name, From: w.now(), Token: p.token, Outcome: oracle.Done}
	moves := p.moves.Load()
	err := request(ctx)
	call.To = w.now()
	if last := p.Relay().Name; last != call.Relay {
		call.Relay += " and " + last
	}
	if err == nil {
		return call
	}
	call.Outcome, call.Reply = oracle.Unknown, err.Error()
	unclear := []protocol.Reason{"unconfirmed", protocol.MeetingEnded}
	refusal, refused := errors.AsType[*client.RefusedError](err)
	if refused && !refusal.Applied && p.Err() == nil && p.moves.Load() == moves && !slices.Contains(unclear, refusal.Reason) && !strings.Contains(call.Reply, "may or may not") {
		call.Outcome = oracle.Refused
	}
	return call
}
